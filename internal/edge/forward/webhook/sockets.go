package webhook

import (
	"context"
	"net"
	"sync"
)

// sockets are a transport's open connections. It closes only the idle ones itself, and
// a dead one of HTTP/2 with a blocked write is never idle: each new request would queue behind that.
type sockets struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)
	open sync.Map // of *socket
}

type socket struct {
	net.Conn
	of *sockets
}

func (s *sockets) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := s.dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	opened := &socket{conn, s}
	s.open.Store(opened, nil)
	return opened, nil
}

// closeAll must come while no request is in flight.
func (s *sockets) closeAll() {
	for opened := range s.open.Range {
		opened.(*socket).Close()
	}
}

func (s *socket) Close() error {
	s.of.open.Delete(s)
	return s.Conn.Close()
}
