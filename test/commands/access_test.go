package commands_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

// dial is a stock gRPC client, with none of package client's checks.
func (s *site) dial(config *tls.Config) *grpc.ClientConn {
	conn := must(grpc.NewClient(s.Node(1).Address, grpc.WithTransportCredentials(credentials.NewTLS(config))))
	s.Cleanup(func() { conn.Close() })
	return conn
}

// answer returns the outcome of an empty request to any method.
func (s *site) answer(conn *grpc.ClientConn, method string) codes.Code {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err == nil {
		_, _ = stream.SendMsg(&emptypb.Empty{}), stream.CloseSend() // the status comes with the answer
		err = stream.RecvMsg(&emptypb.Empty{})
	}
	return status.Code(err)
}

func methods(service grpc.ServiceDesc) (names []string) {
	for _, m := range service.Methods {
		names = append(names, "/"+service.ServiceName+"/"+m.MethodName)
	}
	for _, m := range service.Streams {
		names = append(names, "/"+service.ServiceName+"/"+m.StreamName)
	}
	return names
}

func TestEachRoleReachesItsOwnServicesOnly(t *testing.T) {
	s := newSite(t)
	station, feed, admin := api.Station_ServiceDesc, api.Feed_ServiceDesc, api.Admin_ServiceDesc
	for identity, barred := range map[string][]grpc.ServiceDesc{"station:" + gateway: {feed, admin}, "consumer:c": {station, admin}, "admin:a": {station}} {
		conn := s.dial(s.credential(identity).ClientTLS())
		for _, service := range barred {
			for _, method := range methods(service) {
				if code := s.answer(conn, method); code != codes.PermissionDenied {
					t.Errorf("%s calls %s: %v", identity, method, code)
				}
			}
		}
	}
	if _, receipt := s.framed(s.credential("consumer:c")); receipt.Error == "" {
		t.Errorf("a consumer was greeted as a station: %v", receipt)
	}

	anonymous, foreign := s.Admin.ClientTLS(), must(must(pki.NewAuthority()).Issue(s.Admin.Identity(), nil, time.Hour)).ClientTLS()
	anonymous.GetClientCertificate, foreign.RootCAs = nil, anonymous.RootCAs
	expired := must(s.Authority.Issue(s.Admin.Identity(), nil, -time.Hour)).ClientTLS()
	for name, config := range map[string]*tls.Config{"no": anonymous, "another cluster's": foreign, "an expired": expired} {
		if code := s.answer(s.dial(config), api.Feed_GetTopology_FullMethodName); code != codes.Unavailable {
			t.Errorf("with %s credential: %v", name, code)
		}
	}

	s.run("credential issue consumer billing")
	const asBilling = " --credential consumer-billing.pem"
	s.run("consumers register billing/eu" + asBilling)
	for _, command := range []string{"consumers register billing2", "consumers remove other --yes", "consumers list other", "consumers settle other 0:0-1", "tail --subscription other"} {
		s.refused(command+asBilling, "billing")
	}
}

func TestRevocationEndsOpenStreamsAndRenewalNeedsNoRestart(t *testing.T) {
	s := newSite(t)
	fleet := s.register(1)
	s.run("credential issue station "+strings.ToUpper(gateway)+" 0000000000000002", "station-"+gateway+".pem")
	s.run("credential issue consumer billing")
	s.refused("credential issue consumer billing", "exists")
	s.refused("credential issue station 1234", "16 hexadecimal")
	load := func(name string) *client.Credential { return must(client.LoadCredential(filepath.Join(s.work, name))) }

	held, consumer := load("station-"+gateway+".pem"), s.client(load("consumer-billing.pem"))
	var barred [2]atomic.Bool
	var stations []*client.Station
	for _, transport := range []client.Transport{client.Framed, client.GRPC} {
		stations = append(stations, s.station(held, client.StationOptions{Transport: transport, OnConnection: func(_ string, err error) {
			barred[transport].Store(err != nil && strings.Contains(err.Error(), "revoked") || err != nil && barred[transport].Load())
		}}))
		s.transmit(stations[transport], uint32(transport), fleet...)
	}
	reader := s.follow(func(ctx context.Context, handle func(*api.ReadingBatch) error) error {
		return consumer.ReadReadings(ctx, client.ReadOptions{}, handle)
	})
	await.Until(s, "two readings", func() bool { return must(reader.state()) == 2 })

	s.run("credential revoke station " + gateway)
	s.run("credential revoke --serial " + pki.Serial(load("consumer-billing.pem").Certificate()))
	await.Until(s, "the streams to end", func() bool {
		_, err := reader.state()
		return err != nil && strings.Contains(err.Error(), "revoked") && barred[0].Load() && barred[1].Load()
	})
	s.refused("tail --credential consumer-billing.pem", "revoked")
	s.refused("credential renew station-"+gateway+".pem", "is revoked")
	s.transmit(s.station(load("station-0000000000000002.pem"), client.StationOptions{}), 2, fleet...)

	// A new credential in the same file lets the running stations in again.
	s.check(must(s.Authority.Issue(held.Identity(), s.Servers(), time.Hour)).Save(filepath.Join(s.work, "station-"+gateway+".pem")))
	s.transmit(stations[0], 3, fleet...)
	s.transmit(stations[1], 4, fleet...)

	s.run("credential renew --days 3650 " + s.Dir.NodeCredential(1))
	conn := must(tls.Dial("tcp", s.Node(1).Address, s.Admin.ClientTLS("h2")))
	defer conn.Close()
	if end := conn.ConnectionState().PeerCertificates[0].NotAfter; time.Until(end) < 3000*24*time.Hour {
		t.Errorf("the node still shows a certificate that ends on %v", end)
	}
	s.delivered(5)
}

// The node does not hang up on a connection that was made after the revocation.
func TestARefusedClientUsesItsNewCredential(t *testing.T) {
	s := newSite(t)
	path := filepath.Join(s.work, "billing.pem")
	s.check(s.credential("consumer:billing").Save(path))
	held := must(client.LoadCredential(path))
	before := s.dial(held.ClientTLS())
	must(api.NewFeedClient(before).GetTopology(s.oneStep(), &api.GetTopologyRequest{}))
	s.revokeByAPI(held)
	before.WaitForStateChange(s.oneStep(), connectivity.Ready)
	consumer := must(client.New(held, client.Options{Servers: []string{s.Node(1).Address}})) // another may not know yet
	defer consumer.Close()
	if _, err := consumer.Topology(s.oneStep()); status.Code(err) != codes.Unauthenticated {
		t.Fatalf("the revoked consumer got %v", err)
	}
	s.check(s.credential("consumer:billing").Save(path))
	if _, err := consumer.Topology(s.oneStep()); err != nil {
		t.Error(err)
	}
}

func TestAnOpenConnectionEndsWithItsCredential(t *testing.T) {
	s := newSite(t)
	conn, hello := s.framed(must(s.Authority.Issue(pki.StationIdentity(1), nil, 4*time.Second)))
	if _, err := readReceipt(conn); hello.Move || !errors.Is(err, io.EOF) {
		t.Errorf("greeted with %v, and then %v", hello, err)
	}
}

// framed opens the framed transport, and reads the first receipt.
func (s *site) framed(credential *client.Credential) (*tls.Conn, *api.Receipt) {
	conn := must(tls.Dial("tcp", s.Node(1).Address, credential.ClientTLS(api.StationProtocol)))
	s.Cleanup(func() { conn.Close() })
	s.check(conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn, must(readReceipt(conn))
}

func readReceipt(r io.Reader) (*api.Receipt, error) {
	body, err := api.ReadFramed(r, nil)
	if err != nil {
		return nil, err
	}
	receipt := new(api.Receipt)
	return receipt, receipt.UnmarshalVT(body)
}

func TestBadInputGetsAClearErrorAndHarmsNothing(t *testing.T) {
	s := newSite(t)
	fleet, credential := s.register(1), s.credential("station:"+gateway)
	type exchange struct {
		send    func(body []byte)
		receive func() (*api.Receipt, error)
	}
	transports := []func() exchange{
		func() exchange {
			conn, _ := s.framed(credential)
			return exchange{func(body []byte) {
				_, _ = conn.Write(must(api.AppendFramed(nil, raw(body)))) // the node may hang up half way
			}, func() (*api.Receipt, error) { return readReceipt(conn) }}
		},
		func() exchange {
			stream := must(api.NewStationClient(s.dial(credential.ClientTLS())).Offer(s.ctx, grpc.ForceCodecV2(api.Codec{})))
			return exchange{func(body []byte) { _ = stream.SendMsg(raw(body)) }, stream.Recv}
		},
	}
	encode := func(reports ...*api.Report) []byte { return must((&api.ReportBatch{Reports: reports}).MarshalVT()) }
	crowd := make([]*api.Report, api.MaxBatchReports+1)
	for i := range crowd {
		crowd[i] = fleet[0].report(100)
	}
	for i, open := range transports {
		for want, body := range map[string][]byte{
			"1024":  encode(crowd...),
			"large": encode(&api.Report{Frame: make([]byte, 5<<20)}), // gRPC's limit is that of PutMeters, 4 MiB
			"EOF":   {0x0a, 0x7f, 1},                                 // a report that is cut short
		} {
			e, said := open(), ""
			for e.send(body); said == ""; {
				receipt, err := e.receive()
				said = receipt.GetError()
				if err != nil {
					said = status.Code(err).String() + ": " + err.Error()
				}
			}
			if !strings.Contains(said, want) || strings.HasPrefix(said, "Unknown") {
				t.Errorf("transport %d: got %q, want %q", i, said, want)
			}
		}

		e, good := open(), fleet[0].report(uint32(i))
		e.send(encode(&api.Report{Id: 1}, good, &api.Report{Id: 2, Frame: make([]byte, api.MaxFrameBytes+1)}))
		for acked, malformed := false, 0; !acked || malformed < 2; {
			receipt := must(e.receive())
			for _, id := range receipt.Acked {
				acked = true
				if id != good.Id {
					t.Fatalf("transport %d acknowledged report %d", i, id)
				}
			}
			for _, r := range receipt.Refused {
				if r.Reason == api.RefusalReason_REFUSAL_REASON_MALFORMED && r.Detail != "" {
					malformed += len(r.Ids)
				} else {
					e.send(encode(good))
				}
			}
		}
	}
	s.delivered(2)

	direct := api.NewAdminClient(s.dial(s.Admin.ClientTLS()))
	tooMany := make([]*api.Meter, api.MaxMetersPerCall+1)
	for i := range tooMany {
		tooMany[i] = newMeter(i, 1).joined()
	}
	shortKey := newMeter(7, 0).joined()
	shortKey.AppSKey = shortKey.AppSKey[1:]
	for _, meters := range [][]*api.Meter{tooMany, {newMeter(1, 0).joined(), shortKey}} {
		if _, err := direct.PutMeters(s.ctx, &api.PutMetersRequest{Meters: meters, Ticket: must(direct.GetTicket(s.ctx, &api.GetTicketRequest{})).Ticket}); status.Code(err) != codes.InvalidArgument {
			t.Errorf("%d meters: %v", len(meters), err)
		}
	}
	if _, err := s.admin.GetMeter(s.ctx, newMeter(1, 0).eui); status.Code(err) != codes.NotFound {
		t.Errorf("a refused call stored a meter: %v", err)
	}
	const noShard = 99
	stream := must(api.NewFeedClient(s.dial(s.Admin.ClientTLS())).ReadReadings(s.ctx, &api.ReadRequest{ShardsFromOldest: []uint32{noShard}}))
	_, readErr := stream.Recv()
	_, lossErr := s.admin.AcceptLoss(s.ctx, noShard)
	_, nameErr := s.admin.Register(s.ctx, strings.Repeat("n", 5000))
	_, changeErr := s.admin.ChangeTopology(s.ctx, &api.TopologyChange{})
	for i, err := range []error{
		readErr, lossErr, nameErr, changeErr,
		s.admin.Confirm(s.ctx, "admin", client.Cursors{noShard: 1}),
		s.admin.Settle(s.ctx, "admin", &api.Span{Shard: noShard, To: 1}),
	} {
		if code := status.Code(err); code != codes.InvalidArgument && code != codes.FailedPrecondition {
			t.Errorf("bad call %d: %v, %v", i, code, err)
		}
	}
}

// raw is a message of any bytes.
type raw []byte

func (r raw) SizeVT() int                                    { return len(r) }
func (r raw) MarshalToSizedBufferVT(dst []byte) (int, error) { return copy(dst, r), nil }
func (raw) UnmarshalVT([]byte) error                         { return io.ErrUnexpectedEOF }
