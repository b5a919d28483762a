package client

import (
	"context"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

// ListKept visits each address at which intact frames have waited for their keys for at least so long, in no order.
func (c *Client) ListKept(ctx context.Context, waited time.Duration, visit func(*api.KeptAddress) error) error {
	top, err := c.Topology(ctx)
	if err != nil {
		return err
	}
	var asked []*api.ListKeptRequest
	ask := func(from uint32, shards ...uint32) {
		for _, shard := range shards {
			asked = append(asked, &api.ListKeptRequest{Shard: shard, WaitedS: uint32(waited / time.Second), FromDevAddr: from})
		}
	}
	for ask(0, shardmap.Numbers(shardmap.Of(top).Live())...); len(asked) > 0; asked = asked[1:] {
		page, err := call[api.KeptPage](ctx, c, api.Admin_ListKept_FullMethodName, asked[0])
		if err != nil {
			return err
		}
		next := asked[0].FromDevAddr
		for _, a := range page.Addresses {
			if err := visit(a); err != nil {
				return err
			}
			next = a.DevAddr + 1
		}
		if ask(next, page.Children...); page.More {
			ask(next, asked[0].Shard)
		}
	}
	return nil
}
