package spool

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ThisBoot asks the kernel.
func ThisBoot() Boot {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var up unix.Timespec
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) != nil {
		return Boot{}
	}
	return Boot{strings.TrimSpace(string(id)), time.Now().Add(-time.Duration(up.Nano()))}
}
