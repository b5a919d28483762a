package forward

import (
	"context"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// A forwarder that is killed or stopped leaves in doubt the readings that it had not yet tried, among those that it had. A target that
// drops whatever it has had, or is past, loses nothing by a repeat. So each forwarder to such a target tells the cluster how far it has
// tried the readings in doubt, and the next sends the rest again. They stay in doubt, since the target may have had them twice.

const (
	tellTriedEvery = time.Second
	// A shard's new readings wait for its inherited ones for so long at most, since they would overtake them.
	inheritWithin = 500 * time.Millisecond
	// maxInherited is what a forwarder can have had in hand.
	maxInherited = 1 << 18
)

// succession is one Run's part in that.
type succession struct {
	tasks  sync.WaitGroup
	toldAt time.Time

	mu        sync.Mutex
	shards    map[uint32]*triedMark
	inherited int
}

type triedMark struct {
	told uint64
	busy bool // with inheriting or telling
}

// inherit sends what an earlier forwarder has left untried, in the shards whose first batches are in a group.
func (s *Subscriber) inherit(ctx context.Context, group []*api.ReadingBatch) {
	su, conn, deadline := &s.succession, s.conn, time.Now().Add(inheritWithin)
	var all []chan struct{}
	su.mu.Lock()
	for _, b := range group {
		if !s.DropsOvertaken || b.Tried == nil || su.shards[b.Shard] != nil {
			continue
		}
		mark, done := &triedMark{told: *b.Tried, busy: true}, make(chan struct{})
		su.shards[b.Shard], all = mark, append(all, done)
		su.tasks.Go(func() {
			defer close(done)
			if err := s.sendUntried(ctx, conn, b); err != nil && ctx.Err() == nil {
				s.Log.Warn("cannot send again what an earlier forwarder has left in doubt; --replay does that", "shard", b.Shard, "error", err)
			}
			su.mu.Lock()
			defer su.mu.Unlock()
			mark.busy = false
		})
	}
	su.mu.Unlock()
	for _, done := range all {
		select {
		case <-done:
		case <-time.After(time.Until(deadline)):
		}
	}
}

func (s *Subscriber) sendUntried(ctx context.Context, conn Conn, first *api.ReadingBatch) error {
	var untried []*api.Span
	for _, span := range first.InDoubt {
		if !span.Sparse && span.To > *first.Tried {
			untried = append(untried, &api.Span{Shard: span.Shard, From: max(span.From, *first.Tried), To: span.To, Gap: span.Gap})
		}
	}
	untried, err := s.Client.Separate(ctx, s.Name, untried)
	for _, span := range untried {
		if err != nil || !s.succession.hasRoomFor(span) {
			break
		}
		askedAt := time.Now()
		err = s.Client.Replay(ctx, span, func(b *api.ReadingBatch) error {
			items := itemsOf(b, true)
			for _, p := range items {
				p.readAt, p.from = askedAt, s
			}
			s.settler.add(items)
			return conn.Send(ctx, items)
		})
	}
	return err
}

func (su *succession) hasRoomFor(span *api.Span) bool {
	su.mu.Lock()
	defer su.mu.Unlock()
	su.inherited += int(min(span.To-span.From, maxInherited+1))
	return su.inherited <= maxInherited
}

// tellTried waits for no answer. It tells nothing while no reading has fallen into doubt since it last did.
func (s *Subscriber) tellTried(ctx context.Context, book *tracker, now time.Time) {
	su := &s.succession
	if now.Sub(su.toldAt) < tellTriedEvery || len(s.unlisted) > 0 {
		return
	}
	su.toldAt = now
	su.mu.Lock()
	defer su.mu.Unlock()
	var untried, listedTo client.Cursors
	for shard, mark := range su.shards {
		if untried == nil {
			untried, listedTo = s.settler.untried()
		}
		a := book.shards[shard]
		if a == nil || mark.busy || listedTo[shard] <= mark.told {
			continue
		}
		tried := a.handledTo()
		if first, found := untried[shard]; found {
			tried = min(tried, first)
		}
		if mark.busy = tried > mark.told; mark.busy {
			su.tasks.Go(func() {
				err := s.subscription.Tried(ctx, shard, tried)
				su.mu.Lock()
				defer su.mu.Unlock()
				if mark.busy = false; err == nil {
					mark.told = tried
				}
			})
		}
	}
}
