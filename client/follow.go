package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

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
