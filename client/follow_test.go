package client

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// tiringFeed serves each stream for a while, and then sends it elsewhere.
type tiringFeed struct {
	*fakeFeed
	asked *atomic.Int32
}

func (f tiringFeed) ReadReadings(_ *api.ReadRequest, stream api.Feed_ReadReadingsServer) error {
	f.asked.Add(1)
	for end := time.Now().Add(3 * silenceLimit); time.Now().Before(end) && sleep(stream.Context(), 50*time.Millisecond); {
		if err := stream.Send(batchOf(0, 0, 0)); err != nil {
			return err
		}
	}
	return status.Error(codes.Unavailable, "this node is slow")
}

func TestAReaderDoesNotGoStraightBackToTheNodeThatSentItAway(t *testing.T) {
	t.Parallel()
	f, asked := new(fakeFeed), new(atomic.Int32)
	var members []*api.Node
	for id := range uint32(3) {
		f.nodes = append(f.nodes, newFakeNode(t))
		members = append(members, &api.Node{Id: id + 1, Address: f.nodes[id].address()})
	}
	f.topology = must(topology.Genesis(members, 1, 40))
	for place, id := range f.topology.Shards[0].Nodes {
		feed := []api.FeedServer{tiringFeed{f, asked}, f}[min(place, 1)]
		f.nodes[id-1].serveGRPC(func(s *grpc.Server) { api.RegisterFeedServer(s, feed) })
	}
	c := must(New(credentialFor("consumer:c", f.nodes...), Options{}))
	defer c.Close()
	err := c.ReadReadings(deadline(t), ReadOptions{}, func(b *api.ReadingBatch) error {
		if len(b.Readings) > 0 {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) || asked.Load() > 1 {
		t.Errorf("it asked that node %d times, and ended with: %v", asked.Load(), err)
	}
}
