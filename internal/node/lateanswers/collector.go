// Package lateanswers takes what stations say of late downlinks to the shards, whose accounts keep it.
package lateanswers

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// sendEvery is seldom enough to cost the logs nothing.
const sendEvery = 2 * time.Second

// Node is what a Collector needs.
type Node struct {
	Process loop.Process
	// Counts reports whether the cluster's level has such accounts.
	Shards  func() *shardmap.Map
	Execute func(ctx context.Context, shard int, command *commandpb.Command) (*commandpb.Result, error)
}

// Collector is safe for concurrent use. It drops what a shard cannot take at once, since no reading depends on it.
type Collector struct {
	node    Node
	mu      sync.Mutex
	waiting map[uint64][]uint32 // by station
}

// New returns one that sends nothing before Run.
func New(node Node) *Collector { return &Collector{node: node, waiting: map[uint64][]uint32{}} }

// Add takes no more from a station than a gateway can refuse, so that a faulty one cannot fill the logs.
func (c *Collector) Add(station uint64, addresses []uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	room := api.MaxLateAnswers - len(c.waiting[station])
	c.waiting[station] = append(c.waiting[station], addresses[:min(len(addresses), room)]...)
}

// Run returns when ctx ends.
func (c *Collector) Run(ctx context.Context) {
	loop.Every(ctx, c.node.Process, sendEvery, func() {
		byShard := c.take()
		for _, shard := range slices.Sorted(maps.Keys(byShard)) {
			_, _ = c.node.Execute(ctx, shard, &commandpb.Command{UnixMs: c.node.Process.Wall().UnixMilli(),
				Op: &commandpb.Command_CountLate{CountLate: &commandpb.LateAnswers{Answers: byShard[shard]}}})
		}
	})
}

func (c *Collector) take() map[int][]*commandpb.LateAnswer {
	c.mu.Lock()
	waiting := c.waiting
	c.waiting = map[uint64][]uint32{}
	c.mu.Unlock()
	if len(waiting) == 0 {
		return nil
	}
	byShard, shards := map[int][]*commandpb.LateAnswer{}, c.node.Shards()
	for _, station := range slices.Sorted(maps.Keys(waiting)) {
		for _, addr := range waiting[station] {
			shard := shards.OfAddr(frame.DevAddr(addr).NwkAddr())
			byShard[shard] = append(byShard[shard], &commandpb.LateAnswer{Station: station, DevAddr: addr})
		}
	}
	return byShard
}
