package counters

import (
	"maps"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// This file is frozen: it has the rules of earlier levels, by which their logs must be applied for ever.

// Legacy has those rules.
type Legacy struct{ *Sets }

// Legacy returns them.
func (s *Sets) Legacy() Legacy { return Legacy{s} }

// The first level knew only the window.

// TakeInWindow is Take and WhyNot at the first level.
func (s Legacy) TakeInWindow(r table.Row, f *Frame) (Receipt, api.Reason) {
	const small = 16
	w := s.at(r)
	state, _ := w.state(f.FCnt)
	reset := w.Is(record.Reset) || f.FCnt < 2 || f.FCnt < small && w.Next()-f.FCnt > record.WindowBits
	if state == Delivered {
		reset = f.FCnt < 2 && w.micEnds()[f.FCnt] != f.micEnd() || f.FCnt >= 2 && f.FCnt < record.WindowBits && w.Is(record.Reset)
	}
	switch {
	case state == Open:
		s.edit(r).deliver(f)
		return Receipt{valid: true, first: true}, api.Reason_REASON_UNSPECIFIED
	case reset:
		s.edit(r).Set(record.Reset, true)
		return Receipt{}, api.Reason_REASON_COUNTER_RESET
	case state == Delivered:
		return Receipt{}, api.Reason_REASON_UNSPECIFIED
	}
	return Receipt{}, api.Reason_REASON_COUNTER_TOO_OLD
}

// SetNext is Begin for a new row, and otherwise Raise, at the first level.
func (s Legacy) SetNext(r table.Row, next uint32, isNew bool) {
	if isNew {
		le.PutUint32(s.edit(r).Session[record.NextAt:], next)
	}
	s.edit(r).advance(next)
}

// The second level joined only windows, and closed all that lay below them.

// Join is Sets.Join at the second level.
func (s Legacy) Join(r, other table.Row) { s.joinWindows(r, s.copyOf(other).window) }

// CloseBelow is Sets.CloseBelow at the second level. With ifOpen, it does nothing unless some such counter is open.
func (s Legacy) CloseBelow(r table.Row, next uint32, lastUsed, ifOpen bool) {
	w, gaps := s.at(r), s.gaps.runs(r)
	if !ifOpen || w.bottom() < next || len(gaps) > 0 && gaps[0].from < next || lastUsed && !w.Is(record.LastUsed) {
		s.joinWindows(r, closedBelow(next, lastUsed).window)
	}
}

func (s Legacy) joinWindows(r table.Row, other window) {
	w := window{s.rows.Edit(r)}
	w.closeAs(other)
	w.account(0, 0)
	s.gaps.drop(r)
	clear(s.digests.Edit(r))
}

// At the second level counters were open to kept frames only until the due addresses had been retried past
// a position, which stood in `before`, unless the leader asked for longer. They left no trace when they closed.

// OpenToKept is Sets.OpenToKept at the second level.
func (s Legacy) OpenToKept(r table.Row, position uint64) { s.Sets.OpenToKept(r, position, 0) }

// LegacyNeedsProlonging reports whether a session's counters close to kept frames once its address has been retried.
func (v *View) LegacyNeedsProlonging(r table.Row) bool {
	k, ok := v.keptOnly[r]
	return ok && k.until == 0
}

// Prolong keeps them open.
func (s Legacy) Prolong(r table.Row, until time.Duration) {
	if k, ok := s.keptOnly[r]; ok {
		k.until = until
		s.keptOnly[r] = k
	}
}

// CloseToKept is CloseToKeptAt at the second level.
func (s Legacy) CloseToKept(retriedBefore uint64, clock time.Duration) {
	maps.DeleteFunc(s.keptOnly, func(_ table.Row, k keptOnly) bool { return k.before < retriedBefore && k.until <= clock })
}

// TakeKept gives a kept frame its counter, if that is open to kept frames alone.
func (s Legacy) TakeKept(r table.Row, fcnt uint32) (taken bool) {
	state, _ := s.keptOnlyOf(r).state(fcnt)
	if state == OpenToKept {
		s.takeKeptOnly(r, fcnt)
	}
	return state == OpenToKept
}

// WhyNot is Sets.WhyNot at the second level, which did not ask whether a kept frame had taken a counter,
// and could take a repeat of one of its own readings for a restart.
func (s Legacy) WhyNot(r table.Row, f *Frame) api.Reason {
	w := s.at(r)
	return s.whyNot(r, f, 0, w.wasDelivered(f.FCnt) || f.FCnt >= w.accountedFrom(), true)
}

// Upgrade takes the counters from the second level to the third. The arguments are those of OpenToKept.
func (s Legacy) Upgrade(before uint64, until time.Duration) {
	s.forgotten = 0 // it was not stored, so replicas differ
	for r, k := range s.keptOnly {
		k.before, k.until = before, until
		s.keptOnly[r] = k
		if int(r) >= s.rows.Rows() || k.session != s.at(r).ID() || k.to > s.at(r).bottom() {
			delete(s.keptOnly, r)
		}
	}
}

// Up to the third level there were no rings. Past the usual size of the table, a gap was kept only if an outage had left
// legacyOutage counters unused in it and the window together, or a frame had lately filled it in part.
const legacyOutage = 16

func (s Legacy) legacyOpen(r table.Row, counters run, clock time.Duration, dropped func(of table.Row, end uint32)) {
	w := s.at(r)
	if g := s.gaps.open(r, counters); g.size()+int64(w.Tracked()-w.DeliveredInWindow()) >= legacyOutage {
		g.want(clock + OpenFor)
	}
	s.trimGaps(r, clock, dropped)
}

func (g gap) legacyFilled() {
	if g.size() < legacyOutage {
		le.PutUint32(g[12:], 0)
	}
}

func (s Legacy) legacyKeepGaps(r table.Row, next uint32, clock time.Duration) {
	w := s.at(r)
	if next <= max(w.Next(), record.WindowBits) {
		return
	}
	bottom, slide := next-record.WindowBits, sliding{Sets: s.Sets, r: r, accountedFrom: w.accountedFrom()}
	w.openRuns(bottom, func(leaving run) { s.legacyOpen(r, leaving, clock, slide.dropped) })
	s.edit(r).account(slide.accountedFrom, max(bottom, w.bottom()))
}

func (s Legacy) legacyReopen(r table.Row, open runs, clock time.Duration) {
	s.gaps.drop(r)
	for _, counters := range open {
		s.legacyOpen(r, counters, clock, s.forgetBelow)
	}
}

// legacyShowsReset knew the first two frames by their MICs, which a retransmission's header changes.
// And it took one small counter of a meter that was imported later for a restart.
func (w window) legacyShowsReset(f *Frame, mayHaveJoinedLate bool) bool {
	const (
		small    = 16
		daysBack = 512 // counters: further than a backlog was thought to reach
	)
	ends := w.micEnds()
	switch {
	case f.FCnt < 2 && ends[f.FCnt] != 0:
		return ends[f.FCnt] != f.micEnd()
	case w.Is(record.Reset):
		return mayHaveJoinedLate || ends[0] != 0 || ends[1] != 0
	}
	joinedLate := mayHaveJoinedLate && ends[0] == 0 && ends[1] == 0
	return joinedLate && f.FCnt < small && w.Next()-f.FCnt > daysBack
}

// AddRings takes the counters from the third level to the fourth. Their gaps stay, and lie below all that a ring will get.
func (s Legacy) AddRings() { s.fourthLevel = true }

// Up to the fourth level a restart was guessed, from a frame's counter and the day on which its station says that it was heard.

// Guess is Sets.WhyNot at the third and fourth levels.
func (s Legacy) Guess(r table.Row, f *Frame, day uint16) api.Reason {
	delivered := s.State(r, f.FCnt) == Delivered
	return s.whyNot(r, f, day, delivered, !delivered)
}

func (s Legacy) whyNot(r table.Row, f *Frame, day uint16, delivered, mayHaveJoinedLate bool) api.Reason {
	w := s.at(r)
	switch same, known := s.digests.compare(r, w, f.FCnt, digestOf(f.PHY)); {
	case same:
		return api.Reason_REASON_UNSPECIFIED
	case known || s.fourthLevel && w.showsReset(f, day, mayHaveJoinedLate) || !s.fourthLevel && w.legacyShowsReset(f, mayHaveJoinedLate):
		s.edit(r).Set(record.Reset, true)
		return api.Reason_REASON_COUNTER_RESET
	case delivered:
		return api.Reason_REASON_COUNTER_USED
	}
	return api.Reason_REASON_COUNTER_TOO_OLD
}

// A meter that restarts is nearly always heard before its counter reaches small.
const small = 16

// showsReset reports whether a frame with a closed counter, and no digest to
// compare it with, comes from a meter that began counting again.
func (w window) showsReset(f *Frame, day uint16, mayHaveNoReading bool) bool {
	const farBack = 512
	ends := w.micEnds()
	switch {
	case f.FCnt < 2 && ends[f.FCnt] != 0:
		return ends[f.FCnt] != f.mark() && ends[f.FCnt] != f.micEnd()
	case w.Is(record.Reset):
		// Without the first frames the flag may rest on a station's clock, which is too little to call a reading's repeat a restart.
		return mayHaveNoReading || ends[0] != 0 || ends[1] != 0
	}
	// A backlog may reach back to the first counters too. But its frames were heard long before the last reading.
	back, joinedLate := w.Next()-f.FCnt, mayHaveNoReading && ends[0] == 0 && ends[1] == 0
	heardSince := w.LastDay() > 0 && (day > w.LastDay() || day == w.LastDay() && back > mostInDay)
	return joinedLate && f.FCnt < small && back > farBack && heardSince
}

// CloseAfterRestart takes a counter that the meter had long passed when a frame was heard. If the frame's own is among the
// session's first, the meter has begun counting again, and all below that one close. A put left them open only for a backlog.
// Higher counters show nothing, since a station with a wrong clock may give a backlog too late a time.
func (s Legacy) CloseAfterRestart(r table.Row, f *Frame, day uint16, passed uint32, clock time.Duration) {
	const firstPart = 16
	if f.FCnt < min(passed, max(small, passed/firstPart)) && day >= s.at(r).LastDay() && s.State(r, f.FCnt) == Open {
		s.Sets.CloseBelow(r, passed, false, clock)
		s.edit(r).Set(record.Reset, true)
	}
}
