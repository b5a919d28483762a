//go:build !linux

package intake

import (
	"context"
	"net"

	"fernmoor.example/reweave/api"
)

// Socket lies under a connection's TLS. Only Linux polls it.
type Socket struct{ net.Conn }

// NewSocket wraps an accepted connection.
func NewSocket(conn net.Conn) *Socket { return &Socket{conn} }

type pollers struct{}

func (*pollers) read()        {}
func (*pollers) write()       {}
func (*pollers) watch(func()) {}

// ServeFramed serves a connection that speaks api.StationProtocol, until it ends.
func (in *Intake) ServeFramed(ctx context.Context, from Source, conn net.Conn, _ *Socket) {
	var buf []byte
	recv := func() (_ []byte, err error) {
		buf, err = api.ReadFramed(conn, buf)
		return buf, err
	}
	if err := in.serveBlocking(ctx, from, recv, (&framedWriter{to: conn}).send); err != nil {
		EndFramed(conn, err)
	}
}
