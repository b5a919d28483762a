package search_test

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
)

type yield struct{ made, skipped, found uint64 }

func (r *rig) yieldOf(class string) (sum yield) {
	for _, pool := range r.pools {
		pool.Yields(func(name string, made, skipped, found uint64) {
			if name == class {
				sum = yield{sum.made + made, sum.skipped + skipped, sum.found + found}
			}
		})
	}
	return sum
}

// wrecked returns a meter's frame with only its address and its prefix whole.
func (r *rig) wrecked() []byte { return r.garble(r.send(frame.Lean), 5, 40) }

func TestSearchesThatFindNothingStopAndBeginAgainOnceTheyPay(t *testing.T) {
	const class, wrecks, frames = "quick/unpredictable_meter/once", 30_000, 3000
	run(t, func(t *testing.T, r *rig) {
		r.wait(time.Second)
		for i := range wrecks {
			if r.hear(1, r.wrecked()); i%100 == 0 {
				r.wait(10 * time.Millisecond)
			}
		}
		r.wait(time.Second)
		if y := r.yieldOf(class); y.made+y.skipped != wrecks || y.skipped < wrecks/3 || y.found > 0 {
			t.Fatalf("of %d wrecks: %+v", wrecks, y)
		}
		for range frames {
			r.hear(1, r.garble(r.send(frame.Lean), 10, 12))
			r.wait(time.Millisecond)
		}
		// Each pool leaves out at most the searches between two probes, and few probes fail.
		if y := r.yieldOf(class); len(r.delivered) < frames-2*32*nodes || y.found != uint64(len(r.delivered)) {
			t.Errorf("%d of %d frames were delivered: %+v", len(r.delivered), frames, y)
		}
	})
}

func TestASecondPassIsSearchedWhateverThatCosts(t *testing.T) {
	const copies = 4000
	for _, number := range []uint64{1, held.Again} {
		run(t, func(t *testing.T, r *rig) {
			for i := range copies {
				data := r.wrecked()
				report := record.AppendReport(nil, &api.Report{Frame: data, Marks: uint32(layoutOf(data).Marks(data)), DataRate: r.sf}, 1, 0)
				r.pools[0].Add(&search.Copy{Number: number, Report: report, Origin: 1, Request: &leader.SearchRequest{Copy: &held.Copy{Number: number, Report: report}}})
				if i%100 == 0 {
					r.wait(10 * time.Millisecond)
				}
			}
			r.wait(time.Second)
			r.locked(func() {
				if full := r.searches["full"]; (full >= copies) != (number == held.Again) {
					t.Errorf("%d copies with the number %d got %d Full searches", copies, number, full)
				}
			})
		})
	}
}

func TestOnlyANodeWithTimeToSpareSearchesOnForARareFind(t *testing.T) {
	const class, copies, findEvery = "quick/unpredictable_meter/once", 24_000, 1000
	for _, level := range []admit.Level{admit.Calm, admit.Refuse} {
		run(t, func(t *testing.T, r *rig) {
			r.setLevel(level)
			for i := range copies {
				if i%findEvery == 0 {
					r.hear(1, r.garble(r.send(frame.Lean), 10, 12))
				}
				if r.hear(1, r.garble(r.send(frame.Lean), 5, 45)); i%100 == 0 {
					r.wait(10 * time.Millisecond)
				}
			}
			r.wait(time.Second)
			if y := r.yieldOf(class); y.found == 0 || (y.skipped > 0) != (level == admit.Refuse) {
				t.Errorf("at the level %v: %+v", level, y)
			}
		})
	}
}
