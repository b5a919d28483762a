package topology

import (
	"slices"

	"fernmoor.example/reweave/api"
)

// IsForeign reports whether a cursor was given by a cluster that a restore replaced, whatever history its holder takes it for.
// This cluster never gives such an offset itself, not even as the end of a sealed shard.
func IsForeign(t *api.Topology, shard uint32, offset uint64) bool {
	return slices.ContainsFunc(t.Histories, func(h *api.History) bool {
		return slices.ContainsFunc(h.Foreign, func(f *api.ForeignOffsets) bool { return f.Shard == shard && f.From <= offset && offset < f.To })
	})
}
