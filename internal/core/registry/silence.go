package registry

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/record"
)

// handOverSilences lets a new session account for the time since its meter was last heard, in place of the session that it replaces.
// The keys may be late, so that the meter has long been sending in the new one. It returns the time up to which each replaced session still accounts.
func (k kin) handOverSilences(sessions []completed, listed enrolment) (expectedUntil map[name]int64) {
	replaced := map[uint64]name{}
	for _, ref := range listed.earlier {
		if k.rows[nameOf(ref)].GetSilence().GetHeritable() {
			replaced[ref.DevEui] = nameOf(ref)
		}
	}
	overtaken := map[name]bool{}
	for _, ref := range listed.overtaken {
		overtaken[nameOf(ref)] = true
	}
	expectedUntil = map[name]int64{}
	for i, c := range sessions {
		old, replaces := replaced[c.DevEui]
		if !replaces || c.Pending || c.GetIntervalS() != k.rows[old].IntervalS {
			continue
		}
		switch own := nameOf(record.RefOf(c.Meter)); {
		case own == old || overtaken[own]:
		case k.rows[own].GetSilence() == nil:
			sessions[i].silence, expectedUntil[old] = k.rows[old].Silence, k.rows[old].Silence.SinceUnixMs
		default: // it was heard while it was pending, or this call is a repeat
			expectedUntil[old] = begunAt(k.rows[own])
		}
	}
	return expectedUntil
}

// begunAt estimates when a session that has a silence had its first reading.
func begunAt(s *api.SessionInfo) (unixMs int64) {
	intervalMs := 1000 * int64(max(s.IntervalS, 1))
	return s.Silence.SinceUnixMs - min(int64(s.Silence.CountersSinceFirst), (s.Silence.SinceUnixMs-1)/intervalMs)*intervalMs
}
