package play

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/pki"
)

// doubtingFeed has one reading, which a lost cluster may have delivered.
type doubtingFeed struct {
	api.UnimplementedFeedServer
	topology *api.Topology
}

func (f doubtingFeed) GetTopology(context.Context, *api.GetTopologyRequest) (*api.Topology, error) {
	return f.topology, nil
}

func (doubtingFeed) ReadReadings(_ *api.ReadRequest, stream api.Feed_ReadReadingsServer) error {
	err := stream.Send(&api.ReadingBatch{Readings: []*api.Reading{{InDoubt: true}}, NextOffset: 1, EndOffset: 1})
	<-stream.Context().Done()
	return err
}

func TestAStreamWithCursorsGoesOnPastAReadingInDoubt(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := pki.NewAuthority()
	check(err)
	var nodes []*api.Node
	var addresses []string
	feed := new(doubtingFeed)
	var serve []func()
	for id := uint32(1); id <= 3; id++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(err)
		credential, err := authority.Issue(pki.NodeIdentity(id), nil, time.Hour)
		check(err)
		server := grpc.NewServer(grpc.Creds(credentials.NewTLS(credential.ServerTLS("h2"))), grpc.ForceServerCodecV2(api.Codec{}))
		api.RegisterFeedServer(server, feed)
		defer server.Stop()
		addresses = append(addresses, listener.Addr().String())
		nodes, serve = append(nodes, &api.Node{Id: id, Address: listener.Addr().String()}), append(serve, func() { _ = server.Serve(listener) })
	}
	feed.topology, err = topology.Genesis(nodes, 1, 40)
	check(err)
	for _, one := range serve {
		go one()
	}
	credential, err := authority.Issue(pki.Identity{Role: pki.Consumer, Name: "sim"}, addresses, time.Hour)
	check(err)
	c, err := client.New(credential, client.Options{})
	check(err)
	defer c.Close()

	f := &feeds{client: c, name: "sim/1", auditor: audit.New(audit.Config{Dir: t.TempDir()})}
	options, errCame := client.ReadOptions{Cursors: client.Cursors{0: 0}}, errors.New("it came")
	err = f.readings(options)(t.Context(), options, func(b batch) error {
		if b.next == 1 {
			return errCame
		}
		return nil
	})
	if !errors.Is(err, errCame) {
		t.Errorf("it ended with %v", err)
	}
}
