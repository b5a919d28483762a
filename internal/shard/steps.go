package shard

import (
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// step applies one of the kept frames.
func (d *delivery) step(data []byte) error {
	s, err := entry.ReadStep(data)
	var layout *frame.Layout
	if err == nil && s.Report != nil {
		if layout = s.Report.Layout(d.format); layout == nil {
			err = codec.ErrMalformed
		}
		if (lateErasure{d.parts}).needsCutoffs(s.Came, layout, s.Report.Frame()) {
			s.Report, s.Data = flagged(s.Report), flagged(s.Data)
		}
	}
	if err != nil {
		return err
	}
	d.events.Stepped(s, len(data))
	if s.Code.OfSecondPass() {
		return secondPass{d}.step(&s, layout)
	}
	switch s.Code {
	case entry.KeepFrame:
		d.keep(&s, layout.Addr(s.Report.Frame()))
	case entry.DropFrame:
		d.kept.CountDropped()
	case entry.MoveFrame:
		if floor := d.kept.Floor(); d.kept.Waits(s.Number) {
			d.kept.Move(s.Number, layout.Addr(s.Report.Frame()), s.Report, s.Data)
			d.erased = d.erased.Moved(s.Number, floor, d.kept.End())
		}
	case entry.RenewFrame:
		d.renew(&s, layout.Addr(s.Report.Frame()))
	case entry.RenewOwnFrame:
		return d.renewOwn(&s, layout)
	case entry.DeliverFrame:
		return d.deliverKept(&s, layout)
	case entry.PlainDelivered:
		d.kept.SessionChanged(kept.Due(s.Number) | kept.Advanced)
	case entry.MarkDue:
		d.kept.MarkDue(kept.Due(s.Number))
	case entry.Tried:
		d.tried(s.Number)
	case entry.SetPlainRisk:
		d.kept.SetPlainRisk(s.Data, d.clock)
	case entry.AddPlainRisk:
		d.kept.AddPlainRisk(s.Data)
	case entry.NoteUnconfirmed:
		d.kept.NoteUnconfirmed(d.sessions.Present(s.Proof.Session), s.Proof.FCnt, d.clock)
	case entry.NoteShutOut, entry.NoteReadmitted:
		return d.noteShutOut(&s)
	case entry.NoteShut:
		d.repeats.Prolong(d.clock)
	case entry.Surveyed:
		return d.surveyed(&s)
	case entry.Sorted:
		return d.kept.Sorted(s.Number, s.Data)
	default:
		return codec.ErrMalformed
	}
	return nil
}

func (d *delivery) keep(s *entry.Step, addr frame.DevAddr) {
	if s.Lookalike && d.level.Has(levels.RoomForLookalikes) {
		kept.AddLookalike(d.kept, addr, s.Report, d.clock)
	} else {
		d.kept.AddWithSources(addr, s.Report, s.Data, d.clock)
	}
	if len(s.Data) > 0 {
		d.backdateKept(addr, arrival{Came: s.Came, sources: s.Data, unverified: true})
	} else if s.Follows == entry.FollowsRetry && d.erasureMeets(arrival{}) {
		if h := d.held.OldestOf(s.Report); h != nil {
			d.backdateKept(addr, arrival{held: h})
		}
	}
	if d.cold.MayHave(addr) { // so that the leader looks for a session to thaw
		d.kept.TryAgain(kept.Due(addr))
	}
	switch due := kept.Due(addr); {
	case s.Changes != d.kept.ChangesAt(addr) && d.sessions.AnyAt(addr): // since the leader tried it
		d.kept.TryAgain(due | kept.Changed)
	case s.Follows == entry.FollowsRetry:
		d.kept.TryAgain(due)
	case s.Follows == entry.FollowsSearch:
		d.kept.TryAgain(due | kept.InHand)
	}
}

// renew leaves a frame to expire if it may be an erased meter's, since its bytes have a deadline.
func (d *delivery) renew(s *entry.Step, addr frame.DevAddr) {
	for r := range d.sessions.Find(addr) {
		if d.erased.HasKept(d.sessions.At(r).EUI(), s.Number) {
			return
		}
	}
	if late := (lateErasure{d.parts}); !late.cutsOffKept(s.Number, addr) {
		d.renewAs(s, addr, d.erased.AnyAfterKept(s.Number) || late.precedesHandover(s.Number, addr))
	}
}

// renewAs is told whether the frame loses a place by which the list would have known it for an erased meter's.
func (d *delivery) renewAs(s *entry.Step, addr frame.DevAddr, losesPlace bool) {
	if losesPlace && (lateErasure{d.parts}).mayJudgeKept(s.Number, addr) {
		s.Report, s.Data = flagged(s.Report), flagged(s.Data)
	}
	kept.Renew(d.kept, s.Number, addr, s.Report, s.Data, d.clock)
}

// renewOwn heeds only the erasures of the meters that have the frame's network key.
func (d *delivery) renewOwn(s *entry.Step, layout *frame.Layout) error {
	var o offer
	if err := d.begin(&o, s.Proof, layout, s.Report.Frame(), s.Report); err != nil {
		return codec.ErrMalformed
	}
	o.Kept, o.Offset = true, s.Number
	m, addr := d.sessions.At(o.Session), layout.Addr(o.data)
	twins, _ := d.sessions.SharingKeys(m.EUI(), m.Addr(), m.NwkSKey())
	if !m.Live() || isErased(d.parts, &o) || slices.ContainsFunc(twins, func(r table.Row) bool { return d.erased.HasKept(d.sessions.At(r).EUI(), s.Number) }) {
		d.renew(s, addr)
	} else {
		d.renewAs(s, addr, lateErasure{d.parts}.precedesHandover(s.Number, addr))
	}
	return nil
}

// deliverKept offers a kept frame, which goes on waiting unless its counter then has a reading.
func (d *delivery) deliverKept(s *entry.Step, layout *frame.Layout) error {
	var o offer
	err := d.begin(&o, s.Proof, layout, s.Report.Frame(), s.Report)
	if len(s.Data) > 0 {
		err = d.begin(&o, s.Proof, record.RebuiltLayout(d.format, s.Report.Frame(), s.Data), s.Report.Frame(), s.Data)
		o.Rebuilt = true
	}
	switch {
	case err != nil:
		return err
	case d.kept.Waits(s.Number):
		if o.Kept, o.Offset = true, s.Number; isErased(d.parts, &o) {
			d.kept.Erase(s.Number)
		} else if receipt := d.deliver(&o); receipt.IsFor(s.Number) {
			d.kept.Resolve(s.Number, receipt)
			d.observer.Redeemed(o.data)
		}
	case d.kept.MovedSince(s.Number): // it may wait at another offset
		d.kept.TryAgain(kept.Due(layout.Addr(o.data)) | kept.Changed)
	}
	return nil
}

func (d *delivery) noteShutOut(s *entry.Step) error {
	switch s.Code {
	case entry.NoteShutOut:
		d.kept.ShutOut().Note(frame.DevAddr(s.Number))
	default:
		d.kept.ShutOut().Readmit()
	}
	return nil
}

func (d *delivery) tried(before uint64) {
	behind := d.kept.Clock(d.clock) < d.clock
	if d.kept.Tried(before); behind { // the frames that were held for those addresses must not wait for another entry
		d.kept.Expire(d.clock)
	}
	d.counters.CloseToKeptAt(d.kept.Clock(d.clock))
	d.kept.ForgetUnconfirmed(d.kept.Clock(d.clock), d.isOpen)
}

// surveyed closes counters to kept frames, at each address whose frames have all gone. The leader
// only lists those that waited there, since it cannot know what became of its own offers.
func (d *delivery) surveyed(s *entry.Step) error {
	return entry.EachSurvey(s.Data, func(addr frame.DevAddr, offsets []uint64) {
		if d.kept.MovedSince(s.Number) || slices.ContainsFunc(offsets, d.kept.Waits) {
			return
		}
		for r := range d.sessions.Find(addr) {
			d.counters.NoneKeptBefore(r, s.Number)
		}
	})
}
