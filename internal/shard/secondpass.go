package shard

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/passes"
)

// secondPass applies the steps for reports that have had their verdicts, and so gives none.
type secondPass struct{ *delivery }

// step takes the layout of the step's report, if it has one.
func (d secondPass) step(s *entry.Step, layout *frame.Layout) error {
	data := &codec.Cursor{Data: s.Data}
	switch s.Code {
	case entry.DeliverAgain:
		return d.deliverIntact(s, layout)
	case entry.KeepAgain:
		d.keepAgain(s, layout.Addr(s.Report.Frame()))
		return nil
	case entry.NoteDropped:
		d.passes.NoteDropped(frame.DevAddr(s.Number), d.clock)
	case entry.BoundPasses:
		d.passes.Bound(passes.Ends{Verdicts: d.totals.Verdicts(), OldestHeld: d.held.First(), Held: d.held.End()})
	case entry.BeginPasses:
		d.passes.Begin(d.totals.Verdicts())
	case entry.NoteSweep:
		d.passes.NoteSweep(passes.ReadAddrs(data))
	case entry.BeginSweep:
		d.passes.BeginSweep()
	case entry.NoteSpoilt:
		d.passes.NoteSpoilt(d.totals.Verdicts())
	case entry.AdvancePass:
		d.passes.Advance(s.Number, passes.ReadCursor(data))
	default:
		d.passes.Finish(s.Number)
	}
	return data.Err()
}

func (d secondPass) deliverIntact(s *entry.Step, layout *frame.Layout) error {
	var o offer
	err := d.begin(&o, s.Proof, layout, s.Report.Frame(), s.Report)
	if o.came = (arrival{searched: true, Came: s.Came}); err == nil {
		if d.deliver(&o); o.finding.Reason == api.Reason_REASON_UNSPECIFIED {
			d.observer.Redeemed(o.data)
		}
	}
	return err
}

func (d secondPass) keepAgain(s *entry.Step, addr frame.DevAddr) {
	came := s.Came
	if s.Number == entry.CameLongAgo {
		came.Earliest = max(1, d.clock-erased.RememberFor)
	} else if s.Number != 0 {
		came.Earliest = time.Duration(s.Number)
	}
	d.kept.AddWithSources(addr, s.Report, s.Data, d.clock)
	d.backdateKept(addr, arrival{Came: came, sources: s.Data, unverified: true})
	d.kept.TryAgain(kept.Due(addr) | kept.Changed)
}
