package tail

import (
	"errors"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/store/numbering"
)

func TestACursorJumpsOnlyWithARecord(t *testing.T) {
	var p place
	p.mark.Cursors = client.Cursors{0: 500}
	base := numbering.Base(1, 77)
	for _, step := range [][2]uint64{{base, 500}, {base + 1, base + 1}} {
		if p.advance(batchEnd{next: step[0], earlier: numbering.Forks{{At: 400, Base: base}}.Earlier(step[0])}); p.mark.Cursors[0] != step[1] {
			t.Errorf("after a batch up to %d the cursor is %d, want %d", step[0], p.mark.Cursors[0], step[1])
		}
	}
	if p.advance(batchEnd{shard: 1, next: base}); p.mark.Cursors[1] != base {
		t.Errorf("a first cursor is %d, want %d", p.mark.Cursors[1], base)
	}
}

// Two restores of one backup begin the same era, each at a base of its own.
func TestAFirstCursorOutlastsASecondRestore(t *testing.T) {
	const backedUp = 500
	restore := func(salt uint64) numbering.Forks {
		return numbering.Forks{{At: backedUp, Base: numbering.Base(1, salt)}}
	}
	var p place
	p.mark.Cursors = client.Cursors{}
	first := restore(77).Offset(backedUp)
	for range 2 {
		p.advance(batchEnd{next: first, earlier: restore(77).Earlier(first)})
	}
	if position, known := restore(78).Resume(p.mark.Cursors[0]); !known || position != backedUp {
		t.Error("it does not go on at the second restore's first record")
	}
}

func TestACursorsFileServesOnlyTheStationsThatItBeganWith(t *testing.T) {
	all, one, other := []frame.EUI64{}, []frame.EUI64{1}, []frame.EUI64{2}
	for _, c := range []struct {
		began, now []frame.EUI64
		served     bool
	}{{all, all, true}, {one, one, true}, {nil, one, true}, {all, one, false}, {one, all, false}, {one, other, false}} {
		path := filepath.Join(t.TempDir(), "place")
		run := func(stations []frame.EUI64) error {
			p := &place{path: path, output: new(Output), dirty: true, mark: bookmark{Stations: stations, Place: client.Place{}.Clone()}}
			return errors.Join(p.load(), p.save())
		}
		if first, second := run(c.began), run(c.now); first != nil || (second == nil) != c.served {
			t.Errorf("a file for %v gave a run for %v: %v, %v", c.began, c.now, first, second)
		}
	}
}
