package registry

import (
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
)

// handOverSilences lets a new session account for the time since its meter was last heard, in place of the session that it replaces.
// The keys may be late, so that the meter has long been sending in the new one. It returns the time up to which each replaced session still accounts.
func (k kin) handOverSilences(sessions []completed, listed enrolment, known knownMeters) (expectedUntil map[name]int64) {
	replaced, overtaken := k.silentBefore(sessions, listed, known), map[name]bool{}
	for _, ref := range listed.overtaken {
		overtaken[nameOf(ref)] = true
	}
	expectedUntil, inArrears := map[name]int64{}, map[uint64]bool{}
	for i, c := range sessions {
		was := replaced[c.DevEui]
		if was == nil || c.Pending {
			continue
		}
		switch own, old := nameOf(record.RefOf(c.Meter)), nameOfSession(c.DevEui, was); {
		case overtaken[own]:
		case c.GetIntervalS() != was.IntervalS && own == old:
		case c.GetIntervalS() != was.IntervalS: // the old one counts its silence, and this one clears what its readings disprove
			if !inArrears[c.DevEui] {
				sessions[i].arrears, inArrears[c.DevEui] = arrearsOf(was), true
			}
		case own == old && !isLive(was): // it returns, and its shard takes its silence up again
			delete(replaced, c.DevEui)
		case own == old:
			if was.LastDay > 0 && c.NextFcnt > was.NextFcnt { // those that this passes count as lost
				was.Silence.SinceUnixMs += intervalsOf(was, c.NextFcnt-was.NextFcnt, was.Silence.SinceUnixMs)
				was.NextFcnt = c.NextFcnt
			}
		case !isLive(k.rows[own]) || k.rows[own].Silence == nil:
			sessions[i].silence = pastCounters(was.Silence, k.rows[own], c.NextFcnt)
			expectedUntil[old], expectedUntil[own] = was.Silence.SinceUnixMs, was.Silence.SinceUnixMs // the call may replace it too
		case !isLive(was): // this call is a repeat
			expectedUntil[old] = was.Silence.SinceUnixMs
		default: // it was heard while it was pending, or this call is a repeat
			sessions[i].silence, expectedUntil[old] = earlyPart(was.Silence, k.rows[own])
		}
	}
	return expectedUntil
}

// pastCounters shortens a silence by the counters that a put passes in a session which was heard beside the current one. They count as lost.
func pastCounters(whole *api.Silence, s *api.SessionInfo, next uint32) *api.Silence {
	if !isLive(s) || s.LastDay == 0 || next <= s.NextFcnt {
		return whole
	}
	rest := proto.CloneOf(whole)
	rest.SinceUnixMs += intervalsOf(s, next-s.NextFcnt, whole.SinceUnixMs)
	return rest
}

// silentBefore returns, by meter, the session whose silence a new one goes on with: one that it replaces, or else the last that was disabled.
func (k kin) silentBefore(sessions []completed, listed enrolment, known knownMeters) map[uint64]*api.SessionInfo {
	before := map[uint64]*api.SessionInfo{}
	for _, c := range sessions {
		for _, s := range known[c.DevEui] {
			if !isLive(s) && s.Silence != nil {
				before[c.DevEui] = s
			} else if !isLive(s) && s.LastDay > 0 { // its readings have ended that silence
				delete(before, c.DevEui)
			}
		}
	}
	for _, ref := range listed.earlier {
		if s := k.rows[nameOf(ref)]; isLive(s) && s.Silence.GetHeritable() {
			before[ref.DevEui] = s
		}
	}
	return before
}

// earlyPart divides a silence that a session's first reading has ended. Its lower counters may yet fill the last part, if it has any.
func earlyPart(whole *api.Silence, s *api.SessionInfo) (_ *api.Silence, restUntilMs int64) {
	begunMs := begunAt(s)
	if s.LastDay == 0 || s.NextFcnt <= s.Silence.CountersSinceFirst+1 {
		return nil, begunMs
	}
	zeroMs := begunMs - intervalsOf(s, s.NextFcnt-s.Silence.CountersSinceFirst-1, begunMs)
	sinceMs := max(whole.SinceUnixMs, zeroMs-intervalsOf(s, 1, zeroMs))
	return &api.Silence{SinceUnixMs: sinceMs, LastStation: whole.LastStation, Heritable: true}, zeroMs
}

// intervalsOf returns the length of so many of a session's intervals, or of as many as are shorter than a limit.
func intervalsOf(s *api.SessionInfo, count uint32, limitMs int64) (ms int64) {
	intervalMs := 1000 * int64(max(s.IntervalS, 1))
	return min(int64(count), (limitMs-1)/intervalMs) * intervalMs
}

// begunAt estimates when a session that has a silence had its first reading.
func begunAt(s *api.SessionInfo) (unixMs int64) {
	return s.Silence.SinceUnixMs - intervalsOf(s, s.Silence.CountersSinceFirst, s.Silence.SinceUnixMs)
}
