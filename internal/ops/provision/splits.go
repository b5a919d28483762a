package provision

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

// Splitting lists the shards whose splits are under way.
func Splitting(t *api.Topology) (numbers []uint32) {
	for number, p := range t.Shards {
		if p.State == api.ShardState_SHARD_STATE_SPLITTING {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers
}

// Split has the cluster begin to split some shards, and returns them. With none named it takes all, unless
// splits are under way: then it returns those, so that a command which was interrupted can be given again.
func (o Operator) Split(ctx context.Context, numbers []uint32) ([]uint32, error) {
	t, err := o.Admin.Topology(ctx)
	if err != nil {
		return nil, err
	}
	if len(numbers) == 0 {
		if underWay := Splitting(t); len(underWay) > 0 {
			return underWay, nil
		}
		numbers = shardmap.Numbers(shardmap.Of(t).Live())
	}
	_, err = o.Admin.ChangeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_Split{Split: &api.Split{Shards: numbers}}})
	return slices.Compact(slices.Sorted(slices.Values(numbers))), err
}

// AwaitSplits returns once some shards are sealed. It tells sealed, if that is set, of each.
func (o Operator) AwaitSplits(ctx context.Context, parents []uint32, sealed func(parent uint32, children []uint32)) error {
	for left := slices.Clone(parents); ; {
		t, err := o.Admin.Topology(ctx)
		if err != nil {
			return fmt.Errorf("the splits go on, but cannot be followed: %w", err)
		}
		left = slices.DeleteFunc(left, func(parent uint32) bool {
			done := t.Shards[parent].State == api.ShardState_SHARD_STATE_SEALED
			if done && sealed != nil {
				sealed(parent, t.Shards[parent].Children)
			}
			return done
		})
		if len(left) == 0 {
			return nil
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("%d of %d splits are done, and the rest go on: %w", len(parents)-len(left), len(parents), ctx.Err())
		}
	}
}
