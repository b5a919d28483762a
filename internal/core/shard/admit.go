package shard

import (
	"bytes"
	"iter"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/verify"
)

// Refused is a report that Admit did not take, by its place in the batch.
type Refused struct {
	Index  int
	Reason api.RefusalReason
}

const taken = api.RefusalReason_REFUSAL_REASON_UNSPECIFIED

// unknown is an intact report whose tag has yet to be checked.
type unknown struct {
	index     int
	report    Report
	layout    *frame.Layout
	addr      frame.DevAddr
	likeliest session // of those at addr, if any
	row       row     // of likeliest
}

// unexplained is a damaged report that is to be held.
type unexplained struct {
	report Report
	layout *frame.Layout
	addr   frame.NwkAddr
}

// Admit takes reports that lie end to end. It answers once those that it
// did not refuse are stored.
func (l *Leader) Admit(now time.Duration, id RequestID, reports []byte) {
	var refused []Refused
	count := 0
	l.unknown, l.addrs = l.unknown[:0], l.addrs[:0]
	l.recent.age(now)
	l.room.Age(now)
	l.warmReports(reports)
	for r := range Reports(reports) {
		if reason := l.sort(count, r); reason != taken {
			refused = append(refused, Refused{count, reason})
		}
		count++
	}
	l.state.warmed += l.state.sessions.warm(l.addrs)
	for i := range l.unknown {
		l.choose(&l.unknown[i], false)
	}
	for i := range l.unknown {
		if m := l.unknown[i].likeliest; m != nil {
			l.state.warmed += m[sessionBytes-1]
		}
	}
	for _, u := range l.unknown {
		if reason := l.verify(now, u); reason != taken {
			refused = append(refused, Refused{u.index, reason})
		}
	}
	clear(l.unknown)
	l.holdUnexplained()
	if len(refused) == count {
		l.answer(Answer{To: id, Refused: refused})
		return
	}
	l.waiting = append(l.waiting, Answer{To: id, Refused: refused})
}

// sort deals with a report, unless that needs the meter table.
func (l *Leader) sort(index int, r Report) api.RefusalReason {
	if l.isUnsure(r) {
		r = l.reconsider(r)
	}
	layout, data := r.Layout(l.state.format), r.Frame()
	if layout == nil {
		l.judge(r, &Finding{Reason: l.whyNoLayout(r)})
		return taken
	}
	nwkAddr, sound := layout.NwkAddr(data), r.crc() != api.RadioCRC_RADIO_CRC_BAD
	if f, ok := l.recent.match(nwkAddr, func(verified []byte) bool { return bytes.Equal(verified, data) }); ok && sound {
		f.Frame = nil
		l.judge(r, &f)
		return taken
	}
	if sound && layout.Intact(data) {
		addr := layout.Addr(data)
		l.unknown, l.addrs = append(l.unknown, unknown{index: index, report: r, layout: layout, addr: addr}), append(l.addrs, uint64(addr))
		return taken
	}
	if r.crc() == api.RadioCRC_RADIO_CRC_GOOD { // as it was sent, and no data uplink
		l.judge(r, &Finding{Reason: api.Reason_REASON_NOISE})
		return taken
	}
	// Copies outstay their charge only while commits are slow.
	if !l.room.Allows(r.Station(), l.MaxHeld) || l.heldCount()+len(l.unexplained) >= l.MaxHeld {
		return api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE
	}
	l.room.Charge(r.Station())
	if f, ok := l.sibling(layout, data); ok {
		l.judge(r, &f)
		return taken
	}
	l.unexplained = append(l.unexplained, unexplained{r, layout, nwkAddr})
	return taken
}

// holdUnexplained holds a batch's damaged reports, whose addresses it looks up together.
func (l *Leader) holdUnexplained() {
	l.warmMeters(len(l.unexplained), func(i int) frame.NwkAddr { return l.unexplained[i].addr })
	for _, u := range l.unexplained {
		reason := api.Reason_REASON_NOISE
		if l.registered(u.addr) && (u.layout.Profile() == frame.Plain || l.state.totals.sessions < l.SparseBelow || !l.Noise(u.report, u.layout)) {
			reason = l.whyUnrepaired(u)
		}
		l.hold(u.report, reason)
	}
	clear(l.unexplained)
	l.unexplained = l.unexplained[:0]
}

// hold stores a report whose verdict has the given reason if nothing explains it.
func (l *Leader) hold(r Report, reason api.Reason) {
	l.entry = append(append(l.op(opHold), byte(reason)), r...)
	l.holding++
}

func (l *Leader) heldCount() int { return int(l.state.totals.held) + l.holding }

// sibling returns the finding for the recent frame that data is a copy of.
func (l *Leader) sibling(layout *frame.Layout, data []byte) (Finding, bool) {
	return l.siblingAt(layout.NwkAddr(data), layout, data)
}

func (l *Leader) siblingAt(addr frame.NwkAddr, layout *frame.Layout, data []byte) (Finding, bool) {
	return l.recent.matchAged(addr, func(verified []byte, lately bool) bool { return isCopy(layout, data, verified, lately) })
}

func isCopy(layout *frame.Layout, heard, verified []byte, lately bool) bool {
	return repair.CopyOf(layout, heard, verified) && !repair.MayBeRival(layout, heard, verified, lately)
}

// registered reports whether a meter has this address under a prefix in use.
func (l *Leader) registered(addr frame.NwkAddr) bool {
	for range l.sessionsAt(addr) {
		return true
	}
	return false
}

// sessionsAt yields the sessions at an address, under every prefix in use.
func (l *Leader) sessionsAt(addr frame.NwkAddr) iter.Seq[session] {
	return func(yield func(session) bool) {
		for r := range l.rowsAt(addr) {
			if !yield(l.state.sessions.at(r)) {
				return
			}
		}
	}
}

func (l *Leader) rowsAt(addr frame.NwkAddr) iter.Seq[row] {
	return func(yield func(row) bool) {
		for prefix, sessions := range &l.state.prefixes {
			if sessions == 0 {
				continue
			}
			for r := range l.state.sessions.find(uint64(addr.WithPrefix(prefix))) {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// choose finds the session that would be tried first. That is nearly always the
// sender, so at a crowded address the others' keys are never fetched. Nor are their
// kinds, unless it must be one that sends the frame's length.
func (l *Leader) choose(u *unknown, byLength bool) {
	var counter verify.Counter
	found := 0
	u.likeliest = nil
	for r := range l.state.sessions.find(uint64(u.addr)) {
		m := session(l.state.sessions.at(r))
		if byLength && !l.state.isExpected(m, u.layout) {
			continue
		}
		found++
		if found == 2 {
			counter = verify.CounterOf(u.layout, u.report.Frame())
		}
		if found == 1 || counter.Distance(m.next()) < counter.Distance(u.likeliest.next()) {
			u.likeliest, u.row = m, r
		}
	}
}

func (s *State) isExpected(m session, layout *frame.Layout) bool {
	_, ok := s.likeliestWay(m, layout, verify.Expected)
	return ok
}

// foretaste settles the session that a frame is tried with first, and returns how. It reports false if none expects such a frame.
func (l *Leader) foretaste(u *unknown) (header usual, ok bool) {
	if u.likeliest == nil || u.layout.Profile() == frame.Plain {
		return header, false
	}
	if header, ok = l.state.likeliestWay(u.likeliest, u.layout, verify.Expected); ok {
		return header, true
	}
	if l.choose(u, true); u.likeliest == nil {
		return header, false
	}
	return l.state.likeliestWay(u.likeliest, u.layout, verify.Expected)
}

func (l *Leader) verify(now time.Duration, u unknown) api.RefusalReason {
	if header, ok := l.foretaste(&u); ok && u.likeliest.usable() {
		m := u.likeliest
		l.keys = append(l.keys[:0], m.keys(header))
		if result := l.Budget.Foretaste(now, u.layout, u.report.Frame(), verify.Meter{Session: &l.keys[0], Next: m.next()}); result.OK {
			l.entry = append(proof{u.row, result.FCnt, header}.append(l.op(opClean)), u.report...)
			return taken
		}
	}
	switch result := l.tryIntact(now, u.report, u.layout, u.addr); {
	case result.OK:
		l.entry = append(l.proof(result).append(l.op(opClean)), u.report...)
	case result.Starved:
		return api.RefusalReason_REFUSAL_REASON_RISK_BUDGET
	case result.Doubtful && u.layout.Profile() == frame.Plain:
		l.unverified(u.report, api.Reason_REASON_UNCONFIRMED, followsRetry)
	case len(l.meters) > 0:
		reason := l.whyUnverified(u)
		if result.Doubtful {
			reason = api.Reason_REASON_UNCONFIRMED
		}
		l.unverified(u.report, reason, followsSearch)
		if result.Behind && l.keeps(u.report) {
			l.postpone(u.addr)
		}
	default:
		l.unverified(u.report, l.whyUnverified(u), followsNothing)
	}
	return taken
}

// tryIntact tries a frame with the meters at its address.
func (l *Leader) tryIntact(now time.Duration, r Report, layout *frame.Layout, addr frame.DevAddr) verify.Result {
	meters := l.metersAt(layout, addr, anyMeter)
	if len(meters) == 0 {
		return verify.Result{}
	}
	if l.state.modern() && layout.Profile() == frame.Plain {
		for i := range meters {
			meters[i].Overdue = session(l.state.sessions.at(row(meters[i].ID))).overdue(now + l.skew)
		}
	}
	result := l.Budget.Clean(now, r.Station(), layout, r.Frame(), meters)
	l.saveCharges(now)
	return result
}

// judge gives a report a verdict that no later entry could change.
func (l *Leader) judge(r Report, f *Finding) { l.entry = f.Append(append(l.op(opJudged), r...)) }
