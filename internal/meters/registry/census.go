package registry

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// Census gives a home the listings that it may have lost at a fork.
type Census struct {
	home int
	fork uint64
	// By shard. A child has a number of its own, and so is read from its start.
	nextPage map[int]uint32
	done     map[int]bool
	epochs   map[int]uint32
}

// NewCensus takes the base of a fork that the home has applied.
func NewCensus(home int, fork uint64) *Census {
	return &Census{home, fork, map[int]uint32{}, map[int]bool{}, map[int]uint32{}}
}

// Take goes on where an earlier call failed.
func (c *Census) Take(ctx context.Context, shards fanout.Shards) error {
	if !shards.Map.Has(c.home) {
		return status.Errorf(codes.Unavailable, "shard %d is not in the topology yet", c.home)
	}
	regain := func(r *commandpb.Regain) error {
		struck, err := shards.Execute(ctx, c.home, &commandpb.Command{Op: &commandpb.Command_Regain{Regain: r}})
		if err != nil {
			return err
		}
		g := Registry{Shards: shards}
		rolls, err := g.listings(ctx, euisOf(struck.Refs))
		if err != nil {
			return err
		}
		return g.supersedeStrays(ctx, struck.Refs, rolls, rolls) // whose successors were put before the census came
	}
	part, of := shards.Map.Range(c.home)
	for _, number := range shards.Map.Live() {
		for !c.done[number] {
			asked := &commandpb.Census{Home: &api.HashRange{Part: uint32(part), Of: uint32(of)}, From: c.nextPage[number]}
			page, err := shards.Execute(ctx, number, &commandpb.Command{Op: &commandpb.Command_Census{Census: asked}})
			if err == nil && len(page.Refs) > 0 {
				err = regain(&commandpb.Regain{Refs: page.Refs})
			}
			if err != nil {
				return err
			}
			c.nextPage[number], c.done[number], c.epochs[number] = page.NextPage, page.NextPage == 0, page.Epoch
		}
	}
	// The home may have lost erasures too, and its node may have no other shard to learn of them from.
	if own, latest := c.epochs[c.home], slices.Max(append(slices.Collect(maps.Values(c.epochs)), 0)); own != 0 && own < latest {
		if _, err := shards.Execute(ctx, c.home, &commandpb.Command{Op: &commandpb.Command_BeginEpoch{BeginEpoch: latest}, MissedEpoch: true}); err != nil {
			return err
		}
	}
	return regain(&commandpb.Regain{CompleteFor: c.fork})
}

// unlessComplete returns an error if some home may have left out a session.
func unlessComplete(homes []*commandpb.Result) error {
	if home := slices.IndexFunc(homes, (*commandpb.Result).GetMayLackListings); home >= 0 {
		return status.Errorf(codes.Unavailable, "shard %d is still asking every shard for its meters' sessions, after a restore or an accepted loss: try again", home)
	}
	return nil
}
