package shard

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/numbering"
)

func withReadings(t *testing.T, readings uint32) *rig {
	r, m := newRig(t), newMeter(1, frame.Strong, 0)
	r.put(m)
	for fcnt := range readings {
		r.offer(r.heard(m, fcnt, 0))
	}
	return r
}

func TestEveryCursorOfTheWitnessesErasGoesOnAfterARestore(t *testing.T) {
	one, two := numbering.Base(1, 900_000), numbering.Base(2, 3)
	for _, resume := range []uint64{5, 2} {
		s := withReadings(t, 5).state
		s.fork(numbering.Base(Restoring{s}.Rejoin([]uint64{7, one + 100, two + 100}, resume, 0)+1, 1))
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

func TestANameThatIsNewToARestoredShardHasTheBackupInDoubt(t *testing.T) {
	for name, lose := range map[string]func(*State){
		"a restore, which leaves a sealed shard without a fork": func(s *State) { s.Reopen() },
		"an accepted loss": func(s *State) { s.fork(numbering.Base(1, 1)) },
	} {
		r := withReadings(t, 5)
		lose(r.state)
		s := New(frame.Default(), nil, nil)
		r.must(s.Read(bytes.NewReader(imageBytes(t, r.state))))
		registered := s.lifecycle.executeInOffsets(&commandpb.Command{Op: &commandpb.Command_Register{Register: "new"}})
		claimed := s.lifecycle.executeInOffsets(&commandpb.Command{Op: &commandpb.Command_Claim{Claim: &commandpb.Claim{Name: "new", Holder: registered.Holder, Stream: 1}}})
		if doubt := claimed.InDoubt; registered.Confirmed != 0 || len(doubt) != 1 || doubt[0].From != 0 || doubt[0].To != 5 {
			t.Errorf("after %s, the name begins at %d, and has %v in doubt", name, registered.Confirmed, doubt)
		}
	}
}

func TestAChildTakesTheCursorOfOneThatAnEarlierRestoreHad(t *testing.T) {
	s, stale := withReadings(t, 5).state, numbering.Base(1, 77)+40
	s.fork(numbering.Base(Restoring{s}.Rejoin([]uint64{stale}, 5, 0)+1, 1))
	forks, _ := s.newChild(codec.Range{Part: 0, Of: 2}).Forks()
	ofAnotherParent := numbering.Base(1, 900_000) + 40
	for _, cursor := range []uint64{stale - 3, ofAnotherParent} {
		if position, known := forks.Resume(cursor); position != 0 || !known {
			t.Errorf("%d goes on at %d; known: %v", cursor, position, known)
		}
	}
}

func TestACursorOfAnotherHistoryInTheBackupsOwnEraGoesOn(t *testing.T) {
	const forkedAt = 2
	own := numbering.Base(1, 500_000)
	for _, other := range []uint64{numbering.Base(1, 100_000), numbering.Base(1, 900_000)} {
		s := withReadings(t, 4).state
		s.addFork(own, forkedAt, 0)
		s.fork(numbering.Base(Restoring{s}.Rejoin([]uint64{other + 100}, forkedAt, 0)+1, 1))
		forks, _ := s.Forks()
		for _, cursor := range []uint64{other + 99, other + 100, own + 1} {
			if position, known := forks.Position(cursor); !known || position != forkedAt || forks.Offset(position) < numbering.Base(2, 0) {
				t.Errorf("the cursor %d goes on at %d of %v; known: %v", cursor, position, forks, known)
			}
		}
	}
}
