package registry

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/control"
)

func TestASplitWaitsForErasuresButNotForEver(t *testing.T) {
	erase := control.Encode(&control.Command{Op: &control.Command_Erase{Erase: &control.Erase{DevEuis: []uint64{1}}}})
	split := control.Encode(&control.Command{Op: &control.Command_Split{Split: &control.Split{}}})
	for erasingFor, want := range map[time.Duration]time.Duration{0: 0, time.Second: erasureStep, time.Hour: splitYields} {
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
