package registry

import (
	"context"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// A command that is not Sorted goes on to a shard that has been sealed, until its time is up.
func TestEveryCommandOfAMetersLifeLeavesASealedShard(t *testing.T) {
	d := newDepot(t, 0)
	execute := d.g.Shards.Execute
	d.g.Shards.Execute = func(ctx context.Context, shard int, command *commandpb.Command) (*commandpb.Result, error) {
		if !command.Sorted() {
			t.Errorf("%T is not sorted", command.Op)
		}
		return execute(ctx, shard, command)
	}
	d.enabled(lean(1, 1, 1))
	if _, err := d.g.ConfigureMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{{DevEui: 1, IntervalS: new(uint32(60))}}}); err != nil {
		t.Fatal(err)
	}
	d.enabled(lean(1, 1, 2))
	d.enabled(lean(2, 3, 3))
	d.disabled(lean(2, 3, 3))
	d.enabled(lean(4, 4, 4))
}
