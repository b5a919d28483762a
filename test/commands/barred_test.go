package commands_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/pki"
)

// formerNode answers as a node would, and counts what it is entrusted with.
type formerNode struct {
	api.UnimplementedAdminServer
	api.UnimplementedStationServer
	api.UnimplementedFeedServer
	topology  *api.Topology
	ticket    *api.Ticket // from before its removal
	entrusted atomic.Int64
}

func (f *formerNode) GetTopology(context.Context, *api.GetTopologyRequest) (*api.Topology, error) {
	return f.topology, nil
}

// GetTicket may be asked of it while the other node is slow to give its opinion. That entrusts it with nothing.
func (f *formerNode) GetTicket(context.Context, *api.GetTicketRequest) (*api.Ticket, error) {
	return f.ticket, nil
}

func (f *formerNode) PutMeters(context.Context, *api.PutMetersRequest) (*api.PutMetersResponse, error) {
	f.entrusted.Add(1)
	return &api.PutMetersResponse{}, nil
}

func (f *formerNode) Offer(stream api.Station_OfferServer) error {
	if err := stream.Send(&api.Receipt{}); err != nil {
		return err
	}
	batch, err := stream.Recv()
	if err != nil {
		return err
	}
	f.entrusted.Add(1)
	receipt := &api.Receipt{}
	for _, report := range batch.Reports {
		receipt.Acked = append(receipt.Acked, report.Id)
	}
	return stream.Send(receipt)
}

func TestClientsTrustNoRemovedNode(t *testing.T) {
	s := newSiteOf(t, 4)
	admin := s.client(s.Admin)
	ticket := must(api.NewAdminClient(s.dial(s.Admin.ClientTLS())).GetTicket(s.ctx, &api.GetTicketRequest{}))
	former := &formerNode{topology: must(admin.Topology(s.ctx)), ticket: ticket}
	old := must(pki.LoadCredential(s.Dir.NodeCredential(4)))
	// This station is idle throughout, and must be told all the same.
	early := must(must(pki.LoadAuthority(s.Dir.Authority())).Issue(pki.StationIdentity(99), []string{s.Node(1).Address}, pki.DefaultValidity))
	s.check(s.station(early, client.StationOptions{Servers: early.Servers()}).WaitConnected(s.ctx))
	s.Node(4).Kill()
	must(admin.ChangeTopology(s.ctx, &api.TopologyChange{Change: &api.TopologyChange_Remove{Remove: 4}}))
	await.Until(s, "a connected station hears of the removal", func() bool { return early.Trusts(old.Certificate()) != nil })
	for id := range uint32(3) {
		node := must(client.New(s.Admin, client.Options{Servers: []string{s.Node(id + 1).Address}}))
		await.Until(s, "each node knows", func() bool { return must(node.Topology(s.ctx)).Version > former.topology.Version })
		node.Close()
	}

	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(old.ServerTLS("h2"))), grpc.ForceServerCodecV2(api.Codec{}))
	api.RegisterAdminServer(server, former)
	api.RegisterStationServer(server, former)
	api.RegisterFeedServer(server, former)
	go server.Serve(must(net.Listen("tcp", s.Node(4).Address))) //nolint:errcheck // it ends with the test
	defer server.Stop()

	// Each holder is new, and has heard nothing yet.
	servers := []string{s.Node(1).Address, s.Node(4).Address}
	const count = 12
	for i := range count {
		m := newMeter(i, 0)
		newcomer := must(client.New(s.credential(fmt.Sprint("admin:a", i)), client.Options{Servers: servers}))
		row := m.joined()
		row.Profile, row.Fport, row.Confirmed = api.Profile_PROFILE_STRONG, 2, true
		must(newcomer.PutMeters(s.ctx, row))
		newcomer.Close()
		station := s.station(s.credential(fmt.Sprintf("station:%016x", i+1)), client.StationOptions{Transport: client.GRPC, Servers: servers})
		s.transmit(station, 1, m)
	}
	s.delivered(count)
	if n := former.entrusted.Load(); n > 0 {
		t.Errorf("the removed node was given keys or reports %d times", n)
	}
}

func TestAStationTakesNoAcknowledgementFromARemovedNodeAlone(t *testing.T) {
	t.Parallel()
	authority, listener, former := must(pki.NewAuthority()), must(net.Listen("tcp", "127.0.0.1:0")), &formerNode{}
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(must(authority.Issue(pki.NodeIdentity(4), nil, time.Hour)).ServerTLS("h2"))), grpc.ForceServerCodecV2(api.Codec{}))
	api.RegisterStationServer(server, former)
	go server.Serve(listener) //nolint:errcheck // it ends with the test
	defer server.Stop()
	var acked atomic.Bool
	options := client.StationOptions{Transport: client.GRPC, OnAck: func([]uint64) { acked.Store(true) }}
	station := must(client.NewStation(must(authority.Issue(pki.StationIdentity(1), []string{listener.Addr().String()}, time.Hour)), options))
	defer station.Close()
	knownbug.Expect(t, "V2-removed-node-believed", func() error {
		if err := station.Offer(newMeter(1, 0).report(1), time.Time{}); err != nil {
			t.Fatal(err)
		}
		for giveUp := time.Now().Add(await.Patience); time.Now().Before(giveUp); time.Sleep(20 * time.Millisecond) {
			if acked.Load() {
				return errors.New("a report was let go of at the word of a node that no other has confirmed")
			}
		}
		return nil
	})
}
