package client

import (
	"context"
	"errors"
	"time"

	"fernmoor.example/reweave/api"
)

// A restore or an accepted loss may undo a split. The parent then has new records, and its children may stay silent
// until it is split again. So whoever reads a child begins its walk anew when the cluster's history changes.

// historyEvery is how often a child's reader looks at the client's topology, which a stream that finds no node keeps fresh.
const historyEvery = 500 * time.Millisecond

// knownTopology returns the newest that any node has given.
func (c *Client) knownTopology() *api.Topology {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.topology
}

// inHistory runs read, and ends it with errUndone once the client knows of another history.
func (c *Client) inHistory(ctx context.Context, history uint64, read func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for sleep(ctx, historyEvery) {
			if c.knownTopology().History() != history {
				stop(errUndone)
			}
		}
	}()
	err := read(ctx)
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), errUndone) {
		return errUndone
	}
	return err
}

// forgetUndone drops the holdings that descend from a shard which is not sealed. Their readings
// are lost, so there is nothing to confirm or give back. The caller holds mu.
func (s *Subscription) forgetUndone(parent uint32) {
	for child, h := range s.shards {
		if h.parent != nil && *h.parent == parent {
			delete(s.shards, child)
			s.forgetUndone(child)
		}
	}
}
