//go:build !linux && !darwin

package suspend

import "time"

// Total is zero, which is right on Windows: there, Go's monotonic clock runs on through a suspend.
func Total() time.Duration { return 0 }
