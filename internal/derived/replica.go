// Package derived has what a node works out from the entries that its replicas apply. None of it is stored or
// replicated, so it needs no level, and replicas may differ. Losing it may cost a repair or a figure, but can
// never lose, repeat or falsify a reading. A shard does not import it, and only tells it effects.
//
//	arrivals   the frames that were lately delivered, by which a damaged copy finds its sender
//	bookmarks  meters' places in their backlogs
//	garble     the meters whose payloads look random
//	trend      what has happened lately
//	pack       the compressed form of the feeds, which each node makes for itself
//
// This package feeds the first four, and gives the node's models and its index of senders their lessons.
package derived

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/derived/bookmarks"
	"fernmoor.example/reweave/internal/derived/garble"
	"fernmoor.example/reweave/internal/derived/trend"
	"fernmoor.example/reweave/internal/shard/effects"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/view"
)

// Shard is a *shard.State, as far as it can be observed.
type Shard interface {
	View() view.View
	Observer() effects.Observer
	SetObserver(effects.Observer)
}

// Replica is the derived state of one replica. It lives as long as that replica's State, and belongs to its goroutine.
type Replica struct {
	// Arrivals is where delivered frames are noted, and Setbacks where losses and unverified frames are. Both may be nil.
	Arrivals *arrivals.Table
	*trend.Setbacks

	shard   view.View
	arrived arrivals.Batch
	garbled garble.Watch
	teacher
}

// Of returns a shard's derived state, which begins with the first call.
func Of(s Shard) *Replica {
	r, observed := s.Observer().(*Replica)
	if !observed {
		r = &Replica{shard: s.View()}
		r.teacher.shard = &r.shard
		s.SetObserver(r)
	}
	return r
}

// PayloadLooks says how the payloads that this replica has lately applied look.
func (r *Replica) PayloadLooks() []*api.PayloadLooks { return r.garbled.Looks() }

// Delivered implements effects.Observer.
func (r *Replica) Delivered(sent *frame.Layout, data []byte) { r.arrived.Add(sent, data) }

// Decrypted implements effects.Observer.
func (r *Replica) Decrypted(m record.Session, port uint8, payload []byte) {
	r.garbled.Observe(r.shard.Clock(), &garble.Reading{Type: r.shard.Sessions.TypeOf(m), EUI: m.EUI(), Session: m.ID(), Port: port, Payload: payload})
}

// Forgotten implements effects.Observer.
func (r *Replica) Forgotten(session uint64) {
	r.garbled.Forget(session)
	r.bookmarks.Forget(session)
}

// Judged implements effects.Observer.
func (r *Replica) Judged(before uint64, data []byte, reason api.Reason) {
	if trend.AwaitsRegistry(reason) {
		r.Unverified(before, data, reason)
	}
}

// Redeemed implements effects.Observer.
func (r *Replica) Redeemed(data []byte) { r.Verified(data) }

// Applied implements effects.Observer.
func (r *Replica) Applied() {
	r.Arrivals.Take(&r.arrived)
	r.flush()
}

// Sealed implements effects.Observer. Nothing would ever drop what it drops.
func (r *Replica) Sealed() { r.garbled, r.bookmarks = garble.Watch{}, bookmarks.Shelf{} }

// Idle implements effects.Observer.
func (r *Replica) Idle() {
	r.bookmarks.Expire(r.shard.Clock())
	r.flush()
}
