//go:build integration

package chirpstack

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/internal/lab/await"
)

// silencer accepts connections that drop all they read once it has moved on to a later age.
type silencer struct {
	net.Listener
	age atomic.Int32
}

type silenced struct {
	net.Conn
	by   *silencer
	born int32
}

func (s *silencer) Accept() (net.Conn, error) {
	conn, err := s.Listener.Accept()
	return silenced{conn, s, s.age.Load()}, err
}

func (c silenced) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.born != c.by.age.Load() {
		_, _ = io.Copy(io.Discard, c.Conn)
		return 0, io.EOF
	}
	return n, err
}

func TestASilentConnectionIsDialledAgain(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	balancer := &silencer{Listener: listener}
	api := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error { return call.SendMsg(new(ListResponse)) }))
	go func() { _ = api.Serve(balancer) }()
	defer api.Stop()
	server, err := New(Config{URL: "http://" + listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	answers := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), await.Patience)
		defer cancel()
		_, err := server.List(ctx, "water", 0)
		return err == nil
	}
	await.Until(t, "an answer", answers)
	balancer.age.Add(1)
	await.Until(t, "an answer on a new connection", answers)
}
