//go:build faults && linux

package faults

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// startIdlers connects a consumer a second to one node, from 30 s on. Each asks for every shard, reads a little, and then
// stops reading but stays connected. The function that it returns has the first few go on, and they must miss nothing.
func (r *rig) startIdlers(n *node, count int) (check func()) {
	const resuming = 4
	var resumed sync.WaitGroup
	wake := make(chan struct{})
	for i := range count {
		feed, name := api.NewFeedClient(n.dial(consumerIdentity)), fmt.Sprint("idler ", i)
		var woken chan struct{}
		if i < resuming {
			woken = wake
			resumed.Add(1)
		}
		r.background(name, func() error {
			if woken != nil {
				defer resumed.Done()
			}
			time.Sleep(time.Duration(30+i) * time.Second)
			if i%2 == 0 {
				return idle(r, feed.ReadReadings, r.history.Reader(name).Readings, woken, r.readings)
			}
			return idle(r, feed.ReadVerdicts, r.history.VerdictReader(name).Verdicts, woken, r.verdicts)
		})
	}
	return func() {
		close(wake)
		resumed.Wait()
	}
}

// idle reads 100 batches and waits to be woken. It then reads as far as another consumer has come.
func idle[B any, P interface {
	batch[B]
	GetShard() uint32
}](r *rig, open openFeed[B], record func(time.Time, *B), woken <-chan struct{}, other client.Cursors) error {
	request, cursors := &api.ReadRequest{}, client.Cursors{}
	for shard := range uint32(r.shards) {
		request.Cursors = append(request.Cursors, &api.Cursor{Shard: shard})
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	stream, err := open(ctx, request, grpc.WaitForReady(true))
	for i := 0; i < 100 && err == nil; i++ {
		var b *B
		if b, err = stream.Recv(); err == nil {
			record(time.Now(), b)
			cursors[P(b).GetShard()] = P(b).GetNextOffset()
			time.Sleep(10 * time.Millisecond)
		}
	}
	if err != nil && status.Code(err) != codes.Unavailable {
		return err
	}
	select {
	case <-woken:
	case <-ctx.Done():
		return nil
	}
	cancel()
	ctx, cancel = context.WithTimeout(r.ctx, patience)
	defer cancel()
	for shard, end := range r.snapshot(other) {
		from := cursors[shard]
		if err := readFromNode[B, P](ctx, open, shard, &from, record, func(next uint64) bool { return next >= end }); err != nil {
			return err
		}
	}
	return nil
}
