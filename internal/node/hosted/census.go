package hosted

import (
	"cmp"
	"context"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/meters/registry"
)

// regainListings has each leader take the census that its shard is owed. Removals wait for it.
func regainListings(ctx context.Context, set *Set) {
	type debt struct {
		shard int
		fork  uint64
	}
	env := set.env
	var begun map[debt]*registry.Census
	loop.Every(ctx, env.Process, diskEvery, func() {
		earlier, all := begun, loop.NewGroup(env.Process)
		begun = map[debt]*registry.Census{}
		for _, s := range set.Shards() {
			if owed := (debt{s.number, s.summary.Load().censusOwed}); owed.fork != 0 && s.Replica.Status().Leading {
				census := cmp.Or(earlier[owed], registry.NewCensus(owed.shard, owed.fork))
				begun[owed] = census
				all.Try(func() error { return census.Take(ctx, env.Router.Shards()) })
			}
		}
		if err := all.Wait(); err != nil {
			env.Logger.Debug("a census of sessions waits", "error", err)
		}
	})
}
