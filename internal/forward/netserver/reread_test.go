package netserver

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/forward"
)

func TestAReadingThatIsErasedWhileItWaitsIsNotSent(t *testing.T) {
	t.Parallel()
	const ignored, count, lostShard = 1, 400, 1 // most stay queued behind the first tries
	isErased := func(offset uint64) bool { return offset < count && offset%7 == 0 }
	s, mock := start(t)
	defer s.rereadIn(func(_ context.Context, span *api.Span, handle func(*api.ReadingBatch) error) error {
		if span.Shard == lostShard {
			return errors.New("no longer kept")
		}
		b := new(api.ReadingBatch)
		for offset := span.From; offset < span.To; offset++ {
			b.Readings = append(b.Readings, &api.Reading{Offset: offset, Erased: isErased(offset)})
		}
		return handle(b)
	})()
	var items []*forward.Item
	for n := range uint32(count + 1) {
		p := item(time.Now().Add(-time.Hour), reception(uint64(ignored+n%2), n, 1, 0))
		p.Shard, p.Reading.Offset = n/count, uint64(n)
		items = append(items, p)
	}
	mock.Ignore(ignored)
	send(t, s, items[0])
	awaitFate(t, forward.SetAside, items[0])
	mock.SetDeaf(true)
	send(t, s, items[1:]...)
	time.Sleep(trustedFor + time.Second)
	mock.Ignore()
	mock.SetDeaf(false)
	awaitFate(t, forward.Delivered, items...)
	var got []uint64
	for _, u := range mock.Record().Uplinks {
		got = append(got, uint64(u.Tmst))
	}
	for offset := range uint64(len(items)) {
		if slices.Contains(got, offset) == isErased(offset) {
			t.Fatalf("whether reading %d is erased, and whether it came: both %t", offset, isErased(offset))
		}
	}
}
