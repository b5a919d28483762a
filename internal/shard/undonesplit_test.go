package shard

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/numbering"
)

func TestAChildTakesTheCursorOfOneThatAnAcceptedLossUndid(t *testing.T) {
	asked := &commandpb.Split{Range: &api.HashRange{Of: 1}, Children: []uint32{2, 3}, Era: 2, Salt: 9}
	for parent, want := range map[uint64]uint64{0: numbering.Base(2, 9), numbering.Base(1, 70): numbering.Base(2, 9), numbering.Base(2, 5): numbering.Base(2, 5)} {
		s := withReadings(t, 5).state
		s.fork(parent)
		s.split(asked)
		halves := s.TakeHalves()
		for side := range 2 {
			forks, _ := halves[side].state.Forks()
			if position, known := forks.Resume(196); position != 0 || !known || forks.Offset(0) != want {
				t.Errorf("under the base %d, a child begins at %d, and the cursor goes on at %d; known: %v", parent, forks.Offset(0), position, known)
			}
		}
	}
}
