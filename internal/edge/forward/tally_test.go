package forward

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/store/numbering"
)

func TestMissingReadingsShowEvenWhereOffsetsJump(t *testing.T) {
	one, twin, two := numbering.Base(1, 77), numbering.Base(1, 80), numbering.Base(2, 5)
	for name, c := range map[string]struct {
		stored  []uint64
		cursor  uint64
		lacking int
	}{
		"behind the backup":           {nil, 4, 0},
		"whole":                       {[]uint64{11, 10}, 12, 0},
		"emptied":                     {nil, 12, 2},
		"whole over two jumps":        {[]uint64{10, one + 1, one, two}, two + 1, 0},
		"nothing since a jump":        {[]uint64{10}, one, 0},
		"emptied after a jump":        {nil, one + 3, 3},
		"pruned after a jump":         {[]uint64{one + 2}, one + 3, 2},
		"pruned before a jump":        {[]uint64{12, one}, one + 1, 2},
		"two histories of one era":    {[]uint64{one, twin, twin + 1}, twin + 2, 0},
		"a gap in each of those":      {[]uint64{one, one + 2, twin, twin + 2}, twin + 3, 2},
		"a gap up to a round offset":  {[]uint64{one, numbering.Base(1, 78)}, numbering.Base(1, 78) + 1, 1<<27 - 1},
		"a gap between the two jumps": {[]uint64{one, one + 2, two}, two + 1, 1},
	} {
		tally := Tally{}
		for _, offset := range c.stored {
			tally.Add(offset)
		}
		err := tally.CheckComplete("table", 10, c.cursor, []client.Era{{}, {Cursor: one}, {Cursor: two}})
		if (err == nil) != (c.lacking == 0) || err != nil && !strings.Contains(err.Error(), fmt.Sprint("lacks ", c.lacking, " ")) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheLossOfAnEarlierErasLastReadingsShows(t *testing.T) {
	next := numbering.Base(1, 77)
	for want, eras := range map[string][]client.Era{"lacks 1 ": {{Cursor: 12}, {Cursor: next}}, "does not say": nil} {
		tally := Tally{}
		tally.Add(10) // and 11 has been deleted
		tally.Add(next)
		if err := tally.CheckComplete("table", 10, next+1, eras); !errors.Is(err, ErrIncomplete) || !strings.Contains(err.Error(), want) {
			t.Errorf("with the eras %v: %v", eras, err)
		}
	}
}

func TestEveryDeletedReadingIsCounted(t *testing.T) {
	for seed := range uint64(2000) {
		r, place, tally, deleted := rand.New(rand.NewPCG(seed, 0)), client.Place{}, Tally{}, 0
		from := r.Uint64N(6)
		for era := range uint64(4) {
			base := numbering.Base(era, min(era, 1)*r.Uint64N(1<<20))
			for i := range r.Uint64N(6) {
				switch place.Move(0, base+i+1, era); {
				case base+i < from:
				case r.IntN(4) == 0:
					deleted++
				default:
					tally.Add(base + i)
				}
			}
		}
		err := tally.CheckComplete("table", from, place.Cursors[0], place.Eras[0])
		if (err == nil) != (deleted == 0) || err != nil && !strings.Contains(err.Error(), fmt.Sprint("lacks ", deleted, " ")) {
			t.Fatalf("seed %d: %d were deleted: %v", seed, deleted, err)
		}
	}
}
