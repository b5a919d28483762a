package client

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

// Take takes the name from any earlier holder, as Run would, but reads nothing. It fails with ErrFenced if there is a later one.
// Call it before a Run or between two, ahead of a step that only the holder may take. It waits until some shard has
// answered, and leaves one that has no leader to Run.
func (s *Subscription) Take(ctx context.Context) error {
	const othersWithin = time.Second
	if s.holder == 0 {
		if err := s.Register(ctx); err != nil {
			return err
		}
	}
	top, err := s.client.Topology(ctx) // the earlier holder may be in a child that this client has not heard of
	if err != nil {
		return err
	}
	shards, err := s.options.Share.allShards(shardmap.Of(top))
	if err != nil {
		return err
	}
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	all, taking := errgroup.WithContext(waiting)
	for _, shard := range shards {
		all.Go(func() error {
			_, err := s.hold(taking, shard, s.holder)
			if err == nil {
				_, err = s.claim(taking, shard, &api.SubscribeRequest{Holder: s.holder, Take: []uint32{shard}})
			}
			if waiting.Err() != nil {
				return ctx.Err()
			}
			time.AfterFunc(othersWithin, stopWaiting)
			return err
		})
	}
	return asFenced(all.Wait())
}
