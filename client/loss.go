package client

import (
	"context"
	"slices"
	"sync"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/pki"
)

// AcceptLoss is GiveUp for a cluster in which every node answers.
func (c *Client) AcceptLoss(ctx context.Context, groups ...uint32) ([]uint32, error) {
	return c.GiveUp(ctx, nil, groups...)
}

// GiveUp restarts waiting groups from the best log within reach, and returns those it restarted. Acknowledged
// reports may be lost, and readings repeated. The lost nodes can then return only with empty disks, so name every group that waits.
//
// It fails unless all other nodes hear each other. A node that answers this client is not given up, since it is only cut off.
func (c *Client) GiveUp(ctx context.Context, lost []uint32, groups ...uint32) ([]uint32, error) {
	top, err := c.Topology(ctx)
	if err != nil {
		return nil, err
	}
	silent := slices.Clone(lost)
	var asking sync.WaitGroup
	for i, id := range lost {
		if node := topology.Find(top, id); node != nil {
			asking.Go(func() {
				if c.answers(node) {
					silent[i] = 0
				}
			})
		}
	}
	asking.Wait()
	request := &api.AcceptLossRequest{Groups: groups, LostNodes: slices.DeleteFunc(silent, func(id uint32) bool { return id == 0 })}
	r, err := call[api.AcceptLossResponse](ctx, c, api.Admin_AcceptLoss_FullMethodName, request)
	return r.GetForced(), err
}

func (c *Client) answers(node *api.Node) bool {
	from := c.ask(node.Address).from
	if from == nil {
		return false
	}
	id, _ := pki.IdentityOf(from) // the handshake has checked it
	return id.NodeID() == node.Id
}
