package main

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/provision"
)

type clusterSplitCmd struct {
	connection
	Shards []uint32 `arg:"" optional:"" name:"shard" help:"Shard numbers. The default is all. While splits are under way, it is those."`
	Wait   bool     `default:"true" negatable:"" help:"Wait until the splits, and the moves after them, are done. They go on either way."`
}

func (clusterSplitCmd) Help() string {
	return "Each shard pauses for a moment, and nothing is refused. A split cannot be undone, and stops every consumer that is of a release which does not follow splits."
}

func (c *clusterSplitCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		o := provision.Operator{Admin: admin, Progress: func(moves provision.Moves) { fmt.Println(moves) }}
		parents, err := o.Split(ctx, c.Shards)
		if err != nil {
			return err
		}
		fmt.Printf("Splitting %s, one at a time on each node.\n", english.Plural(len(parents), "shard", ""))
		if !c.Wait {
			return nil
		}
		done := 0
		if err := o.AwaitSplits(ctx, parents, func(parent uint32, children []uint32) {
			done++
			fmt.Printf("%d of %d: shard %d is now shards %d and %d\n", done, len(parents), parent, children[0], children[1])
		}); err != nil {
			return err
		}
		if err := o.Wait(ctx); err != nil {
			return err
		}
		t, err := admin.Topology(ctx)
		if err == nil {
			fmt.Printf("The cluster has %d shards.\n", len(topology.LiveShards(t)))
		}
		return err
	})
}
