package shard

import (
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/counters"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/erased"
	"fernmoor.example/reweave/internal/core/shard/leader"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// lateErasure has the rules for the reports that were heard before an erasure, and reach their shard after it: see erased.Mark.
type lateErasure struct{ *parts }

// noteStart marks a session whose meter was erased earlier, when the cluster may not have known its keys. The leader could not
// check the kept frames against this mark, so it goes back with the time of day, if that has been set back since.
// next is the session's counter without the put's own, and resumed is as in control.Put.
func noteStart(l *lifecycle, m record.Session, next uint32, resumed bool) {
	unixMs, clock, has := l.cold.Erasure(m.EUI())
	if !has {
		return
	}
	markAt := func(nowMs int64) erased.Mark {
		if nowMs > 0 {
			unixMs = min(unixMs, nowMs-(l.clock-clock).Milliseconds())
		}
		return erased.Mark{Addr: m.Addr().NwkAddr(), Print: sessions.PrintOf(m), Next: m.Next(), UnixMs: unixMs, Clock: clock}
	}
	mark := markAt(l.sentMs)
	if mark.Next, mark.SparesGuesses = next, true; !l.marks.Any(mark.Addr, func(other erased.Mark) bool { return other.Includes(mark) }) {
		mark.SparesGuesses = resumed
		l.marks.Add(mark)
	}
}

// hasResumed reports whether a session has marks, and a reading of its meter since each.
func (e lateErasure) hasResumed(r table.Row) (resumed bool) {
	if e.marks.Used() == 0 {
		return false
	}
	m := e.sessions.At(r)
	return !e.marks.Any(m.Addr().NwkAddr(), func(mark erased.Mark) bool {
		own := mark.Print == sessions.PrintOf(m)
		resumed = resumed || own
		return own && !mark.SparesGuesses && !e.followsReading(r, m.Next(), mark)
	}) && resumed
}

// withholds reports whether a verified frame is from before an erasure. One whose time is
// uncertain is taken to be, unless its meter has sent an earlier counter since.
func (e lateErasure) withholds(o *offer) bool {
	if e.marks.Used() == 0 {
		return false
	}
	for r := range record.Reports(o.reports) {
		if m := e.sessions.At(o.Session); r.MayPrecedeErasure() && e.marks.Any(m.Addr().NwkAddr(), func(mark erased.Mark) bool {
			return mark.Print == sessions.PrintOf(m) && mark.Covers(r) && (!r.TimeUncertain() || !e.followsReading(o.Session, o.Frame.FCnt, mark))
		}) {
			return true
		}
	}
	return false
}

func (e lateErasure) followsReading(r table.Row, own uint32, since erased.Mark) bool {
	top := min(own, e.sessions.At(r).Next())
	for fcnt := top; fcnt > since.Next && top-fcnt < counters.FurthestBacklog; fcnt-- {
		if e.counters.State(r, fcnt-1) == counters.Delivered {
			return true
		}
	}
	return false
}

// blank returns what to store of a verdict. One that names no meter has no frame, if a mark at its address covers it.
// But one whose time is a guess may be of a session that is there now, which withholds can tell once it is rebuilt.
func (e lateErasure) blank(verdict []byte) []byte {
	r, finding, _ := record.ParseVerdict(verdict) // it was just written
	isMarked := func(addr frame.NwkAddr) bool {
		return e.marks.Any(addr, func(mark erased.Mark) bool { return mark.Covers(r) })
	}
	switch {
	case finding.Session != 0 || !erased.ShowsAny(r, e.format, isMarked):
		return verdict
	case r.TimeUncertain() && erased.ShowsAny(r, e.format, e.isInUse):
		return erased.InDoubt(verdict)
	}
	return erased.WithheldVerdict(r)
}

// isInUse counts a session that has ended since its last erasure, since its meter may be about to return under another EUI.
func (e lateErasure) isInUse(addr frame.NwkAddr) bool {
	for prefix := range 1 << frame.PrefixBits { // its own may have no live session
		for r := range e.sessions.Find(addr.WithPrefix(prefix)) {
			if m := e.sessions.At(r); m.Live() || !e.marks.Any(addr, func(mark erased.Mark) bool {
				return mark.Print == sessions.PrintOf(m) && sessions.MayBeFreed(m, mark.Clock+sessions.KeepEnded)
			}) {
				return true
			}
		}
	}
	return false
}

func (e lateErasure) anyMark(addr frame.NwkAddr, test func(leader.Mark) bool) bool {
	return e.marks.Any(addr, func(m erased.Mark) bool { return test(leader.Mark{Print: m.Print, UnixMs: m.UnixMs, Clock: m.Clock}) })
}

// needsMarks reports whether the list may be unable to judge a searched frame. It may have let go of an erasure since that
// came, or the shard of the row that tied the frame's keys to one. layout may be nil.
func (e lateErasure) needsMarks(came entry.Came, layout *frame.Layout, data []byte) bool {
	epochs := e.erased.Epochs()
	if epochs.Forgot(came.Epoch) {
		return true
	}
	if came.Epoch == record.NoEpoch || came.Epoch >= epochs.Now() || layout == nil {
		return false
	}
	isOld := came.Earliest != 0 || epochs.Date(came.Epoch, e.clock) < e.oldestCopy() // see claimsNeeded
	return isOld && e.marks.Any(layout.NwkAddr(data), func(m erased.Mark) bool { return epochs.Date(came.Epoch, 0) <= m.Clock })
}

// renewalNeedsMarks reports whether a renewal would take a frame past the erasure of a meter that has no row to show it. The list goes by
// offsets, and would have to keep every later erasure for as long as the frame waits. An earlier mark, whose clock may have been fast, must not judge it.
func (e lateErasure) renewalNeedsMarks(offset uint64, addr frame.DevAddr) bool {
	return e.erased.AnyAfterKept(offset) &&
		!e.marks.Any(addr.NwkAddr(), func(m erased.Mark) bool { return m.Clock < e.kept.AddedAt(offset) })
}

// flagged returns a copy of some reports that the marks will judge.
func flagged(reports []byte) []byte {
	reports = slices.Clone(reports)
	for r := range record.Reports(reports) {
		r.FlagForErasure()
	}
	return reports
}
