package suspend

import "golang.org/x/sys/unix"

const awakeClock, upClock = unix.CLOCK_MONOTONIC, unix.CLOCK_BOOTTIME
