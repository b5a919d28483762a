package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Share picks part Index of Count, from 0, of the shards, so that several
// processes can split a feed. The zero value is the whole.
type Share struct{ Index, Count int }

// UnmarshalText reads the form "2/3", which counts from 1.
func (s *Share) UnmarshalText(text []byte) error {
	var nth, count int
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &nth, &count); err != nil || nth < 1 || nth > count {
		return fmt.Errorf("a share is I/N, with I from 1 to N, not %q", text)
	}
	*s = Share{nth - 1, count}
	return nil
}

// Has reports whether a shard is in the share.
func (s Share) Has(shard uint32) bool { return int(shard)%max(s.Count, 1) == s.Index }

// Of returns the share's shards, out of a cluster's count. It returns none for
// a share that makes no sense.
func (s Share) Of(shards int) (mine []uint32) {
	for shard := range shards {
		if s.Has(uint32(shard)) {
			mine = append(mine, uint32(shard))
		}
	}
	return mine
}

// eachShard runs one goroutine for each shard of a share, until one fails.
//
// Each shard has a stream of its own on its node's one connection. A stream
// fails as a whole, so in a shared one a shard with no leader would stop the rest.
func (c *Client) eachShard(ctx context.Context, share Share, run func(ctx context.Context, shard uint32) error) error {
	count, err := c.shardCount(ctx)
	if err != nil {
		return err
	}
	mine := share.Of(count)
	if len(mine) == 0 {
		return fmt.Errorf("%d shards have no share %d/%d", count, share.Index+1, share.Count)
	}
	shards, ctx := errgroup.WithContext(ctx)
	for _, shard := range mine {
		shards.Go(func() error { return run(ctx, shard) })
	}
	return shards.Wait()
}

// shardCount asks a node only the first time, since the number never changes.
func (c *Client) shardCount(ctx context.Context) (int, error) {
	c.mu.Lock()
	t := c.topology
	c.mu.Unlock()
	var err error
	if t == nil {
		t, err = c.Topology(ctx)
	}
	return len(t.GetShards()), err
}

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

const roamEvery = 10 * time.Second

var errElsewhere = status.Error(codes.Unavailable, "the stream goes on at another node")

// follow runs until take or ctx ends it, or a node refuses for good.
func (s stream[Batch]) follow(ctx context.Context, c *Client) error {
	for failures := 0; ; failures++ {
		var expired error // replicas trim at their own pace, so another may still have the cursor
		for _, server := range c.holders(s.shard) {
			var stop error
			began := time.Now()
			err := c.on(ctx, server, func(ctx context.Context, ch *channel) error { return s.read(ctx, c, ch, &stop) })
			if stop != nil {
				return stop
			}
			if status.Code(err) == codes.OutOfRange {
				expired = err
				continue
			}
			if !c.retries(err) {
				return fmt.Errorf("shard %d: %w", s.shard, err)
			}
			if time.Since(began) > 2*silenceLimit {
				failures, expired = -1, nil // it was served, so choose afresh
				break
			}
		}
		if expired != nil {
			return expired
		}
		if failures >= 0 {
			sleep(ctx, backoff(failures, 250*time.Millisecond))
		}
	}
}

// read keeps take's error apart from the node's, since a handler's own
// UNAVAILABLE must not be retried.
func (s stream[Batch]) read(ctx context.Context, c *Client, ch *channel, stop *error) error {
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
		if *stop != nil {
			return nil
		}
		if s.roams && time.Since(settled) > roamEvery {
			settled = time.Now()
			if c.holders(s.shard)[0] != ch.server {
				return errElsewhere
			}
		}
	}
}
