package forward

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// A reading that is unsure or set aside, and cannot be listed within the round, holds up its shard's confirmations for
// at most blockedFor, or until half of what the cluster may send ahead is used.
const blockedFor = 5 * time.Second

// tracker follows one subscription's readings until they are confirmed.
type tracker struct {
	confirm   func(*api.ReadingBatch)
	delivered *atomic.Uint64
	shards    map[uint32]*account
	listings  sync.WaitGroup
}

// account is what one shard has in hand, oldest first.
type account struct {
	batches  []inHand
	readings int
	next     uint64   // the offset after its last batch
	listing  *listing // or nil
	// crowded is the round's first batch, if its spans in doubt have yet to be joined. The ends of rounds add to those too, and join none.
	crowded *api.ReadingBatch
}

type inHand struct {
	batch *api.ReadingBatch
	items []*Item
	done  int // so many at the front are delivered
	since time.Time
}

func newTracker(confirm func(*api.ReadingBatch), delivered *atomic.Uint64) *tracker {
	return &tracker{confirm: confirm, delivered: delivered, shards: map[uint32]*account{}}
}

func (l *tracker) add(b *api.ReadingBatch, now time.Time) []*Item {
	a := l.shards[b.Shard]
	if a == nil {
		a = new(account)
		l.shards[b.Shard] = a
	}
	if len(b.InDoubt) > api.SpansKeptApart && len(b.Readings) == 0 {
		a.crowded = b
	}
	items := itemsOf(b, false)
	a.next = b.NextOffset
	a.batches, a.readings = append(a.batches, inHand{b, items, 0, now}), a.readings+len(items)
	return items
}

// handledTo is the offset before which all is confirmed or listed.
func (a *account) handledTo() uint64 {
	if len(a.batches) == 0 {
		return a.next
	}
	return a.batches[0].batch.NextOffset - uint64(len(a.batches[0].items))
}

// confirmDelivered confirms each shard up to its first reading that may be missing.
func (l *tracker) confirmDelivered() {
	for _, a := range l.shards {
		for len(a.batches) > 0 && a.listing == nil {
			first := &a.batches[0]
			for first.done < len(first.items) && first.items[first.done].Fate() == Delivered {
				first.items[first.done].countIn(l.delivered)
				first.done++
			}
			if first.done < len(first.items) {
				break
			}
			l.confirm(first.batch)
			a.readings -= len(first.batch.Readings)
			a.batches[0], a.batches = inHand{}, a.batches[1:]
		}
	}
}

// backlogAfter returns how many readings follow a batch that has been added. With all in hand
// that the cluster may send ahead, no further batch would say that more have come.
func (l *tracker) backlogAfter(b *api.ReadingBatch) uint64 {
	if l.shards[b.Shard].readings >= api.SubscriptionAhead {
		return unknownBacklog
	}
	return b.EndOffset - min(b.EndOffset, b.NextOffset)
}

// isBlocked reports whether it is time to subscribe anew. It follows confirmDelivered.
func (l *tracker) isBlocked(now time.Time) bool {
	for _, a := range l.shards {
		if a.listing != nil && (a.listing.failed || now.Sub(a.listing.since) >= blockedFor) {
			return true
		} else if a.listing != nil || len(a.batches) == 0 {
			continue
		}
		first := a.batches[0]
		fate := first.items[first.done].Fate()
		if (fate == Unsure || fate == SetAside) && (a.readings >= api.SubscriptionAhead/2 || now.Sub(first.since) >= blockedFor) {
			return true
		}
	}
	return false
}

// underWay reports whether the target is still expected to answer for some reading.
func (l *tracker) underWay() bool {
	for _, a := range l.shards {
		for _, b := range a.batches {
			if slices.ContainsFunc(b.items, func(p *Item) bool { return p.Fate().underWay() }) {
				return true
			}
		}
	}
	return false
}

// recallUnanswered counts as unsent all that follows the last reading for which the target has answered, in each shard.
// Their fates must have stopped changing.
func (l *tracker) recallUnanswered() {
	for _, a := range l.shards {
		a.recallUnanswered()
	}
}

func (a *account) recallUnanswered() {
	for _, b := range slices.Backward(a.batches) {
		for _, p := range slices.Backward(b.items[b.done:]) {
			if fate := p.Fate(); fate == Unsure || fate == Delivered && p.left.Load() {
				return
			}
			p.SetFate(Unsent)
		}
	}
}

// dropUnsent forgets the unsent readings at the end of each shard, and returns where those begin, or would.
// No confirmation may cover them afterwards, so their batches are cut short.
func (l *tracker) dropUnsent() (from client.Cursors) {
	from = client.Cursors{}
	for shard, a := range l.shards {
		for len(a.batches) > 0 {
			last := &a.batches[len(a.batches)-1]
			kept := len(last.items)
			for kept > last.done && (last.items[kept-1].Fate() == Unsent || last.items[kept-1].Reading.Erased) {
				kept--
			}
			from[shard] = last.batch.NextOffset - uint64(len(last.items)-kept)
			a.readings -= len(last.items) - kept
			if kept > 0 {
				last.items, last.batch = last.items[:kept], &api.ReadingBatch{Shard: shard, Readings: last.batch.Readings[:kept], NextOffset: from[shard]}
				break
			}
			a.batches = a.batches[:len(a.batches)-1]
		}
	}
	l.confirmDelivered()
	return from
}

// unsent returns each shard's unsent items, in their order.
func (l *tracker) unsent() (items []*Item) {
	for _, a := range l.shards {
		for _, b := range a.batches {
			items = append(items, b.items[b.done:]...)
		}
	}
	return slices.DeleteFunc(items, func(p *Item) bool { return p.Fate() != Unsent })
}

// close returns the unconfirmed items, by shard.
func (l *tracker) close() (left map[uint32][]*Item) {
	l.confirmDelivered()
	left = map[uint32][]*Item{}
	for shard, a := range l.shards {
		for _, b := range a.batches {
			left[shard] = append(left[shard], l.retire(b)...)
		}
	}
	return left
}

// retire counts what has been delivered of a batch that will not be confirmed, and returns its items.
func (l *tracker) retire(b inHand) []*Item {
	for _, p := range b.items[b.done:] {
		if p.Fate() == Delivered {
			p.countIn(l.delivered)
		}
	}
	return b.items
}
