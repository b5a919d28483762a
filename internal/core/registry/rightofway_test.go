package registry

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/control"
)

func TestASplitWaitsForErasuresButNotForEver(t *testing.T) {
	erase := control.Encode(&control.Command{Op: &control.Command_Erase{Erase: &control.Erase{DevEuis: []uint64{1}}}})
	split := control.Encode(&control.Command{Op: &control.Command_Split{Split: &control.Split{}}})
	for erasingFor, want := range map[time.Duration]time.Duration{0: 0, time.Second: callStep, time.Hour: splitYields} {
		order, now := NewOrder(1, 0), time.Duration(0)
		for ; now < time.Hour; now += time.Second {
			if now < erasingFor && order.Admit(uint64(now), erase) != nil {
				t.Fatal("an erasure was refused")
			}
			if order.Admit(uint64(now), split) == nil {
				break
			}
		}
		if now != want {
			t.Errorf("beside erasures for %v, a split waited %v, want %v", erasingFor, now, want)
		}
	}
}

func TestASplitWaitsOnlyForChangesThatGoToEveryShard(t *testing.T) {
	split, ticket := control.Encode(&control.Command{Op: &control.Command_Split{Split: &control.Split{}}}), &control.Ticket{Clocks: map[uint32]uint64{1: 1}}
	for command, waits := range map[*control.Command]bool{
		{Op: &control.Command_DestroyKeys{DestroyKeys: &control.Meters{DevEuis: []uint64{1}}}, Ticket: ticket}: true,
		{Op: &control.Command_Register{Register: "billing"}, Ticket: ticket}:                                   true,
		{Op: &control.Command_Unregister{Unregister: "billing"}, Ticket: ticket}:                               true,
		{Op: &control.Command_GetConsumer{GetConsumer: "billing"}, Ticket: ticket}:                             true,
		{Op: &control.Command_GetConsumer{GetConsumer: "billing"}}:                                             false,
		{Op: &control.Command_Confirm{}, Ticket: ticket}:                                                       false,
	} {
		order := NewOrder(1, 0)
		order.Admit(2, control.Encode(command))
		if refusal := order.Admit(3, split); (refusal != nil) != waits {
			t.Errorf("after %v, a split gets %v", command, refusal)
		}
	}
}
