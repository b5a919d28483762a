// Package forward carries readings from a cluster's public feed to the
// operator's other systems. Its subpackages speak to those systems.
package forward

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
)

// Target is a system that cannot store a cursor with a reading, so that a
// failure at the wrong moment leaves it unknown whether the reading arrived.
type Target interface {
	Connect(ctx context.Context) (Conn, error)
}

// Conn is one connection to a Target. It is not used again after an error.
type Conn interface {
	// Send sets the fate of each item that it tries. After nil, each is either
	// delivered or in the connection's care, and its fate may change until Close.
	Send(ctx context.Context, items []*Item) error
	// Alive ends, with the cause, when the connection is known to have failed.
	Alive() context.Context
	Close()
}

// BusyError is a target's refusal for now. The Conn may be used again after so long.
type BusyError struct {
	Refusal error
	For     time.Duration
}

func (e *BusyError) Error() string { return e.Refusal.Error() }

// Batcher is a Conn whose Send waits for one round of requests, and which so takes only some items at a time.
type Batcher interface {
	// Portion takes at least one item. Each family's items keep their order, with those that are due before the rest.
	Portion(items []*Item) (due, rest []*Item)
}

// Item is a reading on its way to a Target.
type Item struct {
	Reading *api.Reading
	Shard   uint32
	Family  uint32 // the first shard from which Shard descends, or 0 in a replay
	Replay  bool   // it was in doubt, and the target may have it already
	fate    atomic.Int32
	left    atomic.Bool // it has been Sent or SetAside, whereas one that the target does not need is Delivered at once
	handed  atomic.Bool // see NoteHandedOver
	shunned atomic.Bool // see NoteShunned
	counted atomic.Bool // see countIn
	readAt  time.Time   // or earlier
	from    *Subscriber
}

// ReadAt returns when the item left the cluster, or an earlier time. One that no Subscriber has dated is new.
func (p *Item) ReadAt(now time.Time) time.Time { return cmp.Or(p.readAt, now) }

// Fate returns what is known of the item.
func (p *Item) Fate() Fate { return Fate(p.fate.Load()) }

// SetFate may be called on any goroutine.
func (p *Item) SetFate(f Fate) {
	if f == Sent || f == SetAside {
		p.left.Store(true)
	}
	p.fate.Store(int32(f))
}

// NoteHandedOver comes before an item is made Unsure because the target's answer does not show that it was used. To send it again would show no more.
func (p *Item) NoteHandedOver() {
	if p.handed.Store(true); p.from != nil {
		p.countIn(&p.from.Counts.forwarded)
	}
}

// NoteShunned is for an item that the target passes over, perhaps for days. It counts as tried.
func (p *Item) NoteShunned() { p.shunned.Store(true) }

// countIn counts an item that the target has taken, once, whether its round or the settler is the first to see that.
func (p *Item) countIn(forwarded *atomic.Uint64) {
	if !p.counted.Swap(true) {
		forwarded.Add(1)
	}
}

// Fate is what is known of an item.
type Fate int32

// Only an Unsent item is given to a Target again.
const (
	Unsent Fate = iota
	Sent        // and an answer is expected
	Delivered
	Unsure   // for good
	SetAside // the target takes others but not this one, and it is still being tried
)

func (f Fate) underWay() bool { return f == Unsent || f == Sent }

func itemsOf(b *api.ReadingBatch, replay bool) []*Item {
	items := make([]*Item, len(b.Readings))
	for i, r := range b.Readings {
		items[i] = &Item{Reading: r, Shard: b.Shard, Replay: replay}
	}
	return items
}

// Gather returns first and the batches that wait behind it, up to about limit
// readings. Groups thus grow with the load, and add no delay when it is light.
// A group ends with a shard's last batch, since a target may take a group's shards side by side, and a child must follow its parent.
func Gather(first *api.ReadingBatch, more <-chan *api.ReadingBatch, limit int) []*api.ReadingBatch {
	group := []*api.ReadingBatch{first}
	for n := len(first.Readings); n < limit && len(more) > 0 && len(group[len(group)-1].Children) == 0; {
		b := <-more
		group, n = append(group, b), n+len(b.Readings)
	}
	return group
}
