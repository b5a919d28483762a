package shard

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/store/numbering"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

func TestOnlyAFinalUpgradeChangesTheVersionsThatAreStored(t *testing.T) {
	r := (&rig{t: t, upTo: levels.Sixth}).start()
	r.put(newMeter(1, frame.Lean, 0))
	want := func(entry, image byte) {
		t.Helper()
		if got := [2]byte{r.log[len(r.log)-1][0], imageBytes(t, r.state)[0]}; got != [2]byte{entry, image} {
			t.Errorf("an entry and an image have the versions %v, want %d and %d", got, entry, image)
		}
	}
	want(7, 13)
	r.leader.Raise(levels.Seventh)
	r.commit() // of a shard that has nothing else to write
	want(8, 15)
	r.elect() // a leader that has yet to hear of it
	r.put(newMeter(2, frame.Lean, 0))
	want(8, 15)
	r.checkFollower()
}

// Such data is sound, so a node must neither apply it by today's rules, nor take it for damage and erase it.
func TestOlderDataIsRefusedAndChangesNothing(t *testing.T) {
	asImage := func(s *State, data []byte) error { return s.Read(bytes.NewReader(data)) }
	for pattern, open := range map[string]func(*State, []byte) error{
		"drafts/*.entry": (*State).Follow,
		"drafts/*.image": asImage,
		"drafts/*.shard": func(s *State, data []byte) error { return asImage(s, data[4:]) },
		"v2/whole":       asImage,
		"v2/checkpoint": func(s *State, data []byte) error {
			return s.Load(bytes.NewReader(data), tablefile.New(vfs.System, "testdata/v2/tables"))
		},
		"older/*.log": func(s *State, data []byte) error {
			log := codec.Cursor{Data: data}
			first := log.Large()
			for len(first) == len(entry.Fork(1)) { // which has no level
				first = log.Large()
			}
			return s.Follow(first)
		},
	} {
		names, _ := filepath.Glob(filepath.Join("testdata", pattern))
		if len(names) == 0 {
			t.Errorf("there is no %s", pattern)
		}
		for _, name := range names {
			data, _ := os.ReadFile(name)
			s := New(frame.Default(), nil, nil)
			empty := imageBytes(t, s)
			if err := open(s, data); !errors.Is(err, errors.ErrUnsupported) || !errors.Is(err, levels.ErrTooOld) || !bytes.Equal(imageBytes(t, s), empty) {
				t.Errorf("%s gave %v", name, err)
			}
		}
	}
}

func TestAShardIsSavedAndLoadedAtEveryLevelAndRaisedFromIt(t *testing.T) {
	for level := levels.Level(levels.Oldest); level <= levels.Newest; level++ {
		r := (&rig{t: t, upTo: level}).start()
		r.put(newMeter(1, frame.Lean, 0))
		for _, want := range []levels.Level{level, levels.Newest} {
			r.upTo = want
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

// Release 0.7 gave a shard no level before its first entry, and began the hold for a fork only then. The image is what it had after that entry.
func TestAShardThatBeginsWithForksIsAsTheLastReleaseHasIt(t *testing.T) {
	r := &rig{t: t}
	for name, forks := range map[string]uint64{"once": 1, "twice": 2} {
		s := New(frame.Default(), nil, nil)
		for era := range forks {
			r.must(s.Follow(entry.Fork(numbering.Base(era+1, 7))))
		}
		w := s.log.NewWriter(entry.UsualBytes)
		w.Command(commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Ends{}}))
		r.must(s.Follow(w.Flush(levels.Sixth, time.Second)))
		if want, err := os.ReadFile("testdata/forked/" + name); !bytes.Equal(imageBytes(t, s), want) {
			t.Errorf("after it has forked %s, its image differs: %v", name, err)
		}
	}
}
