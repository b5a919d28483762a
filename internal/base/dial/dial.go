// Package dial opens TCP connections that notice soon when a lost machine or
// network is back.
package dial

import (
	"context"
	"net"
	"time"
)

// Overlapping dials an address, and starts another attempt at each interval
// until one ends. TCP repeats a lost SYN only after 1, 3 and 7 seconds, for
// which an outage that is over would go on. It also returns how long the
// attempt that ended took. The dialer's Control is not used.
func Overlapping(ctx context.Context, dialer *net.Dialer, address string, interval time.Duration) (net.Conn, time.Duration, error) {
	type attempt struct {
		conn net.Conn
		took time.Duration
		err  error
	}
	sharing := *dialer
	sharing.Control = sharePort
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, over := make(chan attempt), make(chan struct{})
	defer close(over)
	try := func() {
		began := time.Now()
		conn, err := sharing.DialContext(ctx, "tcp", address)
		select {
		case ended <- attempt{conn, time.Since(began), err}:
		case <-over:
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	go try()
	for {
		due := time.Now().Add(interval)
		select {
		case first := <-ended:
			return first.conn, first.took, first.err
		case <-time.After(interval):
		}
		// A process that is held up may have an answer lying unread, and more attempts would hold it up further.
		if time.Since(due) < interval/10 {
			go try()
		}
	}
}
