package feed

import (
	"slices"
	"testing"
	"time"
)

func TestScrubFindsRotInEachOldSegment(t *testing.T) {
	t.Parallel()
	f := replicaIn(t, t.TempDir(), func(files) {})
	whole, full := replicaIn(t, t.TempDir(), func(files) {}), f.written/segmentBlocks
	pass := func(writtenBefore time.Time) (damaged bool) {
		for range full + 1 {
			f.Scrub(writtenBefore)
		}
		return f.Damaged()
	}
	for segment := range full {
		if pass(time.Now().Add(time.Hour)) {
			t.Fatal("a whole feed was found damaged")
		}
		spoilBlock(t, f.files, (segment+1)*segmentBlocks-1)
		if pass(time.Now().Add(-time.Hour)) || !pass(time.Now().Add(time.Hour)) {
			t.Fatalf("segment %d of %d was read while it was new, or not once it was old", segment, full)
		}
		must(t, f.Mend(whole.Blocks))
	}
}

func TestHolesAreJustWhatCannotBeRead(t *testing.T) {
	t.Parallel()
	whole := replicaIn(t, t.TempDir(), func(files) {})
	last := whole.written - 1
	var want []Hole
	f := replicaIn(t, t.TempDir(), func(d files) {
		for _, run := range [][2]uint64{{0, 0}, {2, 3}, {segmentBlocks - 1, segmentBlocks}, {2 * segmentBlocks, 2 * segmentBlocks}, {last, last}} {
			var hole Hole
			for number := run[0]; number <= run[1]; number++ {
				spoilBlock(t, d, number)
				b, err := whole.NewReader().block(number)
				must(t, err)
				if number == run[0] {
					hole.From = b.first()
				}
				hole.To = b.end()
			}
			want = append(want, hole)
		}
	})
	if readAll(f) || f.Mend(f.Blocks) == nil {
		t.Fatal("the damage was not found, or was mended from itself")
	}
	if got := f.Holes(); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	for _, hole := range want {
		for _, from := range []uint64{hole.From, hole.From + 1, hole.To - 1, hole.To} {
			if got, err := f.Numbered().NewReader().Readable(from); got != hole.To || err != nil {
				t.Errorf("%v is lost, and from %d on it finds %d readable: %v", hole, from, got, err)
			}
		}
		if before := hole.From - 1; hole.From > 0 {
			if got, err := f.Numbered().NewReader().Readable(before); got != before || err != nil {
				t.Errorf("%d can be read, and it finds %d: %v", before, got, err)
			}
		}
	}
}
