package hosted

import "time"

// A shard's clock stands still while no node runs, so it understates the waits of the copies that were held then.

// noteInherited follows the shard's clock for as long as its whole log is older than this process.
func (s *Shard) noteInherited() {
	if s.Replica.GrewAt() <= s.env.openedAt {
		s.inherited = s.state.Clock()
	}
}

// waitNoter is for a new leader. Its result gives the metrics a wait that has just ended. If the copy is older than this process, only such
// copies' times of hearing tell how old. The newest is believed, since the others may have come in a backlog. That may be
// false too, as may the time of day, so that wait has a metric of its own.
func (s *Shard) waitNoter() func(time.Duration) {
	s.noteInherited()
	var stopped time.Time // when the clock showed s.inherited
	for h := range s.state.Held().From(0) {
		if at := time.UnixMilli(h.Report.UnixMs()).Add(s.inherited - h.Since); h.Since <= s.inherited && at.After(stopped) {
			stopped = at
		}
	}
	return func(wait time.Duration) {
		s.env.Metrics.Resolved(wait)
		if since := s.state.Clock() - wait; since <= s.inherited && !stopped.IsZero() {
			s.env.Metrics.StoodStill(max(wait, s.env.Process.Wall().Sub(stopped.Add(since-s.inherited))))
		}
	}
}
