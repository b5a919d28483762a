package shard

import (
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/counters"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/erased"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
)

// lateErasure has the rules for the reports that were heard before an erasure, and reach their shard after it: see erased.Mark.
type lateErasure struct{ *parts }

// note takes an erasure at some time of day.
func (e lateErasure) note(erase *control.Erase, nowMs int64) {
	if !e.level.Has(levels.ErasureMarks) || e.sealed() {
		return
	}
	for _, eui := range erase.GetDevEuis() {
		unixMs := e.timeOf(erase, eui, nowMs)
		e.cold.NoteErasure(eui, unixMs, e.clock)
		for _, addr := range e.cold.Addresses(eui) {
			e.markAddress(eui, addr, unixMs)
		}
	}
	for _, ref := range erase.GetSessions() {
		e.markAddress(ref.GetDevEui(), frame.DevAddr(ref.GetDevAddr()), e.timeOf(erase, ref.GetDevEui(), nowMs))
	}
}

// timeOf keeps a meter's later erasure whole, if those that a restore had undone are repeated out of order.
func (e lateErasure) timeOf(erase *control.Erase, eui uint64, nowMs int64) (unixMs int64) {
	if erase.GetAtUnixMs() == 0 {
		return nowMs
	}
	last, _, _ := e.cold.Erasure(eui)
	return max(erase.AtUnixMs, last)
}

// markAddress marks each of a meter's keys there, or just the address if none is known.
func (e lateErasure) markAddress(eui uint64, addr frame.DevAddr, unixMs int64) {
	var marks []erased.Mark
	add := func(keyPrint uint64, next uint32, ago time.Duration) {
		marks = append(marks, erased.Mark{Addr: addr.NwkAddr(), Print: keyPrint, Next: next, UnixMs: unixMs - ago.Milliseconds(), Clock: e.clock - ago})
	}
	for _, keys := range e.cold.Keys(addr) {
		if keys.Meter.DevEui == eui {
			add(pairOf(keys.Meter).Print, keys.Meter.NextFcnt, 0)
		}
	}
	for _, r := range slices.Sorted(e.sessions.Find(addr)) {
		m := e.sessions.At(r)
		switch until, has := sessions.ClaimOf(m); {
		case m.EUI() != eui:
		case has && !m.Live(): // the frames since another meter got its keys are that one's
			add(sessions.PrintOf(m), m.Next(), max(0, e.clock-until))
		default:
			add(sessions.PrintOf(m), m.Next(), 0)
		}
	}
	if marks == nil {
		add(0, 0, 0)
	}
	for _, mark := range marks {
		e.marks.Add(mark)
	}
}

// noteStart marks a session whose meter was erased earlier, when the cluster may not have known its keys. The leader could not
// check the kept frames against this mark, so it goes back with the time of day, if that has been set back since.
func (e lateErasure) noteStart(m record.Session, nowMs int64) {
	if unixMs, clock, has := e.cold.Erasure(m.EUI()); has {
		if nowMs > 0 {
			unixMs = min(unixMs, nowMs-(e.clock-clock).Milliseconds())
		}
		e.marks.Add(erased.Mark{Addr: m.Addr().NwkAddr(), Print: sessions.PrintOf(m), Next: m.Next(), UnixMs: unixMs, Clock: clock})
	}
}

// withholds reports whether a verified frame is from before an erasure. One whose time is
// uncertain is taken to be, unless its meter has sent an earlier counter since.
func (e lateErasure) withholds(o *offer) bool {
	if e.marks.Used() == 0 {
		return false
	}
	for r := range record.Reports(o.reports) {
		if m := e.sessions.At(o.Session); r.MayPrecedeErasure() && e.marks.Any(m.Addr().NwkAddr(), func(mark erased.Mark) bool {
			return mark.Print == sessions.PrintOf(m) && mark.Covers(r) && (!r.TimeUncertain() || !e.followsReading(o, mark))
		}) {
			return true
		}
	}
	return false
}

func (e lateErasure) followsReading(o *offer, since erased.Mark) bool {
	top := min(o.Frame.FCnt, e.sessions.At(o.Session).Next())
	for fcnt := top; fcnt > since.Next && top-fcnt < counters.FurthestBacklog; fcnt-- {
		if e.counters.State(o.Session, fcnt-1) == counters.Delivered {
			return true
		}
	}
	return false
}

// blank returns what to store of a verdict. One that names no meter has no frame, if a mark at its address covers it.
func (e lateErasure) blank(verdict []byte) []byte {
	r, finding, _ := record.ParseVerdict(verdict) // it was just written
	if finding.Session != 0 || !erased.ShowsAny(r, e.format, func(addr frame.NwkAddr) bool {
		return e.marks.Any(addr, func(mark erased.Mark) bool { return mark.Covers(r) })
	}) {
		return verdict
	}
	return erased.WithheldVerdict(r)
}

// flagIfForgotten leaves a frame's reports to the marks, if the list has let go of an erasure since they came.
func (e lateErasure) flagIfForgotten(came entry.Came, reports []byte) []byte {
	if !e.erased.Epochs().Forgot(came.Epoch) {
		return reports
	}
	reports = slices.Clone(reports)
	for r := range record.Reports(reports) {
		r.FlagForErasure()
	}
	return reports
}
