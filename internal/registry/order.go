package registry

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/internal/control"
)

// Order keeps a call that was held up, in a paused node or behind a partition,
// from undoing a later one. It runs beside a shard's leader, for one term.
//
// A call's ticket holds a reading of each node's clock, taken before the call
// began. A command is refused if another call has changed one of its meters
// here since that reading. So is one whose ticket is older than all that the
// leader remembers, which covers earlier terms. A caller that still waits takes
// a new ticket; one that has gone cannot.
//
// Only readings of one monotonic clock are compared. The log keeps the order in
// which a leader admits commands, so replicas need to know nothing of this.
type Order struct {
	node    uint32
	since   uint64   // every change from this reading on is in changes
	changes []change // oldest first
	room    int      // in meters
}

type change struct {
	at, call uint64
	meters   []uint64 // sorted
}

func (c change) cost() int { return len(c.meters) + 8 }

// remembered meters, over all shards, take 32 MB. That is twice what an import
// into 24 nodes has in flight.
const remembered = 4 << 20

// NewOrder starts the term of a leader on a node whose clock reads now.
func NewOrder(node uint32, now uint64, shards int) *Order {
	return &Order{node: node, since: now, room: remembered / shards}
}

var overtaken = &control.Result{Code: uint32(codes.Aborted),
	Error: "another call has changed these meters, or their shard has a new leader, since this call's ticket was taken: repeat it with a new one"}

// Admit returns nil if an encoded command may go in the log, and else its result.
func (o *Order) Admit(now uint64, encoded []byte) *control.Result {
	var command control.Command
	if err := command.UnmarshalVT(encoded); err != nil {
		return &control.Result{Code: uint32(codes.InvalidArgument), Error: err.Error()}
	}
	this := change{at: now, call: command.Ticket.GetCall(), meters: changedBy(&command)}
	if len(this.meters) == 0 {
		return nil
	}
	// A node of the first release sends no ticket.
	if command.Ticket != nil && o.overtaken(this, command.Ticket.Clocks[o.node]) {
		return overtaken
	}
	o.changes = append(o.changes, this)
	for o.room -= this.cost(); o.room < 0; o.changes = o.changes[1:] {
		o.room, o.since = o.room+o.changes[0].cost(), o.changes[0].at+1
		o.changes[0] = change{}
	}
	return nil
}

func (o *Order) overtaken(this change, began uint64) bool {
	if began < o.since || began > this.at { // the second is from another start of this node
		return true
	}
	first, _ := slices.BinarySearchFunc(o.changes, began, func(c change, at uint64) int { return cmp.Compare(c.at, at) })
	return slices.ContainsFunc(o.changes[first:], func(other change) bool {
		return other.call != this.call && slices.ContainsFunc(this.meters, func(eui uint64) bool {
			_, found := slices.BinarySearch(other.meters, eui)
			return found
		})
	})
}

// changedBy returns the meters that a command may change, sorted.
func changedBy(c *control.Command) []uint64 {
	euis := c.GetStrike().GetDevEuis()
	for _, m := range c.GetPut().GetMeters() {
		euis = append(euis, m.DevEui)
	}
	for _, ref := range cmp.Or(c.GetEnrol(), c.GetSupersede(), c.GetEnd()).GetRefs() {
		euis = append(euis, ref.DevEui)
	}
	slices.Sort(euis)
	return euis
}
