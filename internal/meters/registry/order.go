package registry

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/internal/shard/commandpb"
)

// Order keeps a call that was held up, in a paused node or behind a partition,
// from undoing a later one. It runs beside a shard's leader, for one term.
//
// A call's ticket holds a reading of each node's clock, taken before the call
// began. A command is refused if a call with a later reading has changed one of
// its meters here, or may have: in an earlier term, or too long ago to be
// remembered. A caller that still waits takes a new ticket; one that has gone cannot.
//
// Only readings of one monotonic clock, in nanoseconds, are compared. The log keeps
// the order in which a leader admits commands, so replicas know nothing of this.
type Order struct {
	node       uint32
	floor      uint64 // no forgotten call has a later reading
	young, old generation
	names      nameOrder
	way        rightOfWay
}

type generation struct {
	changed map[uint64]uint64 // by meter, the reading of the last call
	// lists are the commands with many meters, which would cost a cache miss each in the map.
	lists   []changedList
	listed  int    // meters in them
	tangled bool   // lists have proved dearer than the map, and are no longer kept
	latest  uint64 // of all those readings
	began   uint64
	slowest time.Duration // the greatest age of a ticket that was admitted
}

type changedList struct {
	reading uint64
	meters  []uint64 // sorted
}

const (
	longList = 64 // meters
	// A command is compared with at most mostTangled lists. Many importers, whose EUIs are in no order, would bring thousands.
	mostTangled = 16
)

// A generation lasts twice as long as calls are taking. So memory follows the
// meters in flight, and an import's calls do not outlive it however many there are.
const (
	shortestGeneration = 2 * time.Second
	longestGeneration  = time.Minute
	alwaysRemembered   = 4096 // meters
)

// NewOrder starts the term of a leader on a node whose clock reads now.
func NewOrder(node uint32, now uint64) *Order {
	return &Order{node: node, floor: now, young: generation{changed: map[uint64]uint64{}, began: now}, names: newNameOrder(now)}
}

var overtaken = &commandpb.Result{Code: uint32(codes.Aborted),
	Error: "a later call may have changed these meters since this one's ticket was taken: repeat it with a new one"}

// Admit returns nil if an encoded command may go in the log, and else its result.
func (o *Order) Admit(now uint64, encoded []byte) *commandpb.Result {
	var command commandpb.Command
	defer command.Return()
	if err := command.Borrow(encoded); err != nil {
		return &commandpb.Result{Code: uint32(codes.InvalidArgument), Error: err.Error()}
	}
	if refusal := o.way.admit(now, &command); refusal != nil {
		return refusal
	}
	meters, reading := changedBy(&command), now
	if command.Ticket != nil { // not every command needs one
		reading = command.Ticket.Clocks[o.node]
	}
	// A call writes back the settings that it has read, so no other may change them in between.
	// A leader's search for removed meters writes none, and its ticket has no other node's reading.
	if command.GetTicket().GetClocks()[o.node] > 0 {
		meters = append(meters, euisOf(command.GetDescribe().GetRefs())...)
		if list := command.GetList(); list.GetWithRemovals() { // nor may a removal come between this and the put that it allows
			meters = append(meters, list.DevEuis...)
		}
	}
	if len(meters) == 0 {
		return o.names.admit(now, reading, &command)
	}
	slices.Sort(meters)
	// A reading past now is from another start of this node.
	if reading < o.floor || reading > now || o.young.overtakes(reading, meters) || o.old.overtakes(reading, meters) {
		return overtaken
	}
	o.young.add(reading, meters)
	o.young.slowest = max(o.young.slowest, time.Duration(now-reading))
	return nil
}

func (g *generation) add(reading uint64, sorted []uint64) {
	g.latest = max(g.latest, reading)
	if len(sorted) >= longList && !g.tangled {
		g.lists, g.listed = append(g.lists, changedList{reading, sorted}), g.listed+len(sorted)
		return
	}
	g.addToMap(changedList{reading, sorted})
}

func (g *generation) addToMap(l changedList) {
	for _, eui := range l.meters {
		g.changed[eui] = max(g.changed[eui], l.reading)
	}
}

func (g *generation) overtakes(reading uint64, sorted []uint64) bool {
	if g.latest <= reading {
		return false
	}
	compared := 0
	for _, l := range g.lists {
		if l.reading <= reading || l.meters[0] > sorted[len(sorted)-1] || l.meters[len(l.meters)-1] < sorted[0] {
			continue
		}
		if compared++; compared > mostTangled && len(sorted) >= longList {
			g.untangle()
			break
		} else if intersect(l.meters, sorted) {
			return true
		}
	}
	return len(g.changed) > 0 && slices.ContainsFunc(sorted, func(eui uint64) bool { return g.changed[eui] > reading })
}

func (g *generation) untangle() {
	for _, l := range g.lists {
		g.addToMap(l)
	}
	g.lists, g.listed, g.tangled = nil, 0, true
}

func (g *generation) remembered() int { return len(g.changed) + g.listed }

// intersect reports whether two sorted lists have a meter in common. It leaps over long runs of either.
func intersect(a, b []uint64) bool {
	const leap = 8
	for len(a) > 0 && len(b) > 0 && a[0] != b[0] {
		if a[0] > b[0] {
			a, b = b, a
		}
		skip := 1
		if len(a) > leap && a[leap] < b[0] {
			skip, _ = slices.BinarySearch(a, b[0])
		}
		a = a[skip:]
	}
	return len(a) > 0 && len(b) > 0
}

// Forget lets go of old changes. Call it a few times a second.
func (o *Order) Forget(now uint64) {
	lasts := min(max(2*o.young.slowest, shortestGeneration), longestGeneration)
	if time.Duration(now-o.young.began) > lasts && o.young.remembered()+o.old.remembered() > alwaysRemembered {
		o.floor, o.old, o.young = max(o.floor, o.old.latest), o.young, generation{changed: map[uint64]uint64{}, began: now}
	}
}

// changedBy returns the meters that a command may change.
func changedBy(c *commandpb.Command) []uint64 {
	euis := slices.Concat(c.GetStrike().GetDevEuis(), c.GetErase().GetDevEuis(), c.GetDestroyKeys().GetDevEuis())
	euis = slices.Grow(euis, len(c.GetPut().GetMeters())+len(c.GetEnrol().GetRefs()))
	for _, m := range c.GetPut().GetMeters() {
		euis = append(euis, m.DevEui)
	}
	for _, ref := range cmp.Or(c.GetEnrol(), c.GetUnlist(), c.GetForget(), c.GetRelist(), c.GetSupersede(), c.GetSupersedeSuspended(), c.GetSuspend(), c.GetWake(), c.GetEnd(), c.GetReprieve(), c.GetNoteOffers()).GetRefs() {
		euis = append(euis, ref.DevEui)
	}
	for _, change := range c.GetConfigure().GetChanges() {
		euis = append(euis, change.GetRef().GetDevEui())
	}
	ids := c.GetWriteIds()
	for _, e := range slices.Concat(ids.GetIds(), ids.GetDropBearers(), ids.GetAddBearers()) {
		euis = append(euis, e.GetDevEui())
	}
	if c.Ticket != nil { // its call is about to replace what it reads, which no earlier call may do in between
		euis = append(euis, c.GetReadIds().GetDevEuis()...)
	}
	return euis
}
