//go:build !linux

package suspend

import "time"

// Total is known only on Linux.
func Total() time.Duration { return 0 }
