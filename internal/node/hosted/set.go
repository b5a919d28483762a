// Package hosted runs a node's replicas. A Set has a Group for each, which gathers
// requests and serves them once a pulse. Its state machine is a Shard, which has a
// term while it leads, or else the metadata. Upkeep tends their disk.
package hosted

import (
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/feedserver"
	"fernmoor.example/reweave/internal/node/pulse"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/replica"
)

// Set is the replicas that a node has.
type Set struct {
	env        *env
	groups     [topology.MaxGroups]atomic.Pointer[Group] // nil where there is no replica here
	end        atomic.Int32                              // no later group has been started
	wanted     [topology.MaxGroups]atomic.Bool           // by group: it has asked for this node's vote, and does not run here
	starting   [topology.MaxGroups]atomic.Bool           // by group: it is being started or dropped
	allStarted bool                                      // of those that the log has. It is the placer's
	closing    atomic.Bool
	measuring  sync.Mutex // the disk
}

// Open reads the node's log. Of log it needs only what cfg does not say.
func Open(cfg Config, log replica.Config) (set *Set, err error) {
	set = &Set{env: newEnv(cfg)}
	set.env.begin, set.env.group = set.begin, set.Get
	log.ID, log.Dir, log.FS, log.Process, log.Logger = replica.NodeID(cfg.ID), LogDir(cfg.Dir), cfg.FS, cfg.Process, cfg.Logger
	log.Wanted, log.Bulky, log.SideBytes = set.want, set.Importing, func() int64 { return tableBytes(set) }
	log.Keys, log.Locked = cfg.Keys, set.env.spare.RemoveLeftover
	log.Grown = func() { _ = measureDisk(set) } // survey reports a failure
	set.env.Host, err = replica.Open(log)
	set.env.openedAt = cfg.Process.Now()
	return set, err
}

// Host returns the log that the replicas share.
func (set *Set) Host() *replica.Host { return set.env.Host }

// StartStored starts the groups that the log has. Some may have to wait for their parents, so the placer goes on with StartOrphans.
func (set *Set) StartStored() {
	removeLeftoverFeeds(set)
	set.StartOrphans()
}

// StartOrphans starts the stored groups that no longer wait.
func (set *Set) StartOrphans() {
	if set.allStarted {
		return
	}
	waiting := set.env.Host.Orphans()
	for _, group := range set.env.Host.Stored() {
		if group < topology.MaxGroups && !slices.Contains(waiting, group) {
			set.Start(int(group))
		}
	}
	set.allStarted = waiting == nil
}

// Start adds a replica, unless there is one. It returns nil while the group's parent is starting it, or it is being dropped.
func (set *Set) Start(number int) *Group {
	if set.starting[number].Swap(true) {
		return nil
	}
	defer set.starting[number].Store(false)
	if h := set.Get(number); h != nil {
		return h
	}
	h := set.newGroup(number)
	set.env.Host.Start(replica.GroupID(number), func(g *replica.Group) replica.Machine {
		h.Replica = g
		return h.service
	})
	set.add(h)
	return h
}

func (set *Set) newGroup(number int) *Group {
	h := &Group{env: set.env, number: number}
	if number == topology.MetadataGroup(set.env.Layout.Get()) {
		h.service = &metadataService{Group: h}
	} else {
		h.Shard = newShard(h)
		h.service = h.Shard
	}
	h.members.Store(&[]replica.NodeID{})
	return h
}

func (set *Set) add(h *Group) {
	if h.Shard != nil {
		set.env.Predictor.Attach(h.Shard.lessons)
	}
	set.groups[h.number].Store(h)
	for end := set.end.Load(); int(end) <= h.number && !set.end.CompareAndSwap(end, int32(h.number)+1); {
		end = set.end.Load()
	}
	set.countLive()
}

// Drop deletes one, unless a child of its split still depends on it, it is being copied, or a leader counts it a member.
// The group cannot be started again meanwhile.
func (set *Set) Drop(h *Group) {
	s := h.Replica.Status()
	member := s.Current && slices.Contains(slices.Concat(s.Voters, s.Learners), replica.NodeID(set.env.ID))
	if !member && !h.Replica.Fosters() && !h.Replica.Busy() {
		if err := set.drop(h); !errors.Is(err, errStarting) {
			set.env.Logger.Info("dropped a replica that has moved", "group", h.number, "error", err)
		}
	}
}

var errStarting = errors.New("the group is being started or dropped")

func (set *Set) drop(h *Group) error {
	if set.starting[h.number].Swap(true) {
		return errStarting
	}
	defer set.starting[h.number].Store(false)
	if set.Get(h.number) != h {
		return errStarting
	}
	if h.Shard != nil {
		h.Shard.abandonSplit()
	}
	set.groups[h.number].Store(nil)
	set.countLive()
	h.close()
	return set.env.Host.Drop(replica.GroupID(h.number))
}

// CloseFeeds ends what reads or writes them. The caller then closes the Host.
func (set *Set) CloseFeeds() {
	set.closing.Store(true)
	for h := range set.All() {
		h.close()
	}
}

// Get returns nil if a group has no replica here.
func (set *Set) Get(group int) *Group {
	if uint(group) >= topology.MaxGroups {
		return nil
	}
	return set.groups[group].Load()
}

// All yields every replica.
func (set *Set) All() iter.Seq[*Group] {
	return func(yield func(*Group) bool) {
		for group := range int(set.end.Load()) {
			if h := set.Get(group); h != nil && !yield(h) {
				return
			}
		}
	}
}

// Shards leaves out the metadata group.
func (set *Set) Shards() (shards []*Shard) {
	for h := range set.All() {
		if h.Shard != nil {
			shards = append(shards, h.Shard)
		}
	}
	return shards
}

// want has the placer start a group whose membership names this node. The topology
// may have moved it away, but only a leader can follow, and electing one may take this vote.
func (set *Set) want(group replica.GroupID) {
	if uint64(group) < uint64(len(set.wanted)) {
		set.wanted[group].Store(true)
	}
}

// TakeWanted reports whether a group has asked for this node's vote since the last call.
func (set *Set) TakeWanted(group int) bool { return set.wanted[group].Swap(false) }

// Accept reports false unless a replica here has taken the request. It is served at the next Pulse, or at once.
func (set *Set) Accept(r routing.Request, group int, atOnce bool) bool {
	h := set.groups[group].Load()
	if h == nil || !h.enqueue(r) {
		return false
	}
	if atOnce {
		h.pulse()
	}
	return true
}

// Current returns this node's replica of a shard, if it is fit to answer.
func (set *Set) Current(number uint32) (*Shard, error) {
	if h := set.Get(int(number)); h != nil && h.Shard != nil && h.Shard.mayAnswer() {
		return h.Shard, nil
	}
	return nil, status.Errorf(codes.Unavailable, "node %d has no current replica of shard %d", set.env.ID, number)
}

// Feeds is Current for consumers.
func (set *Set) Feeds(number uint32) (*feedserver.Replica, error) {
	s, err := set.Current(number)
	if err != nil {
		return nil, err
	}
	generation := s.generation.Load()
	if _, err := set.Current(number); err != nil { // again: it may have been emptied just before
		return nil, err
	}
	outpaced := func() bool { return s.Replica.Status().Outpaced }
	if outpaced() {
		return nil, status.Errorf(codes.Unavailable, "node %d is slow, and leaves the readers of shard %d to the others", set.env.ID, number)
	}
	return &feedserver.Replica{
		Readings: s.Readings.Numbered(), Verdicts: s.Verdicts.Numbered(), Incomplete: s.mender.readings.lacking, Visit: s.Visit,
		KeptFrom: s.keptFrom,
		Erased:   s.Erased, Children: s.Children, Format: set.env.Format,
		InTouch: s.mayAnswer, Carry: s.riders.add,
		Replaced: func() bool {
			return generation != s.generation.Load() || set.groups[number].Load() != s.Group || outpaced()
		},
	}, nil
}

// Pulse gives a turn to each group that wants one.
func (set *Set) Pulse(turn pulse.Turn) {
	for h := range set.All() {
		if turn == pulse.ForAll || h.clientWaits() {
			h.pulse()
		}
	}
}

// Rebuilt counts the frames that the leaders have taken from the search, or mended for another shard, since the last call.
func (set *Set) Rebuilt() int { return int(set.env.rebuilt.Swap(0)) }

// BehindAt returns when a leader last had entries or kept frames left for its next turn.
func (set *Set) BehindAt() time.Duration { return time.Duration(set.env.behindAt.Load()) }

// TicketClock is the clock that orders calls on meters.
func (set *Set) TicketClock() uint64 { return set.env.ticketClock() }
