package registry

import (
	"testing"

	"fernmoor.example/reweave/internal/shard/commandpb"
)

func TestALateCallOnANameUndoesNothing(t *testing.T) {
	register, remove := &commandpb.Command{Op: &commandpb.Command_Register{Register: "c"}}, &commandpb.Command{Op: &commandpb.Command_Unregister{Unregister: "c"}}
	confirm := &commandpb.Command{Op: &commandpb.Command_Confirm{Confirm: &commandpb.Position{Name: "c"}}}
	settle := &commandpb.Command{Op: &commandpb.Command_Settle{Settle: &commandpb.Settle{Name: "c"}}}
	other := &commandpb.Command{Op: &commandpb.Command_Confirm{Confirm: &commandpb.Position{Name: "other"}}}
	o, now := NewOrder(1, 10), uint64(20)
	for i, step := range []struct {
		command  *commandpb.Command
		ticket   uint64
		admitted bool
	}{
		{confirm, 9, false}, // from before the term
		{register, 10, true}, {register, 10, true}, {confirm, 10, true},
		{remove, 10, false}, {remove, 24, true}, {remove, 24, true},
		{register, 24, false}, {register, 28, true},
		{confirm, 24, false}, {settle, 24, false}, {remove, 24, false}, {other, 10, true},
		{confirm, 28, true}, {settle, 28, true},
		{confirm, 99, false}, // from another start of the node
	} {
		now++
		command := &commandpb.Command{Op: step.command.Op, Ticket: &commandpb.Ticket{Clocks: map[uint32]uint64{1: step.ticket}}}
		if refusal := o.Admit(now, commandpb.Encode(command)); (refusal == nil) != step.admitted {
			t.Errorf("step %d, %v: got %v", i, command, refusal)
		}
	}
}
