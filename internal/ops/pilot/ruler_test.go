package pilot

import (
	"context"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/store/numbering"
)

func TestARulerSpansASplit(t *testing.T) {
	const each = 36_000 // the parent has them in the first hour, and each child in the next two
	shards := shardmap.Of(&api.Topology{MetadataGroup: 1, Shards: []*api.Placement{
		{State: api.ShardState_SHARD_STATE_SEALED, Children: []uint32{2, 3}}, {},
		{Range: &api.HashRange{Of: 2}}, {Range: &api.HashRange{Part: 1, Of: 2}},
	}})
	f := feed[*api.Verdict]{shards, make([]numbering.Forks, shards.Len()), func(_ context.Context, o client.ReadOptions, handle func([]*api.Verdict, uint64, uint64) error) error {
		for next := o.Cursors[o.Shards[0]]; ; next++ {
			at := time.Duration(next) * time.Hour / each
			if o.Shards[0] > 0 {
				at = time.Hour + 2*at
			}
			if err := handle([]*api.Verdict{{Offset: next, TimeUnixMs: epoch.Add(at).UnixMilli()}}, next+1, each); err != nil {
				return err
			}
		}
	}}
	r, err := newRuler(t.Context(), f, []span{{0, each}, {}, {0, each}, {0, each}}, Options{From: epoch, To: epoch.Add(3 * time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	for share, want := range map[float64]time.Duration{0: 0, 0.25: 45 * time.Minute, 0.5: 90 * time.Minute, 1: 3 * time.Hour} {
		if at, err := r.timeAt(t.Context(), f, share); err != nil || (at.Sub(epoch)-want).Abs() > time.Minute {
			t.Errorf("a share of %v is at %v, want %v: %v", share, at.Sub(epoch), want, err)
		}
	}
}
