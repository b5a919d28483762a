package hosted

import (
	"slices"

	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard"
)

// A replica of a child comes to a node in one of two ways. If the node applies the parent's split, the child
// begins there with its half. Any other starts empty, like a new member of any group, and is filled by its leader.

// Children returns nil until the shard is sealed, and its feeds show all their records. It is safe for concurrent use.
func (s *Shard) Children() []uint32 {
	if children := s.children.Load(); children != nil {
		return *children
	}
	return nil
}

// unknownChildren returns the children of a split that this node's topology lacks, as it may after an accepted loss.
func (s *Shard) unknownChildren() []uint32 {
	children := s.Children()
	if slices.Equal(children, shardmap.Numbers(s.env.Router.Map().Children(s.number))) {
		return nil
	}
	return children
}

// Withholds implements replica.Withholder.
func (s *Shard) Withholds() bool {
	children := s.Children()
	return children != nil && !topology.IsSealed(s.env.Layout.Get(), s.number) && !s.env.Router.AllLed(children) && slices.ContainsFunc(children, s.neverLed)
}

// neverLed is false if this node's replica of a child shows that it has had a leader. Its first entry is its birth,
// and one of an older lineage than its parent's may be from a split that was overruled.
func (s *Shard) neverLed(child uint32) bool {
	h := s.env.group(int(child))
	if h == nil {
		return true
	}
	status := h.Replica.Status()
	return status.Commit <= 1 || status.Lineage < s.Replica.Status().Lineage
}

// beget starts the children, if the entry that was just applied has sealed the shard.
func (s *Shard) beget() {
	halves := s.state.TakeHalves()
	for i, half := range halves {
		if half.Begins() {
			s.env.begin(s, int(s.state.Children()[i]), half)
		}
	}
	if halves != nil {
		s.showChildren()
		s.summarize()
		s.env.Logger.Info("sealed a shard", "shard", s.number, "children", s.Children())
	}
}

func (set *Set) begin(parent *Shard, number int, half shard.Half) {
	if set.starting[number].Swap(true) {
		return
	}
	defer set.starting[number].Store(false)
	if set.Get(number) != nil {
		return
	}
	h := set.newGroup(number)
	if parent.Replica.Beget(replica.GroupID(number), half.Era, half.Salt, func(g *replica.Group) replica.Machine {
		h.Replica = g
		if err := parent.handDown(half, h.Shard); err != nil {
			set.env.Logger.Warn("a new shard lacks some of its parent's files, and will fetch what it needs from its other replicas", "shard", number, "error", err)
		}
		return h.service
	}) {
		if set.add(h); set.closing.Load() {
			h.close()
		}
	} else {
		h.Shard.closeFeeds()
	}
}

// showChildren must follow whatever may have sealed the shard, or replaced its state.
func (s *Shard) showChildren() {
	children := s.state.Children()
	if s.children.Store(&children); children != nil && s.Replica != nil {
		s.env.Router.NoteSealed(s.number)
	}
}

// missSplit says that a snapshot takes this replica past its split.
func (s *Shard) missSplit(children []uint32) { s.missBirths(children, true) }

func (s *Shard) missBirths(children []uint32, passed bool) {
	if s.Replica != nil && s.state.Children() == nil { // a Restorer has no replica
		for _, child := range children {
			s.Replica.MissBirth(replica.GroupID(child), passed)
		}
	}
}

// MayStart reports whether a group may start without a first state, as far as splits go. A child must wait
// while its parent here may yet give it one. Otherwise two of its three could be empty, and it would elect nobody.
// urgent says that the group has a leader, or asks for this node's vote.
func (set *Set) MayStart(number int, urgent bool) bool {
	shards := set.env.Router.Map()
	if !shards.Has(number) || number < shards.First() {
		return true
	}
	above, _ := shards.Parent(number)
	switch parent := set.Get(above); {
	case slices.Contains(set.env.Host.Orphans(), replica.GroupID(number)):
		return false
	case parent != nil && parent.Shard.Children() != nil:
		return true
	case parent != nil:
		return urgent && parent.Replica.Empty()
	}
	return urgent || shards.Sealed(above) && !slices.Contains(set.env.Layout.Get().Shards[above].Nodes, set.env.ID)
}

// abandonSplit is for a replica that is about to be dropped.
func (s *Shard) abandonSplit() {
	if children := s.env.Router.Map().Children(s.number); children != nil {
		s.Replica.Do(func() { s.missBirths(shardmap.Numbers(children), false) }) // it runs before the group stops
	}
}

// countLive notes how many shards share the node. A sealed one has only its history left.
func (set *Set) countLive() {
	live := 0
	for _, s := range set.Shards() {
		if s.Children() == nil {
			live++
		} else if !s.retired.Swap(true) {
			set.env.Predictor.Detach(s.lessons)
		}
	}
	set.env.shardsHere.Store(int32(live))
}

// Live lists the shards that are not sealed.
func (set *Set) Live() []*Shard {
	return slices.DeleteFunc(set.Shards(), func(s *Shard) bool { return s.Children() != nil })
}

// Fosters reports whether a child of some split has yet to get its first checkpoint here.
func (set *Set) Fosters() bool {
	return slices.ContainsFunc(set.Shards(), func(s *Shard) bool { return s.Replica.Fosters() })
}

// firstShards returns how many shards the cluster began with, which is also the metadata group's number.
func (e *env) firstShards() int { return topology.MetadataGroup(e.Layout.Get()) }
