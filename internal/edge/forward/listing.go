package forward

import (
	"context"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// A confirmation covers all before it, so a kill leaves in doubt all that has followed a reading which is unsure or set aside.
// After listAfter, the cluster is asked to list that reading's batch and the next ones, and those that have arrived are settled.
const listAfter = 250 * time.Millisecond

// listing is such a request. Its shard confirms nothing until it is known to have succeeded, since
// the readings that it may have listed must be settled. If it fails, the round's end sees to that.
type listing struct {
	batches int
	since   time.Time
	outcome chan error
	failed  bool
}

// overdue returns how many of the first batches are to be listed. It follows confirmDelivered.
func (a *account) overdue(now time.Time) (batches int) {
	if a.listing != nil || len(a.batches) == 0 || now.Sub(a.batches[0].since) < listAfter && a.readings < api.SubscriptionAhead/4 {
		return 0
	}
	for batches < len(a.batches) && !slices.ContainsFunc(a.batches[batches].items, func(p *Item) bool { return p.Fate().underWay() }) {
		batches++
	}
	return batches
}

// listOverdue waits for no answer, so that a shard which waits holds up no other.
func (l *tracker) listOverdue(list func(*api.ReadingBatch) error, now time.Time) {
	for _, a := range l.shards {
		last, n := a.crowded, 0 // which lists no reading
		if due := a.overdue(now); due > 0 {
			last, n = a.batches[due-1].batch, due
		}
		if last != nil && a.listing == nil {
			outcome := make(chan error, 1)
			a.listing, a.crowded = &listing{batches: n, since: now, outcome: outcome}, nil
			l.listings.Go(func() { outcome <- list(last) })
		}
	}
}

// takeListed returns the items that the cluster has listed since the last call, and forgets them.
func (l *tracker) takeListed() (items []*Item) {
	for _, a := range l.shards {
		if a.listing == nil || len(a.listing.outcome) == 0 {
			continue
		}
		if err := <-a.listing.outcome; err != nil {
			a.listing.failed = true
			continue
		}
		for _, b := range a.batches[:a.listing.batches] {
			items, a.readings = append(items, l.retire(b)...), a.readings-len(b.items)
		}
		a.batches, a.listing = slices.Delete(a.batches, 0, a.listing.batches), nil
	}
	return items
}

// keepListing is not for a target that takes repeats, which leaves no reading unsure: it is given that one again.
func (s *Subscriber) keepListing(ctx context.Context, book *tracker, now time.Time) {
	if s.Repeats {
		return
	}
	if listed := book.takeListed(); len(listed) > 0 {
		s.settler.add(listed)
		s.noteDoubts()
	}
	book.confirmDelivered()
	book.listOverdue(func(b *api.ReadingBatch) error { return s.subscription.Doubt(ctx, b) }, now)
}
