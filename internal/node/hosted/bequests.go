package hosted

import (
	"context"
	"errors"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/meters/registry"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// passTroubles has each leader tell meters' current sessions when its others were heard, and what a backlog has changed. What fails is done next time.
func passTroubles(ctx context.Context, set *Set) {
	const patience = 2 * time.Second
	env := set.env
	loop.Every(ctx, env.Process, time.Second, func() {
		for _, s := range set.Shards() {
			if now := s.summary.Load(); !now.troublesOutdated && !now.hearingsUnpassed || !s.Replica.Status().Leading {
				continue
			}
			var outdated, heard []*commandpb.SessionRef
			read := make(chan struct{})
			if s.Visit(func(state *shard.State) {
				outdated, heard = shard.OutdatedTroubles(state), shard.UnpassedHearings(state)
				close(read)
			}) && env.Process.Wait(ctx, read, patience) {
				g := registry.Registry{Shards: env.Router.Shards(), NowMs: env.Process.Wall().UnixMilli()}
				err := errors.Join(g.PassHearings(ctx, heard), g.PassTroubles(ctx, outdated))
				env.Logger.Debug("passed on the losses and readings of other sessions", "shard", s.number, "outdated", len(outdated), "heard", len(heard), "error", err)
			}
		}
	})
}
