package steering

import (
	"context"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// FollowFormats calls UseFormats for each new topology.
func (n Node) FollowFormats(ctx context.Context) {
	for n.Process.Wait(ctx, n.Layout.Adopted(), loop.Forever) {
		n.UseFormats(n.Layout.Get())
	}
}

// UseFormats tells the search, the intake and so the stations of the lengths in use, and the intake which shards are shut.
func (n Node) UseFormats(top *api.Topology) {
	n.Pool.SetLongest(topology.LongestFormat(top))
	n.Intake.SetLengths(topology.ReadingBytesEver(top))
	n.Intake.FollowRecovery(top)
}
