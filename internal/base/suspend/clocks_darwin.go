package suspend

import "golang.org/x/sys/unix"

// The first is mach_absolute_time, which is Go's monotonic clock. The second differs only in that it counts sleep.
const awakeClock, upClock = unix.CLOCK_UPTIME_RAW, unix.CLOCK_MONOTONIC_RAW
