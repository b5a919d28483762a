package shard

import (
	"testing"

	"fernmoor.example/reweave/frame"
)

func TestOnlyAFinalUpgradeChangesTheVersionsThatAreStored(t *testing.T) {
	r := newSecondLevelRig(t)
	r.put(newMeter(1, frame.Lean, 0))
	want := func(entry, image byte) {
		t.Helper()
		if got := [2]byte{r.log[len(r.log)-1][0], imageBytes(t, r.state)[0]}; got != [2]byte{entry, image} {
			t.Errorf("an entry and an image have the versions %v, want %d and %d", got, entry, image)
		}
	}
	want(3, 5)
	r.leader.Finalize()
	r.commit() // of a shard that has nothing else to write
	want(4, 7)
	r.elect() // a leader that has yet to hear of it
	r.put(newMeter(2, frame.Lean, 0))
	want(4, 7)
	r.checkFollower()
}
