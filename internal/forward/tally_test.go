package forward

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/lab/knownbug"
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
		err := tally.CheckComplete("table", 10, c.cursor)
		if (err == nil) != (c.lacking == 0) || err != nil && !strings.Contains(err.Error(), fmt.Sprint("lacks ", c.lacking, " ")) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheLossOfAnEarlierErasLastReadingsShows(t *testing.T) {
	next, tally := numbering.Base(1, 77), Tally{}
	tally.Add(10) // and 11 has been deleted
	tally.Add(next)
	knownbug.Expect(t, "U6-end-of-an-era-deleted", func() error {
		if tally.CheckComplete("table", 10, next+1) == nil {
			return errors.New("the table passes for whole")
		}
		return nil
	})
}
