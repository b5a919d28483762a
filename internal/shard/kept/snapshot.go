package kept

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/record"
)

// Snapshot says which frames waited at one moment, and since when. Any goroutine may read it, beside their feed.
type Snapshot struct {
	view  View
	clock time.Duration
}

// Snapshot copies up to two bits for each frame.
func (v *View) Snapshot(clock time.Duration) *Snapshot {
	return &Snapshot{View{first: v.first, end: v.end, movedEnd: v.movedEnd, gone: v.gone.clone(), rebuilt: v.rebuilt.clone(), stretches: slices.Clone(v.stretches)}, clock}
}

// Waited returns for how long a frame has, or a little more. It reports false unless the frame waits, and came intact.
func (s *Snapshot) Waited(offset uint64) (time.Duration, bool) {
	return s.clock - s.view.AddedAt(offset), s.view.Waits(offset) && !s.view.rebuilt.Has(offset)
}

// Older returns the offsets between which lie all frames that have waited so long.
func (s *Snapshot) Older(than time.Duration) (from, to uint64) {
	for i, one := range slices.Backward(s.view.stretches) {
		if s.clock-one.at >= than {
			return s.view.first, s.view.endOf(i)
		}
	}
	return s.view.first, s.view.first
}

// Spent reports whether a record may be blanked: its frame waits no more, and either could be trimmed or is past its time.
func (s *Snapshot) Spent(offset uint64) bool {
	return offset < s.view.first || offset < s.view.end && !s.view.Waits(offset) && s.clock-s.view.AddedAt(offset) >= AtMost
}

// MovedAndSpentBefore returns an offset after every spent frame that was moved. Only those lie among
// younger frames, which keep their segment on the disk.
func (s *Snapshot) MovedAndSpentBefore() uint64 {
	_, end := s.Older(AtMost)
	return min(end, s.view.movedEnd)
}

// Blank zeroes the frames in a record of the feed, which keeps its size and form. It reports whether that changed anything.
func Blank(stored []byte) (changed bool) {
	for r := range record.Reports(stored[4:]) {
		changed = changed || slices.ContainsFunc(r.Frame(), func(b byte) bool { return b != 0 })
		clear(r.Frame())
	}
	return changed
}
