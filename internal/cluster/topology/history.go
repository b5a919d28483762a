package topology

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

// A restore or an accepted loss begins a history, with a random name. These keep two from ever mixing:
//
//  1. Nodes connect only within one history.
//  2. A node takes its data into a later history only if each step to that lists it as a survivor.
//  3. Every survivor has stored a history before any group restarts in it.
//  4. A history's eras are above those of all that led to it.
//
// The list of histories grows outside the metadata group's log, and leaves the version as it is. That
// group may have no leader then, or entries that it has yet to apply, and those must not be overruled.

// Kinship is what another list of histories means for a node's data.
type Kinship int

// The kinships.
const (
	// Same is the node's own history.
	Same Kinship = iota
	// Earlier led to the node's.
	Earlier
	// Survived is a later one, which the node may enter.
	Survived
	// GivenUp is a later one, which has gone on without the node's data.
	GivenUp
	// Unrelated has parted from the node's.
	Unrelated
)

// Relate compares some histories with those of a node's topology.
func Relate(own *api.Topology, node uint32, others []*api.History) Kinship {
	shared := min(len(own.Histories), len(others))
	switch {
	case shared > 0 && own.Histories[shared-1].GetName() != others[shared-1].GetName():
		return Unrelated
	case len(others) == len(own.Histories):
		return Same
	case len(others) == shared:
		return Earlier
	case SurvivedAll(node, others[shared:]):
		return Survived
	}
	return GivenUp
}

// SurvivedAll reports whether a node brought its data into each of some histories.
func SurvivedAll(node uint32, histories []*api.History) bool {
	return !slices.ContainsFunc(histories, func(h *api.History) bool { return !slices.Contains(h.GetSurvivors(), node) })
}

// Compare orders two topologies by their restores, then by descent, and by their versions only if neither history led to the other.
func Compare(a, b *api.Topology) int {
	if RestoreOf(a) != RestoreOf(b) {
		return cmp.Compare(RestoreOf(a), RestoreOf(b))
	}
	if a.History() != b.History() && (a.Descends(b.History()) || b.Descends(a.History())) {
		return cmp.Compare(len(a.GetHistories()), len(b.GetHistories()))
	}
	return cmp.Compare(a.GetVersion(), b.GetVersion())
}

// WithHistories returns the topology with another list of them, or t itself if it has that list.
func WithHistories(t *api.Topology, histories []*api.History) *api.Topology {
	if t.History() == (&api.Topology{Histories: histories}).History() {
		return t
	}
	next := proto.CloneOf(t)
	next.Histories = histories
	return next
}

// Branch returns the topology with one more history, in which the nodes that answer restart some groups.
func Branch(cluster *api.ClusterStatus, random uint64, groups []uint32) *api.Topology {
	t := cluster.Topology
	h := NextHistory(t, random)
	h.Groups = groups
	for _, n := range cluster.Nodes {
		if n.Error == "" {
			h.Survivors = append(h.Survivors, n.Id)
		}
	}
	slices.Sort(h.Survivors)
	return WithHistories(t, append(slices.Clip(t.Histories), h))
}

// NextHistory returns one that follows a topology's, and has no survivors.
func NextHistory(t *api.Topology, random uint64) *api.History {
	return &api.History{Name: max(random, 1), Era: newestEra(t) + 1, FromVersion: t.Version}
}

// OwnHistory returns the last of a topology's, or nil.
func OwnHistory(t *api.Topology) *api.History {
	if len(t.GetHistories()) == 0 {
		return nil
	}
	return t.Histories[len(t.Histories)-1]
}

func newestEra(t *api.Topology) uint64 { return max(t.NewestEra, OwnHistory(t).GetEra()) }

// LastLoss returns the newest history that began with the accepted loss of a group, or nil.
func LastLoss(t *api.Topology, group int) *api.History {
	for _, h := range slices.Backward(t.Histories) {
		if slices.Contains(h.Groups, uint32(group)) {
			return h
		}
	}
	return nil
}

// Witnessed reports whether a restore has read a consumer's store, and so has placed its cursors of some history.
func Witnessed(t *api.Topology, consumer string, history uint64) bool {
	return slices.ContainsFunc(t.Histories, func(h *api.History) bool {
		return slices.ContainsFunc(h.Witnesses, func(w *api.Witness) bool { return w.Consumer == consumer && slices.Contains(w.Histories, history) })
	})
}

// HasRivals reports whether an offset is among those where a restore has placed a witness's cursors of a history that it gave up.
func HasRivals(t *api.Topology, offset uint64) bool {
	foreign := func(w *api.Witness) bool {
		return slices.ContainsFunc(w.Histories, func(name uint64) bool { return !t.Descends(name) })
	}
	return slices.ContainsFunc(t.Histories, func(h *api.History) bool {
		return h.Name == t.HistoryAt(offset) && slices.ContainsFunc(h.Witnesses, foreign)
	})
}
