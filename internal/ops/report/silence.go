package report

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/stats"
)

// returns are those of a meter's readings that ended a pause. Only they say when readings were expected, and how often.
type returns []*api.Reading

func returnsAmong(readings []*api.Reading) returns {
	return slices.DeleteFunc(slices.Clone(readings), func(r *api.Reading) bool { return r.Pause == nil })
}

// pauseAt returns the pause that a reading ended, or within which it lies since it came late. It may return nil.
func (all returns) pauseAt(r *api.Reading) *api.Pause {
	for _, later := range all {
		if r.Pause == nil && later.Session == r.Session && later.Fcnt > r.Fcnt && int64(later.Pause.SinceUnix) < r.TimeUnixMs/1000 {
			return later.Pause
		}
	}
	return r.Pause
}

// pauseOnJoining is for the first reading after a session's last. One that came while its own session was pending has no pause,
// but the replaced session still has the interval of that time. One that was removed expected nothing.
func (all returns) pauseOnJoining(left *api.SessionInfo, r *api.Reading) *api.Pause {
	if pause := all.pauseAt(r); pause != nil || left.GetState() != api.SessionState_SESSION_STATE_SUPERSEDED {
		return pause
	}
	return &api.Pause{IntervalS: left.IntervalS}
}

// addSilence adds the readings of a pause that were due between two others, beyond those that the counters up to end show.
func (h *History) addSilence(pause *api.Pause, after *api.Reading, end uint32, returned *api.Reading) {
	stepMs, skipped := 1000*int64(pause.GetIntervalS()), max(int64(end)-int64(after.Fcnt)-1, 0)
	if stepMs == 0 {
		return
	}
	skipped = min(skipped, (returned.TimeUnixMs-after.TimeUnixMs)/stepMs)
	afterMs := max(after.TimeUnixMs+skipped*stepMs, 1000*int64(pause.SinceUnix))
	unsent := stats.DueIn(returned.TimeUnixMs-afterMs, stepMs)
	if unsent > 0 && (after.TimeUncertain || returned.TimeUncertain) { // it may be only a gateway's clock
		h.AtLeast = true
	} else if before, overdue := h.dueInPeriod(afterMs, stepMs, unsent); overdue > 0 {
		h.Events = append(h.Events, Event{Time: timeOf(afterMs + int64(before+1)*stepMs), Kind: KindOverdue, Missing: uint32(overdue)})
		h.Overdue += overdue
	}
}

// firstAfter returns the earliest reading of another session that came after one, or nil.
func firstAfter(readings []*api.Reading, last *api.Reading) (first *api.Reading) {
	for _, r := range readings {
		if r.Session != last.Session && r.TimeUnixMs > last.TimeUnixMs && (first == nil || r.TimeUnixMs < first.TimeUnixMs) {
			first = r
		}
	}
	return first
}
