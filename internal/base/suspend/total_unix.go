//go:build linux || darwin

package suspend

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// Total returns how long the machine has been suspended in this boot.
func Total() time.Duration {
	var awake, up, after unix.Timespec
	for {
		if errors.Join(unix.ClockGettime(awakeClock, &awake), unix.ClockGettime(upClock, &up), unix.ClockGettime(awakeClock, &after)) != nil {
			return 0
		}
		if time.Duration(after.Nano()-awake.Nano()) < time.Millisecond { // or else this thread was held up between the clocks
			return time.Duration(up.Nano() - awake.Nano()).Round(10 * time.Millisecond)
		}
	}
}
