//go:build faults && linux

package faults

import (
	"context"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
)

// startErasing has a new meter send every second or so, and erases one that has sent, until the function that it returns is called.
// The meter is drawn from all that are left, so its readings may be from before a split, or from before a disk was copied.
func (r *rig) startErasing() (stop func()) {
	stations, d := []*station{r.handStation(), r.handStation(), r.handStation()}, r.fork()
	var stopped atomic.Bool
	done := make(chan struct{})
	r.tasks.Go(func() {
		defer close(done)
		var left []*household
		for !stopped.Load() && r.ctx.Err() == nil {
			h := r.newHousehold("erased", d, stations)
			h.put(h.row())
			h.talk(2)
			time.Sleep(time.Second)
			// Only a meter whose verdicts and readings the audit has long had is erased.
			const youngest = 12
			if left = append(left, h); len(left) > 2*youngest {
				i := d.rand.IntN(len(left) - youngest)
				left[i].erase()
				left = append(left[:i], left[i+1:]...)
			}
		}
	})
	return func() {
		stopped.Store(true)
		<-done
		r.note("%d meters were erased", len(r.erased))
	}
}

func (h *household) erase() {
	if err := h.insist(func(ctx context.Context) error {
		_, err := h.rig.admin.EraseMeters(ctx, h.eui)
		return err
	}); err != nil {
		h.errorf("erase: %v", err)
	}
	h.rig.mu.Lock()
	defer h.rig.mu.Unlock()
	h.rig.erased = append(h.rig.erased, h.eui)
}

// erasuresCheck returns a check that a node withholds the readings of the meters that have been erased, and no others.
func (r *rig) erasuresCheck(n *node) func(*api.ReadingBatch) {
	type place struct {
		shard  uint32
		offset uint64
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	erased := map[place]bool{}
	for _, eui := range r.erased {
		for _, reading := range r.readingsOf[eui] {
			erased[place{reading.GetShard(), reading.Offset}] = true
		}
	}
	return func(b *api.ReadingBatch) {
		for _, reading := range b.Readings {
			if want := erased[place{b.Shard, reading.Offset}]; reading.Erased != want || want && len(reading.Payload) > 0 {
				r.Errorf("node %d, shard %d: erased should be %v in %v", n.id, b.Shard, want, reading)
			}
		}
	}
}
