package topology

import (
	"cmp"
	"fmt"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/quorum"
)

// SizeOf returns how many voters a group should have. Its placement may list fewer nodes after an accepted loss.
func SizeOf(group *api.Placement) int { return cmp.Or(int(group.GetSize()), Replicas) }

// SizeFor returns the default size for a new cluster. From five nodes on, two are a minority, which must stop no shard.
func SizeFor(nodes int) int {
	if nodes >= quorum.MaxSize {
		return quorum.MaxSize
	}
	return Replicas
}

// NodesNeeded returns how many nodes it takes to place every group. All have one size.
func NodesNeeded(t *api.Topology) int { return SizeOf(t.GetMetadata()) }

// CheckSize says why so many nodes cannot have groups of a size, if they cannot.
func CheckSize(size, nodes int) error {
	switch {
	case size != quorum.MinSize && size != quorum.MaxSize:
		return fmt.Errorf("a cluster keeps %d or %d replicas, not %d", quorum.MinSize, quorum.MaxSize, size)
	case nodes < size:
		return fmt.Errorf("a cluster needs at least %d nodes, not %d, to keep %[1]d replicas", size, nodes)
	}
	return nil
}

func resize(t *api.Topology, size int) error {
	if size == NodesNeeded(t) {
		return nil
	}
	if err := CheckSize(size, len(activeNodes(t))); err != nil {
		return fmt.Errorf("%w (nodes that are dead or drained do not count)", err)
	}
	setSize(t, size)
	return nil
}

// setSize leaves the usual size unsaid, as the levels before the fifth must.
func setSize(t *api.Topology, size int) {
	if size == Replicas {
		size = 0
	}
	for _, group := range Groups(t) {
		if !Unused(group) {
			group.Size = uint32(size)
		}
	}
}
