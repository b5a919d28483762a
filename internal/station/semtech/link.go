package semtech

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"
)

const (
	// A server answers each keep-alive, and those come every 5 to 30 s.
	redialAfterSilence = 90 * time.Second
	dialRetry          = 2 * time.Second
)

// Link is a socket to a network server that outlives outages. It looks the
// server's name up again after a silence, since a gateway often starts before
// its uplink does, and both ends' addresses change.
type Link struct {
	conn atomic.Pointer[net.Conn]
	done chan struct{}
}

// CheckAddress refuses what can never be a server's host:port. It looks no name
// up, since that may fail only for now.
func CheckAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("udp", port)
	}
	return err
}

// Dial opens a link that lasts until ctx ends. It calls receive, on one
// goroutine, with each datagram from the server; the JSON is only lent.
func Dial(ctx context.Context, address string, log *slog.Logger, receive func(Datagram)) *Link {
	l := &Link{done: make(chan struct{})}
	firstTry, stop := context.WithTimeout(ctx, dialRetry)
	defer stop()
	conn, _ := l.dial(firstTry, address) // so that the first Send has a socket; the loop reports failure
	go func() {
		defer close(l.done)
		for warned := false; ctx.Err() == nil; {
			if conn != nil {
				read(ctx, conn, receive)
				warned = false
			}
			var err error
			conn, err = l.dial(ctx, address)
			if err != nil && ctx.Err() == nil {
				if !warned {
					log.Warn("cannot reach the network server; still trying", "error", err)
				}
				warned = true
				select {
				case <-ctx.Done():
				case <-time.After(dialRetry):
				}
			}
		}
		if conn != nil {
			conn.Close()
		}
	}()
	return l
}

func (l *Link) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err == nil {
		l.conn.Store(&conn)
	}
	return conn, err
}

// read receives until a long silence or the end of ctx, and closes conn.
func read(ctx context.Context, conn net.Conn, receive func(Datagram)) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	buf := make([]byte, MaxDatagram)
	for heard := time.Now(); ; {
		_ = conn.SetReadDeadline(heard.Add(redialAfterSilence)) // fails only if closed, as Read then does
		n, err := conn.Read(buf)
		if errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		// Any other error is the ICMP answer to an earlier send, and passes.
		if d, bad := Parse(buf[:n]); err == nil && bad == nil {
			heard = time.Now()
			receive(d)
		}
	}
}

// Send sends a datagram, or loses it as the network might.
func (l *Link) Send(d Datagram) {
	if conn := l.conn.Load(); conn != nil {
		_, _ = (*conn).Write(d.Bytes())
	}
}

// Wait returns once the link's context has ended and its socket is closed.
func (l *Link) Wait() { <-l.done }
