package tail

import (
	"testing"

	"fernmoor.example/reweave/client"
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
