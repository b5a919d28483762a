package hosted

import (
	"context"
	"time"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/registry"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/loop"
)

// passTroubles has each leader tell the successors of its replaced sessions what a backlog has changed. What fails is done next time.
func passTroubles(ctx context.Context, set *Set) {
	const patience = 2 * time.Second
	env := set.env
	loop.Every(ctx, env.Process, time.Second, func() {
		for _, s := range set.Shards() {
			if !s.summary.Load().troublesOutdated || !s.Replica.Status().Leading {
				continue
			}
			var outdated []*control.SessionRef
			read := make(chan struct{})
			if s.Visit(func(state *shard.State) { outdated = shard.OutdatedTroubles(state); close(read) }) && env.Process.Wait(ctx, read, patience) {
				err := registry.Registry{Shards: env.Router.Shards()}.PassTroubles(ctx, outdated)
				env.Logger.Debug("passed on the losses of replaced sessions", "shard", s.number, "sessions", len(outdated), "error", err)
			}
		}
	})
}
