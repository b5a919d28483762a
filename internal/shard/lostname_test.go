package shard

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/numbering"
)

func (r *rig) endHold() {
	r.execute(&commandpb.Command{Op: &commandpb.Command_EndHold{EndHold: uint64(HoldOf(r.state))}})
}

func TestReadingsAreHeldForTheNamesThatALossMayHaveTaken(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*rig)
		owed      uint64
	}{
		"nothing":                         {func(*rig) {}, 5},
		"the hold ends":                   {(*rig).endHold, 0},
		"another hold ends":               {func(r *rig) { r.state.consumers.EndHold(HoldOf(r.state)+1, 0) }, 5},
		"a name that had them is removed": {func(r *rig) { r.state.consumers.Unregister("c") }, 0},
		"a name that had none is removed": {func(r *rig) { r.state.consumers.Register("idle"); r.state.consumers.Unregister("idle") }, 5},
		"a checkpoint is loaded": {func(r *rig) {
			marks := r.state.consumers.AppendMarks(nil)
			r.state.consumers.BeginHold(5)
			r.state.consumers.ReadMarks(&codec.Cursor{Data: marks})
			r.state.consumers.Get("c")
		}, 5},
	} {
		r := newRig(t)
		r.applyEntry(r.leader.Fork(numbering.Base(1, 7)))
		r.beforeLostClaim()
		r.state.consumers.Confirm(&commandpb.Position{Name: "c", Offset: 5})
		c.meanwhile(r)
		if got := r.state.lifecycle.executeInOffsets(&commandpb.Command{Op: &commandpb.Command_Register{Register: "lost"}}); got.End-got.Sent != c.owed || got.Confirmed != got.Sent {
			t.Errorf("%s: the name stands at %v, and should be owed %d readings", name, got, c.owed)
		}
		if _, holds := HoldOf(r.state.newChild(codec.Range{Of: 2})).From(); holds != (c.owed > 0) {
			t.Errorf("%s: a child holds its readings: %v", name, holds)
		}
	}
}

func TestARestoredShardThatWasSplitHoldsItsReadingsToo(t *testing.T) {
	for _, ended := range []bool{false, true} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.put(m)
		r.ask(&commandpb.Command{Op: &commandpb.Command_Register{Register: "first"}})
		r.send(m, 1, 2, 3)
		r.halve()
		r.state.Reopen()
		r.elect()
		r.state.consumers.Confirm(&commandpb.Position{Name: "first", Offset: 3})
		owed := uint64(3)
		if ended {
			r.endHold()
			owed = 0
		}
		if got := r.ask(&commandpb.Command{Op: &commandpb.Command_Register{Register: "overlooked"}}); got.End-got.Confirmed != owed {
			t.Errorf("the name stands at %v, and should be owed %d readings", got, owed)
		}
	}
}

func TestANameThatComesAfterASplitShardsHoldIsToldWhatItMissed(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.ask(&commandpb.Command{Op: &commandpb.Command_Register{Register: "first"}})
	r.send(m, 1, 2, 3)
	r.halve()
	r.state.Reopen()
	r.state.consumers.Confirm(&commandpb.Position{Name: "first", Offset: 3})
	r.endHold()
	r.elect()
	if got := r.ask(&commandpb.Command{Op: &commandpb.Command_GetConsumer{GetConsumer: "late"}}); got.Missed != 3 {
		t.Errorf("it is told of %d of 3 readings", got.Missed)
	}
}

func TestAShardThatWasSplitHoldsItsReadingsAfterAnAcceptedLoss(t *testing.T) {
	for _, ended := range []bool{false, true} {
		r, m, base := newRig(t), newMeter(1, frame.Lean, 0), numbering.Base(1, 7)
		r.put(m)
		r.ask(&commandpb.Command{Op: &commandpb.Command_Register{Register: "first"}})
		r.send(m, 1, 2, 3)
		r.halve()
		r.elect()
		r.applyEntry(r.leader.Fork(base))
		r.state.consumers.Confirm(&commandpb.Position{Name: "first", Offset: 3})
		owed, missed := uint64(3), uint64(0)
		if ended {
			r.endHold()
			owed, missed = 0, 3
		}
		var read firstHold
		if read.readHead(&codec.Cursor{Data: r.state.firstHold.appendHead(nil)}); read != r.state.firstHold || AwaitsSealedHold(r.state, base) {
			t.Errorf("the next leader would begin the hold again: %v", read)
		}
		if got := r.ask(&commandpb.Command{Op: &commandpb.Command_GetConsumer{GetConsumer: "lost"}}); got.Missed != missed {
			t.Errorf("the name is told of %d missed readings, and not of %d", got.Missed, missed)
		}
		if got := r.ask(&commandpb.Command{Op: &commandpb.Command_Register{Register: "lost"}}); got.End != 3 || got.End-got.Confirmed != owed {
			t.Errorf("the name stands at %v, and should be owed %d readings", got, owed)
		}
	}
}
