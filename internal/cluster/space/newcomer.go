package space

import (
	"math"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// Machine is what a node says of its memory. Each figure is 0 if it is unknown.
type Machine struct {
	MemoryBytes  uint64
	MostReplicas uint32
}

// OverfilledNewcomers is Overfilled for nodes that have no replicas by which to tell how many fit.
// It names none while the cluster needs them to fill its groups.
func OverfilledNewcomers(now, next *api.Topology, newcomers []uint32, machineOf func(node uint32) Machine) []uint32 {
	if len(topology.Active(now)) < topology.NodesNeeded(now) {
		return nil
	}
	return Overfilled(now, next, func(node uint32) uint32 {
		if !slices.Contains(newcomers, node) {
			return 0
		}
		return likelyRoom(now, machineOf(node).MemoryBytes, machineOf)
	})
}

// likelyRoom goes by the node that fits the fewest in so much memory. What a node holds already counts as fitting, or a full cluster could get no relief.
func likelyRoom(top *api.Topology, memory uint64, machineOf func(node uint32) Machine) (least uint32) {
	for node, held := range replicasByNode(top) {
		other := machineOf(node)
		room := max(float64(other.MostReplicas), float64(held))
		if memory > 0 && other.MemoryBytes > 0 {
			room = min(max(math.Round(room*float64(usable(memory))/float64(usable(other.MemoryBytes))), 1), math.MaxUint32)
		}
		if other.MostReplicas > 0 && (least == 0 || uint32(room) < least) {
			least = uint32(room)
		}
	}
	return least
}
