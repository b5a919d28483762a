package erased

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/shard/record"
)

// A second pass keeps hundreds of frames in one entry, and each makes another list.
func TestKeepingAFrameDoesNotIndexTheErasuresAgain(t *testing.T) {
	l := new(List).With([]uint64{1}, nil, Ends{}, time.Hour, record.FirstEpoch+1)
	if kept := l.KeptFromCopies(0, 0, 1); kept == l || kept.indexed() != l.indexed() {
		t.Error("the list after a kept frame has an index of its own")
	}
	if next := l.With([]uint64{2}, nil, Ends{}, time.Hour, l.Epochs().Now()); !next.HasSince(2, 0) || l.HasSince(2, 0) {
		t.Error("the list after an erasure shares the index")
	}
}
