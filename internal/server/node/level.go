package node

import (
	"context"
	"time"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/loop"
)

// raised reports whether the whole cluster knows this release's formats.
func (n *Node) raised() bool { return n.layout.get().Level >= topology.Level }

// raiseLevel ends an upgrade, once the last node runs this release.
func (n *Node) raiseLevel(ctx context.Context) {
	loop.Every(ctx, n.Process, 200*time.Millisecond, func() {
		if n.raised() || n.router.Leader(n.shards).Node != n.ID {
			return
		}
		alive := n.router.Alive()
		alive[n.ID] = &control.Beacon{Level: topology.Level}
		if topology.CanRaise(n.layout.get(), func(node uint32) uint32 { return alive[node].GetLevel() }) {
			_, err := n.router.Execute(ctx, n.shards, &control.Command{Op: &control.Command_Raise{Raise: topology.Level}})
			n.Logger.Info("every node is upgraded, so the cluster takes up the new formats", "formats", topology.Level, "error", err)
		}
	})
}
