package steering

import (
	"context"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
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
	if top.Level >= topology.Level {
		n.Pool.SetLongest(topology.LongestFormat(top))
		n.Intake.SetLengths(topology.ReadingBytes(top))
	}
}

// RaiseLevel ends an upgrade, once the last node runs this release.
func (n Node) RaiseLevel(ctx context.Context) {
	loop.Every(ctx, n.Process, 200*time.Millisecond, func() {
		if n.Layout.Raised() || n.Router.Leader(n.Shards).Node != n.ID {
			return
		}
		alive := n.Router.Alive()
		alive[n.ID] = &control.Beacon{Level: topology.Level}
		if topology.CanRaise(n.Layout.Get(), func(node uint32) uint32 { return alive[node].GetLevel() }) {
			_, err := n.Router.Execute(ctx, n.Shards, &control.Command{Op: &control.Command_Raise{Raise: topology.Level}})
			n.Logger.Info("every node is upgraded, so the cluster takes up the new formats", "formats", topology.Level, "error", err)
		}
	})
}
