package forward

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/store/numbering"
)

const (
	// lostAfter is how long a reading must fail to come.
	lostAfter    = 2 * time.Second
	probesAtOnce = 64
	// searchWithin is for a node to find where its damage ends.
	searchWithin = time.Minute
)

// UnreadablePart cuts a span short where the cluster has its readings again, so that a mistyped one drops no sound ones. No node calls a reading
// lost, since its last holder may only be away. So one counts as lost if it does not come, while the shard answers for what follows the span.
func (s Source) UnreadablePart(ctx context.Context, span *api.Span) (*api.Span, error) {
	var failure error
	answers := func() bool {
		asking, cancel := context.WithTimeout(ctx, lostAfter)
		defer cancel()
		if _, failure = s.FirstBatch(asking, span.Shard, client.Cursors{span.Shard: span.To}); failure != nil && asking.Err() != nil {
			failure = storeError{failure}
		}
		return failure == nil
	}
	fetch := func(offset uint64) error {
		trying, cancel := context.WithTimeout(ctx, lostAfter)
		defer cancel()
		return s.Client.Replay(trying, &api.Span{Shard: span.Shard, From: offset, To: offset + 1}, func(*api.ReadingBatch) error { return nil })
	}
	comes := func(offset uint64) bool { return failure != nil || fetch(offset) == nil || !answers() }
	if comes(span.From) {
		return &api.Span{Shard: span.Shard, From: span.From, To: span.From}, failure
	}
	// A search finds the end of some loss, which need not be the first.
	end := endOfLoss(span.From, span.To, comes)
	sound, known := s.firstReadable(ctx, &api.Span{Shard: span.Shard, From: span.From, To: end})
	if !known {
		sound = firstSound(span.From, end, fetch, answers)
	}
	if sound < end && failure == nil {
		end = startOfSound(span.From, sound, comes)
	}
	return &api.Span{Shard: span.Shard, From: span.From, To: end}, failure
}

// firstReadable asks twice, since a node that is starved may be taken for away, and may alone have some readings.
func (s Source) firstReadable(ctx context.Context, span *api.Span) (first uint64, known bool) {
	ctx, cancel := context.WithTimeout(ctx, searchWithin)
	defer cancel()
	if first, known = s.Client.FindReadable(ctx, span); !known {
		return 0, false
	}
	time.Sleep(lostAfter)
	return s.Client.FindReadable(ctx, &api.Span{Shard: span.Shard, From: span.From, To: first})
}

// endOfLoss returns to, or an offset before it that comes. The one before that does not.
func endOfLoss(from, to uint64, comes func(offset uint64) bool) uint64 {
	for to > from && comes(to-1) { // again, in case a slow answer has misled the search
		to = from + uint64(sort.Search(int(to-1-from), func(i int) bool { return comes(from + uint64(i)) }))
	}
	return to
}

// startOfSound goes back from a reading that comes to the first of its run. Probes that were made together may have failed only for being slow.
func startOfSound(from, sound uint64, comes func(offset uint64) bool) uint64 {
	for {
		earlier := max(from+probesAtOnce, sound) - probesAtOnce
		if sound = endOfLoss(earlier, sound, comes); sound > earlier || earlier == from {
			return sound
		}
	}
}

// firstSound is for nodes that cannot say where their damage ends. It tries every reading, since a block may have only one, and returns the first that comes, or to. It gives up once the shard no longer answers.
func firstSound(from, to uint64, fetch func(offset uint64) error, answers func() bool) uint64 {
	for next := from + 1; next < to; {
		first, outcomes := next, make([]error, min(probesAtOnce, to-next))
		var probes sync.WaitGroup
		for i := range outcomes {
			probes.Go(func() { outcomes[i] = fetch(first + uint64(i)) })
		}
		probes.Wait()
		if i := slices.Index(outcomes, nil); i >= 0 {
			return first + uint64(i)
		} else if !answers() {
			return from
		}
		next += uint64(len(outcomes))
		if api.Jumps(next, to) && status.Code(outcomes[len(outcomes)-1]) == codes.OutOfRange { // it has passed the end of an era
			next = max(next, numbering.BaseNear(to))
		}
	}
	return to
}
