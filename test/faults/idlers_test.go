//go:build faults && linux

package faults

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/audit"
)

// TestNodeHangsUpOnConsumersThatStopReading has so many streams stop that their batches overdraw the node's budget.
func TestNodeHangsUpOnConsumersThatStopReading(t *testing.T) {
	const connections, streams, enough = 12, 200, 10_000
	run(t, setup{shards: 1}, func(r *rig) {
		n := r.nodes[0]
		r.await("there are verdicts to fall behind on", patience, func() bool { return r.snapshot(r.verdicts)[0] > enough })
		request := &api.ReadRequest{Cursors: []*api.Cursor{{}}}
		var first grpc.ServerStreamingClient[api.VerdictBatch]
		for range connections {
			feed := api.NewFeedClient(n.dial(consumerIdentity, grpc.WithStaticStreamWindowSize(64<<10)))
			for range streams {
				stream, err := feed.ReadVerdicts(r.ctx, request, grpc.WaitForReady(true))
				r.must(err)
				first = cmp.Or(first, stream)
			}
			time.Sleep(300 * time.Millisecond) // so that the first connection has waited longest
		}
		r.await("the node says that it has hung up", patience, func() bool {
			log, err := os.ReadFile(n.process.Log)
			return err == nil && bytes.Contains(log, []byte("a consumer that had stopped reading"))
		})

		// The first consumer gets what was on its way, and then an error. From its cursor, it misses nothing.
		reader, next := r.history.VerdictReader("cut off"), uint64(0)
		b, err := first.Recv()
		for ; err == nil && next < enough; b, err = first.Recv() {
			reader.Verdicts(time.Now(), b)
			next = b.NextOffset
		}
		if status.Code(err) != codes.Unavailable {
			r.Fatalf("at offset %d, the first consumer's connection is still open: %v", next, err)
		}
		feed := api.NewFeedClient(n.dial(consumerIdentity))
		r.must(readFromNode(r.ctx, feed.ReadVerdicts, 0, &next, reader.Verdicts, func(next uint64) bool { return next >= enough }))
		r.awaitService(audit.Deadline)
	})
}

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
	request, cursors := &api.ReadRequest{FollowsSplits: true}, client.Cursors{}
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
	ends := r.snapshot(other)
	for _, shard := range slices.Sorted(maps.Keys(ends)) { // parents before their children
		from, end := cursors[shard], ends[shard]
		if err := readFromNode[B, P](ctx, open, shard, &from, record, func(next uint64) bool { return next >= end }); err != nil {
			return err
		}
	}
	return nil
}
