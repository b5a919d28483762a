package client

import (
	"context"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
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

// crowd is what a station knows of others that dial at the same time. A crowd at one node is at the
// others too, so it stays away from all for as long as any asks, and then dials one at a time.
type crowd struct {
	mu           sync.Mutex
	nextAt, ends time.Time
}

// crowdedHedge takes the place of hedgeAfter. A node keeps a station waiting for no longer.
const crowdedHedge = time.Second

// met notes that a node has asked the station to stay away. A short wait shows no crowd.
func (c *crowd) met(wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.nextAt = time.Now().Add(wait); wait > hedgeAfter {
		c.ends = c.nextAt.Add(api.MostBusy)
	}
}

// await returns once the station may dial, or false if ctx ends first.
func (c *crowd) await(ctx context.Context) bool {
	for {
		c.mu.Lock()
		now := time.Now()
		wait := c.nextAt.Sub(now)
		if wait <= 0 && now.Before(c.ends) {
			c.nextAt = now.Add(crowdedHedge)
		}
		c.mu.Unlock()
		if wait <= 0 || !sleep(ctx, wait) {
			return wait <= 0
		}
	}
}
