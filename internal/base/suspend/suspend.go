// Package suspend tells a machine's suspend from a jump of its wall clock. Go's monotonic
// clock stands still during the one, so the wall clock gains on it in both.
package suspend

import "time"

// Gained returns how much further the wall clock has gone than the monotonic one, between two results of time.Now.
func Gained(from, to time.Time) time.Duration { return to.Round(0).Sub(from.Round(0)) - to.Sub(from) }
