package pilot

import (
	"cmp"
	"context"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// A ruler tells when the cluster had had some share of a time's reports. It goes
// by one shard and its ancestors, which between them cover all of the time.
type ruler []stretch

type stretch struct {
	shard uint32
	span
	// weight is how many of the cluster's reports each of its own stands for.
	weight uint64
}

func (r ruler) len() (reports uint64) {
	for _, s := range r {
		reports += s.len() * s.weight
	}
	return reports
}

// newRuler takes the fullest, given what each shard holds.
func newRuler(ctx context.Context, f feed[*api.Verdict], spans []span, o Options) (_ ruler, err error) {
	var all []ruler
	for _, live := range f.shards.Live() {
		var r ruler
		for _, shard := range f.shards.Lineage(live) {
			_, parts := f.shards.Range(shard)
			r = append(r, stretch{uint32(shard), spans[shard], uint64(parts)})
		}
		all = append(all, r)
	}
	r := slices.MaxFunc(all, func(a, b ruler) int { return cmp.Compare(a.len(), b.len()) })
	for i := 0; i < len(r) && err == nil; i++ {
		r[i].span, err = f.during(ctx, r[i].shard, r[i].span, o.From, o.To)
	}
	return r, err
}

func (r ruler) timeAt(ctx context.Context, f feed[*api.Verdict], share float64) (time.Time, error) {
	at := uint64(share * float64(max(r.len(), 1)-1))
	for len(r) > 1 && at >= r[:1].len() {
		at, r = at-r[:1].len(), r[1:]
	}
	return f.look(ctx, r[0].shard, r[0].from+at/r[0].weight)
}
