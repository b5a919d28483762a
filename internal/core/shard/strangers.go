package shard

import (
	"time"

	"fernmoor.example/reweave/api"
)

// stranger is an intact frame that no session verified. A meter's first reading
// after a join can outrun its re-key, so the frame is held as a damaged one is,
// and tried once more at the end against the sessions that are new since.
type stranger struct {
	*Held
	newFrom row // the sessions from this row on have not been tried
}

func (h *Held) intact() bool {
	return h.reason == api.Reason_REASON_UNKNOWN_METER || h.reason == api.Reason_REASON_BAD_TAG ||
		h.reason == api.Reason_REASON_WRONG_LENGTH || h.reason == api.Reason_REASON_WRONG_PROFILE || h.reason == api.Reason_REASON_SHARED_KEYS
}

// holdStranger gives the verdict at once if room is short: other networks'
// frames must not cost a damaged copy its place.
func (l *Leader) holdStranger(r Report, reason api.Reason) {
	if l.heldCount() >= l.MaxHeld/4 {
		l.judge(r, &Finding{Reason: reason})
		return
	}
	l.hold(r, reason)
	l.newFrom = append(l.newFrom, row(l.state.sessions.rows))
}

func (l *Leader) watchStranger(h *Held) {
	s := stranger{h, row(l.state.sessions.rows)} // if an earlier leader held it
	if len(l.newFrom) > 0 {
		s.newFrom = pop(&l.newFrom)
	}
	l.strangers = append(l.strangers, s)
}

// retryStrangers tries the strangers that are numbered below `before`.
func (l *Leader) retryStrangers(now time.Duration, before uint64) {
	for len(l.strangers) > 0 && l.strangers[0].Number < before {
		s := pop(&l.strangers)
		if int(s.newFrom) == l.state.sessions.rows {
			continue
		}
		layout, data := s.Report.Layout(l.state.format), s.Report.Frame()
		if meters := l.metersAt(layout, layout.Addr(data), func(r row, _ uint32) bool { return r >= s.newFrom }); len(meters) > 0 {
			if result := l.Budget.Clean(now, s.Report.Station(), layout, data, meters); result.OK {
				l.entry = le.AppendUint64(l.proof(result).append(l.op(opCleanHeld)), s.Number)
			}
		}
	}
}
