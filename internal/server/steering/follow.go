package steering

import (
	"context"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/loop"
)

// lengthsEvery is how often a node looks for new reading lengths in its topology.
const lengthsEvery = 20 * time.Millisecond

// FollowLengths calls UseLengths for each new topology.
func (n Node) FollowLengths(ctx context.Context) {
	var seen *api.Topology
	loop.Every(ctx, n.Process, lengthsEvery, func() {
		if top := n.Layout.Get(); top != seen {
			seen = top
			n.UseLengths(top)
		}
	})
}

// UseLengths tells the search, the intake and so the stations of the lengths in use.
func (n Node) UseLengths(top *api.Topology) {
	n.Pool.SetLongest(topology.LongestFormat(top))
	n.Intake.SetLengths(topology.ReadingBytes(top))
}
