package sessions

// Meters returns a shard's part of the cluster's meters, none of which counts again for a replaced or a pending session.
// A session's own shard does not know that it is pending, so its meter's home takes it off.
func Meters(s *Store, d *Directory) uint64 {
	current := s.live - min(s.live, uint64(len(s.expiries)))
	return current - min(current, d.Pending())
}
