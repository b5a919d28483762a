package steering

import (
	"context"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/loop"
)

// FollowLengths calls UseLengths for each new topology.
func (n Node) FollowLengths(ctx context.Context) {
	for n.Process.Wait(ctx, n.Layout.Adopted(), loop.Forever) {
		n.UseLengths(n.Layout.Get())
	}
}

// UseLengths tells the search, the intake and so the stations of the lengths in use.
func (n Node) UseLengths(top *api.Topology) {
	n.Pool.SetLongest(topology.LongestFormat(top))
	n.Intake.SetLengths(topology.ReadingBytes(top))
}
