package netserver

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/long"
)

func TestAReadingThatIsErasedWhileItWaitsIsNotSent(t *testing.T) {
	t.Parallel()
	const ignored, count, lostShard = 1, 400, 1 // most stay queued behind the first tries
	isErased := func(offset uint64) bool { return offset < count && offset%7 == 0 }
	s, mock := start(t)
	defer s.rereadIn(func(_ context.Context, span *api.Span, handle func(*api.ReadingBatch) error) error {
		if span.Shard == lostShard || span.From <= 3 && 3 < span.To { // which must not hide the erasures beside it
			return status.Error(codes.OutOfRange, "no longer kept")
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
		p.Shard, p.Reading.Offset, p.Reading.DevEui = n/count, uint64(n), uint64(n%(count/2))
		items = append(items, p)
	}
	mock.Ignore(ignored)
	send(t, s, items[0])
	awaitFate(t, forward.SetAside, items[0])
	mock.SetDeaf(true)
	send(t, s, items[1:]...)
	time.Sleep(forward.TrustedFor + time.Second)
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

func TestReadingsWaitInOrderWhileTheirShardCannotBeAskedAboutErasures(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	t.Run("beside another shard's", func(t *testing.T) { withholdBefore(t, 0) })
	t.Run("in a datagram of their own", func(t *testing.T) { withholdBefore(t, resendAfter/3) })
}

// withholdBefore sends another shard's reading some time after those that must wait.
func withholdBefore(t *testing.T, gap time.Duration) {
	t.Parallel()
	const downShard, erased = 1, 2
	s, mock := start(t)
	var back atomic.Bool
	defer s.rereadIn(func(ctx context.Context, span *api.Span, handle func(*api.ReadingBatch) error) error {
		if span.Shard == downShard && !back.Load() {
			<-ctx.Done()
			return ctx.Err()
		}
		return handle(&api.ReadingBatch{Readings: []*api.Reading{{Offset: erased, Erased: span.Shard == downShard}}})
	})()
	hear := func(shard, offset uint32) *forward.Item {
		p := item(time.Now().Add(-time.Hour), reception(1, offset, 1, 0))
		p.Shard, p.Reading.Offset, p.Reading.PhyPayload[1] = shard, uint64(offset), byte(offset)
		p.Reading.DevEui = uint64(shard)
		send(t, s, p)
		return p
	}
	mock.SetDeaf(true)
	waiting := []*forward.Item{hear(downShard, 1), hear(downShard, erased), hear(downShard, 3)}
	time.Sleep(gap)
	other := hear(0, 0)
	time.Sleep(forward.TrustedFor + time.Second)
	mock.SetDeaf(false)
	awaitFate(t, forward.Delivered, other)
	waiting = append(waiting, hear(downShard, 4))
	back.Store(true)
	awaitFate(t, forward.Delivered, waiting...)
	awaitFate(t, forward.Delivered, hear(downShard, 5))
	var got []uint32
	for _, u := range mock.Record().Uplinks {
		if !u.Resent {
			got = append(got, u.Tmst)
		}
	}
	if !slices.Equal(got, []uint32{0, 1, 3, 4, 5}) {
		t.Errorf("the server got the readings %v", got)
	}
}

// The shard answers for the first reading, which then ages again while the second still waits for an answer.
func TestAReadingThatWasReleasedCanBeWithheldAgain(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	s, mock := start(t)
	var askedForFirst atomic.Int32
	defer s.rereadIn(func(_ context.Context, span *api.Span, _ func(*api.ReadingBatch) error) error {
		if span.From == 1 && askedForFirst.Add(1) == 2 || askedForFirst.Load() > 3 {
			return nil
		}
		return status.Error(codes.Unavailable, "down")
	})()
	var items []*forward.Item
	for offset := range uint32(2) {
		p := item(time.Now().Add(-time.Hour), reception(1, offset, 1, 0))
		p.Reading.Offset, items = uint64(offset+1), append(items, p)
	}
	mock.SetDeaf(true)
	send(t, s, items...)
	await.Until(t, "a second failure", func() bool { return askedForFirst.Load() >= 3 })
	time.Sleep(time.Second)
	askedForFirst.Add(1)
	mock.SetDeaf(false)
	awaitFate(t, forward.Delivered, items...)
}
