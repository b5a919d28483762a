package client

import (
	"context"
	"sync"
)

// mostHandshakes are under way with one server for all of a process's shared gateways. When a cluster returns, a thousand
// at once would take every core for over a second, in which the agent reads none of its gateways' datagrams.
const mostHandshakes = 16

// handshakes has a channel of places for each server, so that a silent one holds up no other.
var handshakes sync.Map

// awaitHandshake returns once the station may dial a server. The caller must then call done.
// A second opinion does not wait here, since it would be given up while a sound node's turn had yet to come.
func (s *Station) awaitHandshake(ctx context.Context, server string) (done func(), _ error) {
	if s.options.Gateway == 0 {
		return func() {}, nil
	}
	stored, _ := handshakes.LoadOrStore(server, make(chan struct{}, mostHandshakes))
	places := stored.(chan struct{})
	select {
	case places <- struct{}{}:
		return func() { <-places }, nil
	case <-ctx.Done():
		return nil, errSilent
	}
}
