package client

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"fernmoor.example/reweave/api"
)

// callers tells from which address each call of two kinds has come.
type callers struct {
	api.UnimplementedFeedServer
	topology     *api.Topology
	read, attend chan string
}

func (c *callers) GetTopology(context.Context, *api.GetTopologyRequest) (*api.Topology, error) {
	return c.topology, nil
}

func (c *callers) ReadReadings(_ *api.ReadRequest, stream api.Feed_ReadReadingsServer) error {
	return tellCaller(stream.Context(), c.read)
}

func (c *callers) Attend(stream api.Feed_AttendServer) error {
	return tellCaller(stream.Context(), c.attend)
}

func tellCaller(ctx context.Context, to chan<- string) error {
	caller, _ := peer.FromContext(ctx)
	select {
	case to <- caller.Addr.String():
	case <-ctx.Done():
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestAttendanceSharesNoConnectionWithReadings(t *testing.T) {
	node := newFakeNode(t)
	calls := &callers{read: make(chan string), attend: make(chan string), topology: &api.Topology{
		Nodes: []*api.Node{{Id: 1, Address: node.address(), State: api.NodeState_NODE_STATE_ACTIVE}},
	}}
	node.serveGRPC(func(s *grpc.Server) { api.RegisterFeedServer(s, calls) })
	ctx, c := deadline(t), must(New(credentialFor("consumer:ops", node), Options{}))
	defer c.Close()
	c.Attend(ctx, func() *api.Forwarder { return &api.Forwarder{Name: "ops"} })
	check(t, c.on(ctx, node.address(), func(ctx context.Context, ch *channel) error {
		_, err := api.NewFeedClient(ch).ReadReadings(ctx, &api.ReadRequest{})
		return err
	}))
	var from [2]string
	for i, told := range []chan string{calls.read, calls.attend} {
		select {
		case from[i] = <-told:
		case <-ctx.Done():
			t.Fatal("a call did not come")
		}
	}
	if from[0] == from[1] {
		t.Errorf("both came from %s", from[0])
	}
}
