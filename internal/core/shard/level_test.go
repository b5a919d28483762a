package shard

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/entry"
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
	r.leader.Raise(entry.Third)
	r.commit() // of a shard that has nothing else to write
	want(4, 7)
	r.elect() // a leader that has yet to hear of it
	r.put(newMeter(2, frame.Lean, 0))
	want(4, 7)
	r.leader.Raise(entry.Fourth)
	r.commit()
	want(5, 9)
	r.elect()
	r.leader.Raise(entry.Third)
	r.put(newMeter(3, frame.Lean, 0))
	want(5, 9)
	r.checkFollower()
}
