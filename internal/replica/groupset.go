package replica

import (
	"cmp"
	"maps"
	"slices"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// groupSet is the running groups.
type groupSet struct {
	byID    map[GroupID]*Group
	inOrder []*Group
}

func (h *Host) setGroups(byID map[GroupID]*Group) {
	h.groups.Store(&groupSet{byID, slices.SortedFunc(maps.Values(byID), func(a, b *Group) int { return cmp.Compare(a.id, b.id) })})
}

func (h *Host) running() map[GroupID]*Group { return h.groups.Load().byID }
func (h *Host) inOrder() []*Group           { return h.groups.Load().inOrder }

// Stored lists the groups that have a replica on this node, running or not.
func (h *Host) Stored() []GroupID {
	h.mu.Lock()
	defer h.mu.Unlock()
	ids := slices.Collect(maps.Keys(h.running()))
	for id, s := range h.resting {
		if !s.Dropped {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// Start runs this node's replica of a group, or returns it if it runs already.
// It loads in the background. With no data it waits to be filled by a leader.
// machineFor is called first, so that the machine knows its group from the start.
func (h *Host) Start(id GroupID, machineFor func(*Group) Machine) *Group {
	h.mu.Lock()
	defer h.mu.Unlock()
	if g := h.running()[id]; g != nil {
		return g
	}
	stored := *h.rest(id)
	g := newGroup(h, id)
	g.machine = machineFor(g)
	h.launch(g, func() { g.run(stored) })
	return g
}

// launch needs mu.
func (h *Host) launch(g *Group, run func()) {
	delete(h.resting, g.id)
	groups := maps.Clone(h.running())
	groups[g.id] = g
	h.setGroups(groups)
	h.cfg.Process.Go(run)
}

// Drop stops a group's replica and deletes its data, leaving a tombstone. If it
// was started, its machine is Reset. Drop must not be called from a group's
// goroutine, nor at the same time as another Start or Drop of the same group.
func (h *Host) Drop(id GroupID) error {
	h.dropping.Add(1)
	defer h.dropping.Add(-1)
	g := h.running()[id]
	if g != nil {
		g.stop()
		loop.Await(h.cfg.Process, g.done)
	}
	if err := h.ctx.Err(); err != nil {
		return err
	}
	h.mu.Lock()
	s := h.rest(id)
	if g != nil {
		*s = g.final
		groups := maps.Clone(h.running())
		delete(groups, id)
		h.setGroups(groups)
	}
	h.bury(id, s)
	h.mu.Unlock()
	if err := h.log.Wait(h.ctx); err != nil {
		return err
	}
	if g != nil {
		return g.erase()
	}
	return h.removeCheckpoint(id)
}

// bury writes a tombstone. The caller holds mu.
func (h *Host) bury(id GroupID, s *consensus.Stored) {
	r := s.Tombstone()
	*s = consensus.Stored{}
	s.Replay(&r, h.write(id, &r, nil))
	h.log.Flush()
}
