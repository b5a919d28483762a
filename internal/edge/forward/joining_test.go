package forward

import (
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// A shard whose list is full sends no reading that could be listed.
func TestARoundThatFindsALongListOfDoubtsHasItJoinedOnce(t *testing.T) {
	for spans, want := range map[int]int64{api.SpansKeptApart: 0, api.SpansKeptApart + 1: 1} {
		book, first := newTracker(func(*api.ReadingBatch) {}, new(atomic.Uint64)), &api.ReadingBatch{NextOffset: 7, InDoubt: make([]*api.Span, spans)}
		book.add(first, time.Now())
		book.confirmDelivered()
		book.add(&api.ReadingBatch{Readings: []*api.Reading{{Offset: 7}}, NextOffset: 8}, time.Now())[0].SetFate(Sent)
		var asked atomic.Int64
		for range 3 {
			book.listOverdue(func(b *api.ReadingBatch) error {
				if asked.Add(1); b != first {
					t.Errorf("it lists up to %d", b.NextOffset)
				}
				return nil
			}, time.Now())
			if book.listings.Wait(); len(book.takeListed()) > 0 || !book.underWay() {
				t.Error("it forgot a reading that is under way")
			}
		}
		if asked.Load() != want {
			t.Errorf("with %d spans, it asked %d times", spans, asked.Load())
		}
	}
}
