package server

import (
	"context"
	"crypto/tls"
	"errors"
	"runtime"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// handshakeLimiter paces stations' handshakes, each of which costs as much as a
// hundred reports. Unpaced, the stations of a node that falters all dial again,
// take the CPU from replication, time out and dial once more.
//
// A handshake holds its slot across a short sleep. On a busy node, waking from
// it waits for the other work, so the pace falls by itself.
type handshakeLimiter chan struct{}

func newHandshakeLimiter() handshakeLimiter { return make(handshakeLimiter, runtime.GOMAXPROCS(0)) }

// pass is a tls.Config's GetConfigForClient, which runs before the expensive part.
func (t handshakeLimiter) pass(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !slices.Contains(hello.SupportedProtos, api.StationProtocol) {
		return nil, nil
	}
	// After this long the station has turned to another node.
	ctx, cancel := context.WithTimeout(hello.Context(), time.Second)
	defer cancel()
	select {
	case t <- struct{}{}:
		time.Sleep(500 * time.Microsecond)
		<-t
		return nil, nil
	case <-ctx.Done():
		return nil, errors.New("too many stations are connecting")
	}
}
