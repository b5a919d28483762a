package shard

import (
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
)

// lateErasure has the rules for the reports that were heard before an erasure, and reach their shard after it: see erased.Cutoff.
type lateErasure struct{ *parts }

// noteStart gives a cutoff to a session whose meter was erased earlier, when the cluster may not have known its keys. The leader could not
// check the kept frames against this cutoff, so it goes back with the time of day, if that has been set back since.
// next is the session's counter without the put's own, and resumed is as in commandpb.Put.
func noteStart(l *lifecycle, m record.Session, next uint32, resumed bool) {
	unixMs, clock, has := l.cold.Erasure(m.EUI())
	if !has {
		return
	}
	markAt := func(nowMs int64) erased.Cutoff {
		if nowMs > 0 {
			unixMs = min(unixMs, nowMs-(l.clock-clock).Milliseconds())
		}
		return erased.Cutoff{Addr: m.Addr().NwkAddr(), Print: sessions.PrintOf(m), Next: m.Next(), UnixMs: unixMs, Clock: clock}
	}
	cutoff := markAt(l.sentMs)
	if cutoff.Next, cutoff.SparesGuesses = next, true; !l.cutoffs.Any(cutoff.Addr, func(other erased.Cutoff) bool { return other.Includes(cutoff) }) {
		cutoff.SparesGuesses = resumed
		l.cutoffs.Add(cutoff)
	}
}

// hasResumed reports whether a session has cutoffs, and a reading of its meter since each.
func (e lateErasure) hasResumed(r table.Row) (resumed bool) {
	if e.cutoffs.Used() == 0 {
		return false
	}
	m := e.sessions.At(r)
	return !e.cutoffs.Any(m.Addr().NwkAddr(), func(cutoff erased.Cutoff) bool {
		own := cutoff.Print == sessions.PrintOf(m)
		resumed = resumed || own
		return own && !cutoff.SparesGuesses && !e.followsReading(r, m.Next(), cutoff)
	}) && resumed
}

// withholds reports whether a verified frame is from before an erasure. One whose time is
// uncertain is taken to be, unless its meter has sent an earlier counter since.
func (e lateErasure) withholds(o *offer) bool {
	if e.cutoffs.Used() == 0 {
		return false
	}
	for r := range record.Reports(o.reports) {
		if m := e.sessions.At(o.Session); r.MayPrecedeErasure() && e.cutoffs.Any(m.Addr().NwkAddr(), func(cutoff erased.Cutoff) bool {
			return cutoff.Print == sessions.PrintOf(m) && cutoff.Covers(r) && (!r.TimeUncertain() || !e.followsReading(o.Session, o.Frame.FCnt, cutoff))
		}) {
			return true
		}
	}
	return false
}

func (e lateErasure) followsReading(r table.Row, own uint32, since erased.Cutoff) bool {
	top := min(own, e.sessions.At(r).Next())
	for fcnt := top; fcnt > since.Next && top-fcnt < counters.FurthestBacklog; fcnt-- {
		if e.counters.State(r, fcnt-1) == counters.Delivered {
			return true
		}
	}
	return false
}

// blank returns what to store of a verdict. One that names no meter has no frame, if a cutoff at its address covers it.
// But one whose time is a guess may be of a session that is there now, which withholds can tell once it is rebuilt.
func (e lateErasure) blank(verdict []byte) []byte {
	r, finding, _ := record.ParseVerdict(verdict) // it was just written
	isCutoffed := func(addr frame.NwkAddr) bool {
		return e.cutoffs.Any(addr, func(cutoff erased.Cutoff) bool { return cutoff.Covers(r) })
	}
	switch {
	case finding.Session != 0 || !erased.ShowsAny(r, e.format, isCutoffed):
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
			if m := e.sessions.At(r); m.Live() || !e.cutoffs.Any(addr, func(cutoff erased.Cutoff) bool {
				return cutoff.Print == sessions.PrintOf(m) && sessions.MayBeFreed(m, cutoff.Clock+sessions.KeepEnded)
			}) {
				return true
			}
		}
	}
	return false
}

// needsCutoffs reports whether the list may be unable to judge a searched frame. It may have let go of an erasure since that
// came, or the shard of the row that tied the frame's keys to one. layout may be nil.
func (e lateErasure) needsCutoffs(came entry.Came, layout *frame.Layout, data []byte) bool {
	epochs := e.erased.Epochs()
	if epochs.Forgot(came.Epoch) {
		return true
	}
	if came.Epoch == record.NoEpoch || came.Epoch >= epochs.Now() || layout == nil {
		return false
	}
	isOld := came.Earliest != 0 || epochs.Date(came.Epoch, e.clock) < e.oldestCopy() // see claimsNeeded
	return isOld && e.cutoffs.Any(layout.NwkAddr(data), func(m erased.Cutoff) bool { return epochs.Date(came.Epoch, 0) <= m.Clock })
}

// A renewal gives a kept frame a new offset, so the list no longer knows that it came before an erasure or a handover.
// The list could keep its place only by keeping every later erasure for as long as the frame waits.

// cutsOffKept reports whether a meter has been erased at a kept frame's address since it came. That meter may have no row to show it.
func (e lateErasure) cutsOffKept(offset uint64, addr frame.DevAddr) bool {
	return e.level.Has(levels.RenewalsHeedErasures) && e.erased.AnyAfterKept(offset) &&
		e.cutoffs.Any(addr.NwkAddr(), func(m erased.Cutoff) bool { return m.Clock >= e.kept.AddedAt(offset) })
}

// precedesHandover reports whether keys at a kept frame's address have passed to another meter since it came. Their former holder may yet be erased.
func (e lateErasure) precedesHandover(offset uint64, addr frame.DevAddr) bool {
	if !e.level.Has(levels.RenewalsHeedErasures) {
		return false
	}
	for r := range e.sessions.Find(addr) {
		m := e.sessions.At(r)
		if until, has := sessions.ClaimOf(m); has && !m.Live() && until != sessions.StillClaimed && e.erased.KeptBefore(until, offset) {
			return true
		}
	}
	return false
}

// mayJudgeKept reports whether the cutoffs may take the list's place. An earlier one, whose clock may have been fast, must not.
func (e lateErasure) mayJudgeKept(offset uint64, addr frame.DevAddr) bool {
	return !e.cutoffs.Any(addr.NwkAddr(), func(m erased.Cutoff) bool { return m.Clock < e.kept.AddedAt(offset) })
}

// flagged returns a copy of some reports that the cutoffs will judge.
func flagged(reports []byte) []byte {
	reports = slices.Clone(reports)
	for r := range record.Reports(reports) {
		r.FlagForErasure()
	}
	return reports
}
