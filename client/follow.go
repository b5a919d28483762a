package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/cluster/topology"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// oneAtATime serialises a handler, and never calls it again after it has failed.
func oneAtATime[Batch any](handle func(*Batch) error) func(*Batch) error {
	var mu sync.Mutex
	var failed error
	return func(b *Batch) error {
		mu.Lock()
		defer mu.Unlock()
		if failed == nil {
			failed = handle(b)
		}
		return failed
	}
}

// stream is one shard's way through the nodes that hold it.
type stream[Batch any] struct {
	shard uint32
	// open asks for what comes after the last batch taken.
	open func(context.Context, *channel) (grpc.ServerStreamingClient[Batch], error)
	// take is given each batch. Its error ends the stream for good.
	take func(*Batch) error
	// roams lets a healthy stream return to the node that should serve it.
	roams bool
}

const (
	// A node that is slow refuses a stream that returns to it, and takes long to. So the waits double.
	roamEvery, roamAtLeastEvery = 10 * time.Second, 160 * time.Second
	// stalledAfter is longer than a failover.
	stalledAfter = 10 * time.Second
)

var (
	errElsewhere = status.Error(codes.Unavailable, "the stream goes on at another node")
	errRoams     = status.Error(codes.Unavailable, "the stream returns to its usual node")
)

// follow runs until take or ctx ends it, or a node refuses for good.
func (s stream[Batch]) follow(ctx context.Context, c *Client) error {
	servedAt, toldAt := time.Now(), time.Now()
	var left string // the node that last broke the stream off, which may be too starved to refuse it again soon
	roamAfter := roamEvery
	for failures := 0; ; failures++ {
		var expired []error // replicas trim at their own pace, so another may still have the cursor
		var failed error    // the likeliest holder's
		servers := c.holders(s.shard)
		if i := slices.Index(servers, left); i >= 0 {
			servers = append(slices.Delete(servers, i, i+1), left)
		}
		for _, server := range servers {
			var stop error
			began := time.Now()
			var roamed bool
			err := c.on(ctx, server, func(ctx context.Context, ch *channel) error {
				err := s.read(ctx, c, ch, roamAfter, &stop, &servedAt)
				roamed = errors.Is(err, errRoams)
				return err
			})
			if stop != nil {
				return stop
			}
			if status.Code(err) == codes.OutOfRange {
				expired = append(expired, err)
				continue
			}
			if !c.retries(err) {
				return fmt.Errorf("shard %d: %w", s.shard, err)
			}
			if failed = cmp.Or(failed, err); servedAt.Sub(began) > 2*silenceLimit {
				failures, expired = -1, nil // it was served, so choose afresh
				if roamed {
					left, roamAfter = "", min(2*roamAfter, roamAtLeastEvery)
				} else {
					left, roamAfter = server, roamEvery
				}
				break
			}
		}
		stalled := time.Since(servedAt) > stalledAfter
		if len(expired) >= min(c.replicasOf(s.shard), max(len(servers), 1)) || len(expired) > 0 && stalled {
			return expired[0]
		}
		if stalled && time.Since(toldAt) > stalledAfter && c.options.OnStall != nil {
			toldAt = time.Now()
			c.options.OnStall(fmt.Errorf("no node has served shard %d for %v: %w", s.shard, time.Since(servedAt).Round(time.Second), failed))
		}
		if failures >= 0 {
			sleep(ctx, backoff(failures, 250*time.Millisecond))
		}
	}
}

// replicasOf returns how many nodes should hold a shard.
func (c *Client) replicasOf(shard uint32) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if shards := c.topology.GetShards(); int(shard) < len(shards) {
		return topology.SizeOf(shards[shard])
	}
	return topology.NodesNeeded(c.topology)
}

// read keeps take's error apart from the node's, since a handler's own
// UNAVAILABLE must not be retried.
func (s stream[Batch]) read(ctx context.Context, c *Client, ch *channel, roamAfter time.Duration, stop *error, servedAt *time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	batches, err := s.open(ctx, ch)
	if err != nil {
		return err
	}
	for settled := time.Now(); ; {
		b, err := batches.Recv()
		if errors.Is(err, io.EOF) {
			return errElsewhere
		} else if err != nil {
			return err
		}
		*stop = s.take(b)
		*servedAt = time.Now()
		if *stop != nil {
			return nil
		}
		if s.roams && time.Since(settled) > roamAfter {
			settled = time.Now()
			if c.holders(s.shard)[0] != ch.server {
				return errRoams
			}
		}
	}
}
