package station

import (
	"context"
	"errors"
	"log/slog"
	"net"
)

// Go's scheduler knows no priority, so a reader can wait behind every gateway's work for seconds. Only the system's
// buffers take datagrams meanwhile. It limits each socket's, which holds under half a second of 500 busy gateways.
const socketsInPort, socketBuffer = 16, 4 << 20

// port has the sockets at a shared agent's address. The system gives each sender's datagrams to one of them.
type port []*receiver

// openPort adds sockets to one that has its address alone, which shows that no other agent is there.
func openPort(ctx context.Context, first *net.UDPConn, log *slog.Logger) port {
	sockets := port{newReceiver(first)}
	for len(sockets) < socketsInPort {
		next, err := listenBeside(ctx, first)
		if err != nil {
			log.Warn("cannot open more sockets at this address, so a burst may overflow their buffers", "sockets", len(sockets), "error", err)
			break
		}
		sockets = append(sockets, newReceiver(next))
	}
	var uncounted error
	for _, r := range sockets {
		_ = r.socket.SetReadBuffer(socketBuffer) // the system may allow less
		if err := askForDrops(r.socket); err != nil {
			uncounted = err
		}
	}
	if uncounted != nil {
		log.Warn("cannot count the datagrams that the system drops", "error", uncounted)
	}
	return sockets
}

func (p port) close() (err error) {
	for _, r := range p {
		err = errors.Join(err, r.socket.Close())
	}
	return err
}
