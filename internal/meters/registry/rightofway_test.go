package registry

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/shard/commandpb"
)

func TestASplitWaitsForErasuresButNotForEver(t *testing.T) {
	erase := commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{1}}}})
	split := commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Split{Split: &commandpb.Split{}}})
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
	split, ticket := commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Split{Split: &commandpb.Split{}}}), &commandpb.Ticket{Clocks: map[uint32]uint64{1: 1}}
	for command, waits := range map[*commandpb.Command]bool{
		{Op: &commandpb.Command_DestroyKeys{DestroyKeys: &commandpb.Meters{DevEuis: []uint64{1}}}, Ticket: ticket}: true,
		{Op: &commandpb.Command_Register{Register: "billing"}, Ticket: ticket}:                                     true,
		{Op: &commandpb.Command_Unregister{Unregister: "billing"}, Ticket: ticket}:                                 true,
		{Op: &commandpb.Command_GetConsumer{GetConsumer: "billing"}, Ticket: ticket}:                               true,
		{Op: &commandpb.Command_GetConsumer{GetConsumer: "billing"}}:                                               false,
		{Op: &commandpb.Command_Confirm{}, Ticket: ticket}:                                                         false,
	} {
		order := NewOrder(1, 0)
		order.Admit(2, commandpb.Encode(command))
		if refusal := order.Admit(3, split); (refusal != nil) != waits {
			t.Errorf("after %v, a split gets %v", command, refusal)
		}
	}
}
