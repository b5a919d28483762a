package forward

import (
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// A reading that is unsure or set aside holds up its shard's confirmations for
// at most blockedFor, or until half of what the cluster may send ahead is used.
const blockedFor = 5 * time.Second

// ledger follows one subscription's readings until they are confirmed.
type ledger struct {
	confirm   func(*api.ReadingBatch)
	delivered *atomic.Uint64
	shards    map[uint32]*account
}

// account is what one shard has in hand, oldest first.
type account struct {
	batches  []inHand
	readings int
}

type inHand struct {
	batch   *api.ReadingBatch
	parcels []*Parcel
	done    int // so many at the front are delivered
	since   time.Time
}

func newLedger(confirm func(*api.ReadingBatch), delivered *atomic.Uint64) *ledger {
	return &ledger{confirm, delivered, map[uint32]*account{}}
}

func (l *ledger) add(b *api.ReadingBatch, now time.Time) []*Parcel {
	a := l.shards[b.Shard]
	if a == nil {
		a = new(account)
		l.shards[b.Shard] = a
	}
	parcels := parcelsOf(b, false)
	a.batches, a.readings = append(a.batches, inHand{b, parcels, 0, now}), a.readings+len(parcels)
	return parcels
}

// confirmDelivered confirms each shard up to its first reading that may be missing.
func (l *ledger) confirmDelivered() {
	for _, a := range l.shards {
		for len(a.batches) > 0 {
			first := &a.batches[0]
			for first.done < len(first.parcels) && first.parcels[first.done].Fate() == Delivered {
				first.done++
				l.delivered.Add(1)
			}
			if first.done < len(first.parcels) {
				break
			}
			l.confirm(first.batch)
			a.readings -= len(first.batch.Readings)
			a.batches[0], a.batches = inHand{}, a.batches[1:]
		}
	}
}

// isBlocked reports whether it is time to subscribe anew. It follows confirmDelivered.
func (l *ledger) isBlocked(now time.Time) bool {
	for _, a := range l.shards {
		if len(a.batches) == 0 {
			continue
		}
		first := a.batches[0]
		fate := first.parcels[first.done].Fate()
		if (fate == Unsure || fate == SetAside) && (a.readings >= api.SubscriptionAhead/2 || now.Sub(first.since) >= blockedFor) {
			return true
		}
	}
	return false
}

// underWay reports whether the target is still expected to answer for some reading.
func (l *ledger) underWay() bool {
	for _, a := range l.shards {
		for _, b := range a.batches {
			if slices.ContainsFunc(b.parcels, func(p *Parcel) bool { return p.Fate().underWay() }) {
				return true
			}
		}
	}
	return false
}

// close returns, by shard, where the unsent readings at the end begin, and the
// unconfirmed parcels before them.
func (l *ledger) close() (left map[uint32][]*Parcel, unsentFrom client.Cursors) {
	l.confirmDelivered()
	left, unsentFrom = map[uint32][]*Parcel{}, client.Cursors{}
	for shard, a := range l.shards {
		var parcels []*Parcel
		for _, b := range a.batches {
			parcels = append(parcels, b.parcels...)
			for _, p := range b.parcels[b.done:] {
				if p.Fate() == Delivered {
					l.delivered.Add(1)
				}
			}
		}
		for last := len(parcels) - 1; last >= 0 && parcels[last].Fate() == Unsent; last-- {
			unsentFrom[shard], parcels = parcels[last].Reading.Offset, parcels[:last]
		}
		left[shard] = parcels
	}
	return left, unsentFrom
}
