package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard"
)

// A witness has each reading under the number of the shard that delivered it. After the backup, or in a cluster
// from another backup, other splits may have given its address to another number than the backup does.

// stretch is what one witness has under a shard's number, from an offset on.
type stretch struct {
	witness int
	number  uint32
	from    uint64
}

// stray is a stretch that may hold readings of another shard. If only a sample suggests that, from is the sample's offset.
type stray struct {
	stretch
	sampled bool
}

func (r *restorer) shardOf(addr uint32) uint32 {
	return uint32(r.shards.OfAddr(frame.DevAddr(addr).NwkAddr()))
}

// findStrays needs no topology of the lost cluster, since in any one era all of a shard's addresses are in one of the
// cluster's first shards. The backup's lowest live shard from that one is restored first, and passes on what the others have.
func (r *restorer) findStrays(ctx context.Context) error {
	r.strays = map[uint32][]stray{}
	lowest := map[int]uint32{}
	for _, number := range slices.Backward(slices.Sorted(slices.Values(r.shards.Live()))) {
		lowest[r.shards.Lineage(number)[0]] = uint32(number)
	}
	for i, w := range r.witnesses.All {
		samples, err := w.Samples(ctx)
		if err != nil {
			return err
		}
		r.samples = append(r.samples, samples)
		for _, sample := range samples {
			number, owner := int(sample.GetShard()), r.shardOf(sample.DevAddr)
			lineage := r.shards.Lineage(int(owner))
			if !slices.Contains(r.shards.All(), number) {
				r.laterEra = max(r.laterEra, sample.Offset>>api.EraShift)
			} else if sample.DevAddr == 0 || slices.Contains(lineage, number) {
				continue // that shard knows which of its offsets are of another history
			}
			for _, asker := range []uint32{owner, lowest[lineage[0]]} {
				r.strays[asker] = append(r.strays[asker], stray{stretch{i, uint32(number), sample.Offset}, true})
			}
		}
	}
	return nil
}

// passOn leaves a stretch that a shard has read to the other owners of its readings. It fails if one has been restored without it.
func (r *restorer) passOn(s stretch, reader uint32, owners map[uint32]bool) (err error) {
	for owner := range owners {
		switch asked := func(had stray) bool { return had.witness == s.witness && had.number == s.number }; {
		case owner == s.number:
		case owner > reader:
			r.strays[owner] = append(r.strays[owner], stray{stretch: s})
		case !slices.ContainsFunc(r.strays[owner], asked):
			err = fmt.Errorf("%w: those of shard %d that another restored cluster delivered in shard %d", errNotClosed, owner, s.number)
		}
	}
	return err
}

var errNotClosed = errors.New("the counters of some readings cannot be closed")

// closeStrays asks once for each number, parents first, so that each meter's readings are in order. It takes each witness's parting.
func (r *restorer) closeStrays(ctx context.Context, state *shard.Witnessing, number uint32, parted []uint64) error {
	var wanted []stretch
	for _, s := range r.strays[number] {
		end := parted[s.witness]
		// A descendant begins in its parent's era, or later. One of an earlier era was undone by a restore before the backup.
		if s.sampled && api.Jumps(s.from, end) && slices.Contains(r.shards.All(), int(s.number)) {
			continue
		} else if s.sampled {
			s.from = beforeEraOf(end)
		}
		wanted = append(wanted, s.stretch)
	}
	byNumber := func(a, b stretch) int {
		return cmp.Or(cmp.Compare(a.witness, b.witness), cmp.Compare(a.number, b.number))
	}
	slices.SortFunc(wanted, func(a, b stretch) int { return cmp.Or(byNumber(a, b), cmp.Compare(a.from, b.from)) })
	for _, s := range slices.CompactFunc(wanted, func(a, b stretch) bool { return byNumber(a, b) == 0 }) {
		if _, err := r.closeCounters(ctx, state, number, s, func(uint64) {}); err != nil {
			return fmt.Errorf("what it delivered as shard %d: %w", s.number, err)
		}
	}
	return nil
}
