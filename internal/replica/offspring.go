package replica

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// A machine may begin other groups while it applies an entry. A child runs at once, from memory,
// since its first checkpoint may take seconds. These keep its first state from being lost:
//
//  1. Until a child has a checkpoint, its parent here keeps the checkpoint and the log that lead to the
//     entry: it makes no other, takes no snapshot, skips nothing, and is not erased.
//  2. A stored child with no checkpoint rests until the groups have replayed what they knew to be committed.
//     That includes the entry, whose commit is written before the child's first record.
//  3. Until a majority has each child, a member that has stored the entry must not be taken past it, since
//     it may be the second that could build them. So a Withholder orders no skip, and keeps its log
//     from before the entry: only a member that lacks the entry then needs a snapshot. See keepsSnapshot for the rest.

// Withholder is a Machine that has children. It is safe for concurrent use.
type Withholder interface {
	// Withholds reports whether a child may have yet to elect its first leader.
	Withholds() bool
}

// lineal is a group's part in that.
type lineal struct {
	children atomic.Pointer[[]*Group] // that it has begun in this process
	bornAt   atomic.Uint64            // the index of the entry, if this process has applied it
	unsaved  atomic.Bool              // it was begun so, and has no checkpoint yet
	// recovered says that it has applied replayTo, which was committed when it started.
	recovered atomic.Bool
	replayTo  uint64
	empty     atomic.Bool
}

// Beget starts this node's replica of a group that the entry being applied begins, and must be called from Apply.
// It does nothing, and returns false, if the replica has begun already, or must be filled by the others.
// Otherwise machineFor returns the machine with its first state, having replaced any side files. With era 0, it is in its parent's lineage.
func (g *Group) Beget(id GroupID, era, salt uint64, machineFor func(*Group) Machine) bool {
	h := g.host
	if g.bornAt.Store(g.core.Point().Applied.Index); !g.core.MayBeget() {
		return false
	}
	birth := g.core.Beget(era, salt)
	h.mu.Lock()
	stored := *cmp.Or(h.resting[id], new(consensus.Stored))
	suits := h.running()[id] == nil && !h.checkpointed[id] && stored.Suits(birth)
	h.mu.Unlock()
	if !suits {
		return false
	}
	if stored.Term == 0 {
		h.pledgeBirth(id, birth.Pledge)
	}
	child := newGroup(h, id)
	child.machine = machineFor(child)
	loop.Try(child.busy) // for saveBirth
	child.unsaved.Store(true)
	child.grewAt = g.grewAt
	g.children.Store(new(append(slices.Clone(g.offspring()), child)))
	h.mu.Lock()
	defer h.mu.Unlock()
	h.launch(child, func() { child.runFrom(birth, stored) })
	return true
}

// runFrom is run for a machine that has been born, and so has nothing to load.
func (g *Group) runFrom(birth consensus.Birth, stored consensus.Stored) {
	defer close(g.done)
	first := g.machine.Capture()
	g.begin(stored, birth.Point)
	g.core.Born(birth)
	g.checkpointed = consensus.EntryID{}
	g.tasks.Go(func() { g.saveBirth(birth.Point, first) })
	g.mail.open()
	g.awaitEnd()
}

// MissBirth says that this replica will never apply the entry that begins a group, though
// its machine is from before that. passed says that a snapshot is taking it past the entry. It must be called on the group's goroutine.
func (g *Group) MissBirth(id GroupID, passed bool) {
	h := g.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if g.core != nil && g.core.MayBeget() && h.running()[id] == nil && h.resting[id] == nil {
		if passed {
			h.pledgeBirth(id, g.core.MissedPledge())
		}
		h.resting[id] = new(consensus.MissedBirth())
		h.bury(id, h.resting[id])
	}
}

// Announce lets the followers apply the present entry beside the leader, rather than after it. It is for Apply.
func (g *Group) Announce() {
	g.core.Announce()
	g.host.cfg.Transport.Flush()
}

func (g *Group) offspring() []*Group {
	if children := g.children.Load(); children != nil {
		return *children
	}
	return nil
}

// Fosters reports whether a child may still depend on this replica's checkpoint and log. It must not be dropped then.
func (g *Group) Fosters() bool {
	return !g.recovered.Load() && g.host.orphans.Load() || slices.ContainsFunc(g.offspring(), func(child *Group) bool { return child.unsaved.Load() })
}

func (g *Group) withholds() bool {
	w, ok := g.machine.(Withholder)
	return ok && w.Withholds()
}

// keepsSnapshot is for a member of a Withholder's group that may have the entry, and yet needs a snapshot: it has a gap,
// or this replica's log no longer reaches back so far. That waits while another member is away. Once all are here, the
// children can elect only if those that are behind are let past. One with a gap goes last, since it can pass the entry on. It needs busy.
func (g *Group) keepsSnapshot(from NodeID) bool {
	if !g.withholds() {
		return false
	}
	placed, lost, born := g.placement.Load(), g.host.cfg.Lost, g.bornAt.Load()
	anyMember := func(is func(NodeID) bool) bool { return placed == nil || slices.ContainsFunc(placed.Nodes, is) }
	var gapped, lacked bool
	if g.call(func() {
		gapped, lacked = g.core.Gapped(from), anyMember(func(id NodeID) bool { return g.core.Lacks(id, born) })
	}) != nil {
		return true
	}
	away := anyMember(func(id NodeID) bool { return id != g.host.cfg.ID && lost != nil && lost(id) })
	return gapped && (away || lacked) || away && g.checkpointed.Index >= born
}

// saveBirth makes a child's first checkpoint, and releases busy. It saves the first state if it can, since only a leader can allow a later one.
func (g *Group) saveBirth(p consensus.Point, first Image) {
	for g.Fosters() && loop.Sleep(g.ctx, g.process, refusalPause) {
		continue
	}
	err := g.save(p, first)
	g.busy.Release()
	for warned := false; err != nil; {
		if !warned && g.ctx.Err() == nil && !errors.Is(err, errPutOff) && !errors.Is(err, consensus.ErrDeferring) {
			warned = true
			g.logger.Warn("cannot make a new group's first checkpoint; the log grows until it can", "error", err)
		}
		if !loop.Sleep(g.ctx, g.process, refusalPause) || !g.unsaved.Load() || !g.process.Wait(g.ctx, g.busy, loop.Forever) {
			return
		}
		err = g.checkpoint(func() bool { return false })
		g.busy.Release()
	}
	g.logger.Info("a new group has its first checkpoint")
}

// noteRecovery ends each of the group's turns.
func (g *Group) noteRecovery() {
	g.empty.Store(g.core.Logless())
	if !g.recovered.Load() && (g.core.Point().Applied.Index >= g.replayTo || g.core.Superseded()) {
		g.recovered.Store(true)
	}
}

// Empty reports whether the replica has loaded, and has no entry.
func (g *Group) Empty() bool { return g.empty.Load() }

// Orphans lists the stored groups that must not be started yet, since their parents may be about to begin them again.
// That can be known only once all other stored groups have been started.
func (h *Host) Orphans() (ids []GroupID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.orphans.Load() {
		return nil
	}
	recovering := slices.ContainsFunc(h.inOrder(), func(g *Group) bool { return !g.recovered.Load() })
	for _, id := range slices.Sorted(maps.Keys(h.resting)) {
		if s := h.resting[id]; h.isOrphan(id) {
			ids = append(ids, id)
		} else if !s.Dropped {
			recovering = true
		}
	}
	if !recovering || ids == nil {
		h.orphans.Store(false)
		return nil
	}
	return ids
}

// isOrphan needs mu.
func (h *Host) isOrphan(id GroupID) bool { return !h.checkpointed[id] && h.resting[id].LacksBirth() }
