package simulation

import (
	"flag"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

var splitShare = flag.Float64("splits", 0.3, "the share of random runs in which shards split")

// mostShards bounds the numbers that a run's shards get.
const mostShards = 64

// splitStep is a moment in a split, as the nodes' logs tell of it.
type splitStep int

const (
	asked       splitStep = iota // the children are pending
	ordered                      // the leader has found all three replicas ready, and is about to propose the entry
	begotten                     // a replica has applied the entry, and begun the children
	childSaved                   // a replica of a child has its first checkpoint
	splitIsDone                  // the topology says so
	splitSteps
)

const shardSplit = "log: a shard has been split"

func (c *cluster) noteSplitStep(logged string) {
	switch logged {
	case "splitting a shard":
		c.steps[ordered]++
	case "sealed a shard":
		c.steps[begotten]++
	case "a new group has its first checkpoint":
		c.steps[childSaved]++
	case "a shard has been split":
		c.steps[splitIsDone]++
	}
}

func (c *cluster) shardMap() *shardmap.Map { return shardmap.Of(c.topology()) }

func (c *cluster) splitting() bool {
	return slices.ContainsFunc(c.topology().Shards, func(p *api.Placement) bool { return p.State == api.ShardState_SHARD_STATE_SPLITTING })
}

// throughSplits reads each of the first shards in a task of its own, and then the children that read returns.
func (c *cluster) throughSplits(read func(shard uint32) (children []uint32)) {
	var begin func(uint32)
	begin = func(shard uint32) {
		c.clients.Go(func() {
			for _, child := range read(shard) {
				c.awaitShard(child)
				begin(child)
			}
		})
	}
	for shard := range uint32(c.shards) {
		begin(shard)
	}
}

// awaitShard is for a client that has heard of a shard from a node which has since died.
func (c *cluster) awaitShard(shard uint32) {
	for int(shard) >= len(c.topology().Shards) && c.ctx.Err() == nil {
		loop.Sleep(c.ctx, c.clients, 50*ms)
	}
}

// askForSplit makes one attempt, which the cluster may refuse.
func (c *cluster) askForSplit(shards ...int) {
	c.note("split shards %v", shards)
	change := &api.TopologyChange{Change: &api.TopologyChange_Split{Split: &api.Split{Shards: shardmap.Numbers(shards)}}}
	c.chores.Go(func() {
		ctx, cancel := c.clients.WithTimeout(c.ctx, 6*time.Second)
		defer cancel()
		switch _, err := api.NewAdminClient(c.anyChannel()).ChangeTopology(ctx, change); status.Code(err) {
		case codes.OK:
			c.steps[asked]++
		case codes.FailedPrecondition:
			c.splits += len(shards)
			fallthrough
		case codes.Unavailable, codes.DeadlineExceeded:
			c.note("the split is refused: %v", err)
		default:
			c.fail("split: %v", err)
		}
	})
}

// runTo lets time pass until a step has been taken so many more times, or for a limited time.
func (c *cluster) runTo(step splitStep, times int, limit time.Duration) bool {
	until := c.steps[step] + times
	return c.Run(limit, func() bool { return c.steps[step] >= until })
}

// maybeSplit may begin some splits, and return at one of their steps, so that the next fault falls just there.
func (c *cluster) maybeSplit() bool {
	if c.splits == 0 || c.chance(0.25) {
		return false
	}
	live := slices.Clone(c.shardMap().Live())
	c.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	live = live[:min(len(live), pick(c, 1, 1, c.splits))]
	c.splits -= len(live)
	c.askForSplit(live...)
	switch step := pick(c, asked, ordered, begotten, begotten, begotten, childSaved, splitIsDone); step {
	case begotten:
		c.runTo(step, 1+c.IntN(3), 2*time.Second)
	case childSaved:
		c.runTo(step, 1+c.IntN(6), 2*time.Second)
	default:
		c.runTo(step, 1, 2*time.Second)
	}
	c.wait(pick(c, 0, c.spell(400*ms)))
	return true
}
