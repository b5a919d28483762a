package commands_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

// readShard and readFrom are the example in api/README.md.

func readShard(ctx context.Context, feed func(address string) api.FeedClient, topology *api.Topology, cursor *api.Cursor, handle func(*api.ReadingBatch)) (children []uint32, _ error) {
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		addresses := map[uint32]string{}
		for _, node := range topology.Nodes {
			addresses[node.Id] = node.Address
		}
		var holders []uint32
		if int(cursor.Shard) < len(topology.Shards) { // a child may be newer than this topology
			holders = topology.Shards[cursor.Shard].Nodes
		}
		for _, id := range holders {
			children, err := readFrom(ctx, feed(addresses[id]), cursor, handle)
			if code := status.Code(err); code != codes.Unavailable && code != codes.Canceled {
				return children, err
			}
		}
		// None of the three serves the shard now, so it may have moved.
		for _, address := range addresses {
			asking, cancel := context.WithTimeout(ctx, time.Second)
			newer, err := feed(address).GetTopology(asking, &api.GetTopologyRequest{})
			cancel()
			if err == nil && newer.Version > topology.Version {
				topology = newer
			}
		}
	}
	return nil, ctx.Err()
}

func readFrom(ctx context.Context, node api.FeedClient, cursor *api.Cursor, handle func(*api.ReadingBatch)) (children []uint32, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(2*time.Second, cancel)
	stream, err := node.ReadReadings(ctx, &api.ReadRequest{Cursors: []*api.Cursor{cursor}, FollowsSplits: true})
	for err == nil && len(children) == 0 {
		var batch *api.ReadingBatch
		batch, err = stream.Recv()
		if err == nil {
			silence.Stop()
			handle(batch)
			cursor.Offset, cursor.History, children = batch.NextOffset, batch.History, batch.Children
			silence.Reset(2 * time.Second)
		}
	}
	return children, err
}

func TestTheAPIPageShowsTheReaderThatIsTested(t *testing.T) {
	_, example, _ := strings.Cut(string(must(os.ReadFile("reader_test.go"))), "api/README.md.\n\n")
	example, _, _ = strings.Cut(example, "\nfunc Test")
	if !strings.Contains(string(must(os.ReadFile("../../api/README.md"))), "```go\n"+example+"```") {
		t.Error("the page has another example")
	}
}

func TestTheAPIPagesReaderFollowsShardsThatMoveAndSplit(t *testing.T) {
	const meters = 60
	s := newSiteOf(t, 6)
	fleet, station := s.register(meters), s.station(s.credential("station:"+gateway), client.StationOptions{})
	feeds := map[string]api.FeedClient{}
	for _, address := range s.Servers() {
		conn := must(grpc.NewClient(address, grpc.WithAuthority("node.reweave.invalid"), grpc.WithTransportCredentials(credentials.NewTLS(s.credential("consumer:billing").ClientTLS()))))
		defer conn.Close()
		feeds[address] = api.NewFeedClient(conn)
	}
	first := must(feeds[s.Servers()[0]].GetTopology(s.ctx, &api.GetTopologyRequest{}))

	var (
		seen    sync.Map
		count   atomic.Int64
		readers sync.WaitGroup
	)
	ctx, stop := context.WithCancel(s.ctx)
	defer readers.Wait()
	defer stop()
	var follow func(shard uint32)
	follow = func(shard uint32) {
		readers.Go(func() {
			children, err := readShard(ctx, func(address string) api.FeedClient { return feeds[address] }, first, &api.Cursor{Shard: shard}, func(b *api.ReadingBatch) {
				for _, r := range b.Readings {
					if _, twice := seen.LoadOrStore(fmt.Sprint(r.DevEui, r.Fcnt), true); twice {
						t.Errorf("twice: %v", r)
					}
					count.Add(1)
				}
			})
			if err != nil && ctx.Err() == nil {
				t.Errorf("shard %d: %v", shard, err)
			}
			for _, child := range children {
				follow(child)
			}
		})
	}
	for shard := range uint32(len(first.Shards)) {
		follow(shard)
	}
	var fcnt uint32
	everyMeterIsRead := func(when string) {
		s.transmit(station, fcnt, fleet...)
		fcnt++
		await.Until(t, "every reading "+when, func() bool { return count.Load() == int64(fcnt*meters) })
	}
	everyMeterIsRead("at first")

	// Shard 0 leaves all three of its nodes.
	left := first.Shards[0].Nodes
	for _, id := range left {
		s.run(fmt.Sprint("cluster drain ", id))
		everyMeterIsRead("while shards move")
	}
	await.Until(t, "the shards to have moved", func() bool {
		return !slices.ContainsFunc(must(s.admin.GetStatus(s.ctx, &api.StatusRequest{})).Nodes, func(n *api.NodeStatus) bool {
			return !n.Ready || slices.Contains(left, n.Id) && len(n.Replicas) > 0
		})
	})
	everyMeterIsRead("after the moves")
	s.run("cluster split 1")
	everyMeterIsRead("after a split")
	frozen := s.Node(must(s.admin.Topology(s.ctx)).Shards[0].Nodes[0])
	s.check(frozen.Pause())
	everyMeterIsRead("beside a frozen node")
	s.check(frozen.Resume())
}
