package backup

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/provision"
)

// splitPatience outlasts the split of a large shard.
const splitPatience = 15 * time.Second

// SplitWait holds a backup back while splits are getting done, since each would overtake it. One that waits for
// a node may do so for days, which is when backups matter most. Its shard is copied whole, and a restored cluster splits it.
type SplitWait struct {
	underWay []uint32
	since    time.Time
}

// Lasts reports whether a backup should still wait.
func (w *SplitWait) Lasts(top *api.Topology, now time.Time) bool {
	if underWay := provision.Splitting(top); !slices.Equal(underWay, w.underWay) {
		*w = SplitWait{underWay, now}
	}
	return w.underWay != nil && now.Sub(w.since) < splitPatience
}
