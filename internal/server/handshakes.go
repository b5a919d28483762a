package server

import (
	"context"
	"crypto/tls"
	"errors"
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
type handshakeLimiter struct {
	slots chan struct{}
	// Until mustered is closed, the node would only send each station away, and it would dial again.
	mustered <-chan struct{}
}

func newHandshakeLimiter(mustered <-chan struct{}) handshakeLimiter {
	return handshakeLimiter{make(chan struct{}, cores), mustered}
}

// pass is a tls.Config's GetConfigForClient, which runs before the expensive part.
func (t handshakeLimiter) pass(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !slices.Contains(hello.SupportedProtos, api.StationProtocol) {
		return nil, nil
	}
	// After this long the station has turned to another node.
	ctx, cancel := context.WithTimeout(hello.Context(), time.Second)
	defer cancel()
	select {
	case <-t.mustered:
	case <-ctx.Done():
		return nil, errors.New("this node is starting")
	}
	select {
	case t.slots <- struct{}{}:
		time.Sleep(500 * time.Microsecond)
		<-t.slots
		return nil, nil
	case <-ctx.Done():
		return nil, errors.New("too many stations are connecting")
	}
}
