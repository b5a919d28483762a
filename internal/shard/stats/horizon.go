package stats

import (
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Horizon returns the counter below which none of a session's is lost, since its meter used them before the cluster knew it.
func (as *Accounts) Horizon(r table.Row) uint32 {
	return as.Ledgers.of(r).horizon()
}

func isBelowWindow(m record.Session, fcnt uint32) bool {
	return fcnt < m.Next() && m.Next()-fcnt > record.WindowBits
}

// isLongBefore reports whether a reading is from before its session's horizon, and leaves no mark in the window.
func (ls Ledgers) isLongBefore(r table.Row, m record.Session, fcnt uint32) bool {
	return isBelowWindow(m, fcnt) && fcnt < ls.of(r).horizon()
}

// beforeBelowHorizon is for a counter from before the meter was registered. A backlog's was heard before the beat. But a meter
// that counts again delivers those counters too, and must not seem silent meanwhile. No counter will show what it has missed.
func beforeBelowHorizon(s *Schedule, r table.Row, m record.Session, first record.Report) {
	b, nowMs, intervalMs := s.of(r), first.UnixMs(), s.sessions.IntervalMs(m)
	if !b.isSet() || first.TimeUncertain() || 2*(nowMs-b.unixMs(nowMs)) < intervalMs {
		return
	}
	var owed uint64
	if b.is(beatKnown) {
		owed = dueIn(nowMs-b.unixMs(nowMs), intervalMs)
		s.countUnheard(s.silenceOrigin(m, b, nowMs), owed)
	}
	s.edit(r).set(nowMs, s.numberOf(first.Station()), beatKnown|beatExact|uint16(min(owed, mostOwed)))
}
