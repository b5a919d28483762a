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
		if p.advance(0, step[0]); p.mark.Cursors[0] != step[1] {
			t.Errorf("after a batch up to %d the cursor is %d, want %d", step[0], p.mark.Cursors[0], step[1])
		}
	}
	if p.advance(1, base); p.mark.Cursors[1] != base {
		t.Errorf("a first cursor is %d, want %d", p.mark.Cursors[1], base)
	}
}
