package shard

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/levels"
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
	r.leader.Raise(levels.Third)
	r.commit() // of a shard that has nothing else to write
	want(4, 7)
	r.elect() // a leader that has yet to hear of it
	r.put(newMeter(2, frame.Lean, 0))
	want(4, 7)
	r.leader.Raise(levels.Fourth)
	r.commit()
	want(5, 9)
	r.elect()
	r.leader.Raise(levels.Third)
	r.put(newMeter(3, frame.Lean, 0))
	want(5, 9)
	r.leader.Raise(levels.Fifth)
	r.commit()
	want(6, 11)
	r.checkFollower()
}

func TestAShardIsSavedAndLoadedAtEveryLevelAndRaisedFromIt(t *testing.T) {
	for level := levels.Level(levels.First); level <= levels.Newest; level++ {
		r := (&rig{t: t, firstLevel: level == levels.First, upTo: level}).start()
		r.put(newMeter(1, frame.Lean, 0))
		for _, want := range []levels.Level{level, levels.Newest} {
			r.firstLevel, r.upTo = want == levels.First, want
			r.elect()
			saved := imageBytes(t, r.state)
			loaded := New(frame.Default(), nil, nil)
			r.must(loaded.Read(bytes.NewReader(saved)))
			if loaded.Level() != want || loaded.sessions.Live() != 1 || !bytes.Equal(imageBytes(t, loaded), saved) {
				t.Errorf("a shard that went from level %d to %d is loaded at level %d, or differs", level, want, loaded.Level())
			}
		}
	}
}

func TestAnUnknownLevelIsNeitherTakenUpNorSaved(t *testing.T) {
	for name, attempt := range map[string]func(*State){
		"raised": func(s *State) { s.raiseTo(levels.Newest + 1) },
		"saved":  func(s *State) { s.level = levels.Newest + 1; imageBytes(t, s) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("it was, in silence")
				}
			}()
			attempt(New(frame.Default(), nil, nil))
		})
	}
}
