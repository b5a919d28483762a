package shard

import (
	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/counters"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/erased"
	"fernmoor.example/reweave/internal/core/shard/kept"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/stats"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// This file is frozen. It has the rules of the earlier levels where they are not today's, and
// a log of those levels must be applied by them for ever. So are the files of the same name in the packages
// below, and only such a file may call what they export. TestLogsOfEarlierLevelsGiveWhatTheirReleaseGave holds them to it.
//
// Until an upgrade is final, the rules of the cluster's own level are also those in force.

// legacy has those rules.
type legacy struct{ *parts }

func (l legacy) toSecond() {
	l.sessions.Legacy().Raise()
	l.directory.LegacyRaise()
	l.counters.FollowRows()
	l.sessions.Legacy().FindConflicts(func(r table.Row, ended []table.Row) {
		for _, other := range ended {
			l.join(r, other)
		}
	})
	l.accounts.LegacyOpen(&l.totals)
}

func (l legacy) toThird() {
	l.sessions.Legacy().Upgrade()
	l.counters.Legacy().Upgrade(l.kept.End(), l.clock+kept.AtMost)
	l.kept.LegacyUpgrade()
	l.accounts.LegacyUpgrade()
}

func (l legacy) toFourth() {
	l.counters.Legacy().AddRings()
	l.sessions.Legacy().Prolong()
	l.directory.LegacyKeepStruck()
	l.accounts.LegacyAddLedgers(l.sessions.Present)
}

// The first level had no kinds, gaps, digests, tombstones, accounts, traces or kept frames, and let keys conflict.

func (l legacy) loaded() { l.sessions.Legacy().FindConflicts(func(table.Row, []table.Row) {}) }

// execute returns nil for a command that is run as it is today.
func (l legacy) execute(command *control.Command) *control.Result {
	if l.level > levels.First {
		return nil
	}
	switch op := command.Op.(type) {
	case *control.Command_Register:
		return l.consumers.LegacyRegister(op.Register)
	case *control.Command_Release:
		return control.Failure(codes.Unimplemented, "readings cannot be released until every node is upgraded")
	}
	return nil
}

func (l legacy) put(m *api.Meter, p *past, keep sessions.Keeps) {
	r := p.row
	if !p.stored {
		r = l.sessions.Add(p.Origin)
	}
	l.counters.Legacy().SetNext(r, m.NextFcnt, !p.stored)
	l.sessions.Legacy().Start(r, m, keep.Header)
}

func (l legacy) end(r table.Row) { l.sessions.Legacy().End(r) }

func (l legacy) take(o *offer) (counters.Receipt, api.Reason) {
	return l.counters.Legacy().TakeInWindow(o.Session, &o.Frame)
}

// The second level could lose a kept frame: it removed one whether or not it gave a reading, and closed counters
// to kept frames unless the leader spoke. A session that took over another's counters lost its gaps, and those.

func (l legacy) whyNot(o *offer) api.Reason { return l.counters.Legacy().WhyNot(o.Session, &o.Frame) }

func (l legacy) join(r, other table.Row) { l.counters.Legacy().Join(r, other) }

func (l legacy) closeBelow(r table.Row, p *past) {
	if t := p.archived; t != nil {
		l.counters.Legacy().CloseBelow(r, t.Next(), t.LastUsed(), true)
	}
	if t := p.recent; t != nil {
		l.counters.Legacy().CloseBelow(r, t.Next(), t.LastUsed(), false)
	}
}

// openToKept is for a session whose address has just been made due.
func (l legacy) openToKept(r table.Row) {
	_, end := l.kept.DuePositions()
	l.counters.Legacy().OpenToKept(r, end-1)
}

func (l legacy) prolong(s *entry.Step) {
	if !l.level.Has(levels.KeptUntilDelivered) {
		l.counters.Legacy().Prolong(l.sessions.Present(s.Proof.Session), l.clock+kept.For)
	}
}

func (l legacy) closeToKept() {
	first, _ := l.kept.DuePositions()
	l.counters.Legacy().CloseToKept(first, l.clock)
}

func (l legacy) deliverKept(d *delivery, o *offer, offset uint64) {
	m, before := l.sessions.At(o.Session), l.totals.Readings()
	switch {
	case !m.Usable():
		return
	case l.counters.Legacy().TakeKept(o.Session, o.Frame.FCnt):
		keys := m.Keys(o.Usual)
		d.phy = o.layout.AppendPHYPayload(d.phy[:0], o.data, &keys, o.Frame.FCnt)
		d.appendReading(o, m, &keys)
	default:
		d.deliver(o)
	}
	l.kept.LegacyResolve(offset, l.totals.Readings() > before)
}

// The third level ended a replaced session after a day, and let any successor end a suspension.

func (l legacy) supersede(r table.Row) {
	if l.sessions.Legacy().Supersede(r, l.clock) {
		l.sessionChanged(r)
	}
}

func (l legacy) suspend(r table.Row) { l.sessions.Legacy().Suspend(r) }

// Below the fourth level, a kept frame took the time of its move, and expired although its address was due.

func (l legacy) moveKept(s *entry.Step, addr frame.DevAddr) {
	l.kept.LegacyMove(s.Number, addr, s.Report, l.clock)
}

func (l legacy) expireKept() { l.kept.LegacyExpire(l.clock) }

// Up to the fourth level a restart was told from a backlog by the time of day.

// backlogReach is a week's counters, at one reading every 15 minutes.
const backlogReach = 704

func (l legacy) closeAfterRestart(o *offer, m record.Session) {
	if o.Frame.FCnt < m.Next()-min(m.Next(), backlogReach) && l.level.Has(levels.Ledgers) {
		l.counters.Legacy().CloseAfterRestart(o.Session, &o.Frame, stats.DayOf(o.reports), l.accounts.Ledgers.LegacyPassedBefore(o.Session, o.reports), l.clock)
	}
}

func (l legacy) guess(o *offer) api.Reason {
	if !l.level.Has(levels.KeptUntilDelivered) {
		return l.whyNot(o)
	}
	return l.counters.Legacy().Guess(o.Session, &o.Frame, stats.DayOf(o.reports))
}

// noteAge is for a meter's first session from a network server. A restart closed the counters below its horizon.
func (l legacy) noteAge(r table.Row, next uint32) {
	if next > backlogReach {
		l.accounts.Ledgers.LegacySetTimedHorizon(r, next-backlogReach)
	}
}

func (l legacy) addMark(m erased.Mark) { l.marks.LegacyAdd(m) }
