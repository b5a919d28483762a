package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/failure"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/pki"
)

func TestMain(m *testing.M) {
	long.Overlap()
	goleak.VerifyTestMain(m)
}

func must[T any](v T, err error) T {
	if err != nil {
		failure.Raise(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func deadline(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	t.Cleanup(cancel)
	return ctx
}

var authority = must(pki.NewAuthority())

func credentialFor(identity string, nodes ...*fakeNode) *Credential {
	var servers []string
	for _, n := range nodes {
		servers = append(servers, n.address())
	}
	return must(authority.Issue(must(pki.ParseIdentity(identity)), servers, time.Hour))
}

// fakeNode is a socket that can die or freeze, as a process can. It answers as
// a test tells it to, which a real node cannot be made to do on cue.
type fakeNode struct {
	hello *api.Receipt // its first to a station, if not an empty one
	net.Listener
	paused atomic.Bool
	dead   context.Context
	kill   context.CancelFunc
}

func newFakeNode(t testing.TB) *fakeNode {
	n := &fakeNode{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	n.dead, n.kill = context.WithCancel(context.Background())
	context.AfterFunc(n.dead, func() { n.Close() })
	t.Cleanup(n.kill)
	failure.Contain(t)
	return n
}

func (n *fakeNode) address() string { return n.Addr().String() }

func (n *fakeNode) Accept() (net.Conn, error) {
	conn, err := n.Listener.Accept()
	if err == nil {
		context.AfterFunc(n.dead, func() { conn.Close() })
	}
	return pausable{conn, n}, err
}

type pausable struct {
	net.Conn
	node *fakeNode
}

func (c pausable) Write(p []byte) (int, error) {
	if c.node.paused.Load() {
		<-c.node.dead.Done()
	}
	return c.Conn.Write(p)
}

func (n *fakeNode) serveGRPC(register func(*grpc.Server)) { n.serveGRPCAs("node:1", register) }

func (n *fakeNode) serveGRPCAs(identity string, register func(*grpc.Server)) {
	server := grpc.NewServer(grpc.ForceServerCodecV2(api.Codec{}), grpc.Creds(credentials.NewTLS(credentialFor(identity).ServerTLS())))
	register(server)
	context.AfterFunc(n.dead, server.Stop)
	go server.Serve(n) //nolint:errcheck // it ends when the node dies
}

// intake answers stations. A nil receipt is no answer.
type intake struct {
	api.UnimplementedStationServer
	answer func(*api.ReportBatch) *api.Receipt
	hello  *api.Receipt
}

func (in intake) Offer(stream api.Station_OfferServer) error {
	return in.converse(stream.Recv, stream.Send)
}

func (in intake) converse(receive func() (*api.ReportBatch, error), send func(*api.Receipt) error) error {
	for receipt := cmp.Or(in.hello, new(api.Receipt)); ; {
		if receipt != nil {
			if err := send(receipt); err != nil {
				return err
			}
		}
		batch, err := receive()
		if err != nil {
			return err
		}
		if receipt = nil; !batch.Standby {
			receipt = in.answer(batch)
		}
	}
}

func (n *fakeNode) serveStations(transport Transport, answer func(*api.ReportBatch) *api.Receipt) *fakeNode {
	in := intake{answer: answer, hello: n.hello}
	if transport == GRPC {
		n.serveGRPC(func(s *grpc.Server) { api.RegisterStationServer(s, in) })
		return n
	}
	listener := tls.NewListener(n, credentialFor("node:1").ServerTLS(api.StationProtocol))
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go in.converse(func() (*api.ReportBatch, error) { //nolint:errcheck // it ends with the connection
				body, err := api.ReadFramed(conn, nil)
				if err != nil {
					return nil, err
				}
				batch := new(api.ReportBatch)
				return batch, batch.UnmarshalVT(body)
			}, func(r *api.Receipt) error {
				_, err := conn.Write(must(api.AppendFramed(nil, r)))
				return err
			})
		}
	}()
	return n
}

// journal is a list that goroutines may share.
type journal[T any] struct {
	mu    sync.Mutex
	items []T
}

func (j *journal[T]) add(items ...T) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.items = append(j.items, items...)
}

func (j *journal[T]) all() []T {
	j.mu.Lock()
	defer j.mu.Unlock()
	return append([]T(nil), j.items...)
}
