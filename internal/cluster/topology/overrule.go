package topology

import "time"

// Overruling returns the version for a topology that follows a loss, and would otherwise have the one given. The lost nodes
// may have had later ones, which they bring back and clients remember. So it is the time in milliseconds, which no count of changes reaches.
func Overruling(version uint64, now time.Time) uint64 {
	return max(version, uint64(max(now.UnixMilli(), 0)))
}
