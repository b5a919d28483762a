package shard

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/store/numbering"
)

// restoredWith returns a shard from a backup that has so many readings.
func restoredWith(t *testing.T, readings uint32) *rig {
	r, m := newRig(t), newMeter(1, frame.Strong, 0)
	r.put(m)
	for fcnt := range readings {
		r.offer(r.heard(m, fcnt, 0))
	}
	r.state.Reopen()
	return r
}

func TestEveryCursorOfTheWitnessesErasGoesOnAfterARestore(t *testing.T) {
	one, two := numbering.Base(1, 900_000), numbering.Base(2, 3)
	for _, resume := range []uint64{5, 2} {
		s := restoredWith(t, 5).state
		s.fork(numbering.Base(s.Rejoin([]uint64{7, one + 100, two + 100}, resume)+1, 1))
		forks, _ := s.Forks()
		for _, cursor := range []uint64{5, 7, one, one + 99, one + 101, two, two + 100, two + 102} {
			if position, known := forks.Position(cursor); !known || position != resume {
				t.Errorf("the cursor %d goes on at %d, want %d; known: %v", cursor, position, resume, known)
			}
		}
		if position, _ := forks.Position(1); position != 1 || forks.Offset(resume) <= two+102 {
			t.Errorf("the cursor 1 goes on at %d, and position %d has the offset %d", position, resume, forks.Offset(resume))
		}
	}
}
