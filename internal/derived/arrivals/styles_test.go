package arrivals

import (
	"testing"

	"fernmoor.example/reweave/frame"
)

func TestATableLeavesOutOnlyTheStylesThatManyFramesHaveNotShown(t *testing.T) {
	table, format := Within(1<<12), frame.Default()
	late, spread := format.Layout(frame.Full), format.Layout(frame.Spread)
	early := late.InVersion(frame.EarlyVersion)
	enter := func(l *frame.Layout, frames int) {
		var b Batch
		for range frames {
			b.Add(l, make([]byte, l.Size()))
		}
		table.Take(&b)
	}
	if enter(late, showStyles-1); !table.Styles().Has(early) || !table.Styles().Has(spread) {
		t.Errorf("too few frames left the styles %b", table.Styles())
	}
	if enter(late, 1); !table.Styles().Has(late) || table.Styles().Has(early) || table.Styles().Has(spread) {
		t.Errorf("frames of one style gave %b", table.Styles())
	}
	if enter(early, 1); !table.Styles().Has(late) || !table.Styles().Has(early) || table.Styles().Has(spread) {
		t.Errorf("one frame of another gave %b", table.Styles())
	}
}
