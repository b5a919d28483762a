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

// A second pass waits until none of its own is shed, so it must not wait for those of live reports.
func TestShedSearchesOfASecondPassAreCountedApart(t *testing.T) {
	for _, number := range []uint64{1, held.Again} {
		run(t, func(t *testing.T, r *rig) {
			r.locked(func() { r.cost["full"] = 100 * time.Millisecond })
			for range 200 {
				data := r.garble(r.send(frame.Lean), 10, 10+hopeless)
				report := record.AppendReport(nil, &api.Report{Frame: data, Marks: uint32(layoutOf(data).Marks(data)), DataRate: r.sf}, 1, 0)
				r.pools[0].Add(&search.Copy{Number: number, Report: report, Origin: 1, Request: &leader.SearchRequest{Copy: &held.Copy{Number: number, Report: report}}})
			}
			r.wait(10 * time.Second)
			r.locked(func() {
				if again := r.pools[0].DroppedAgain(); r.dropped == 0 || (again > 0) != (number == held.Again) {
					t.Errorf("copies with the number %d: %d searches were shed, and %d of a second pass", number, r.dropped, again)
				}
			})
		})
	}
}

func TestALiveSearchWaitsForNoneOfASecondPass(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.locked(func() { r.cost["full"] = 100 * time.Millisecond })
		r.setLevel(admit.Batch)
		for _, pool := range r.pools {
			for range 50 {
				data := r.garble(r.send(frame.Strong), 10, 10+2*hopeless)
				report := record.AppendReport(nil, &api.Report{Frame: data, Marks: uint32(layoutOf(data).Marks(data)), DataRate: r.sf}, 1, 0)
				pool.Add(&search.Copy{Number: held.Again, Report: report, Origin: 1, Request: &leader.SearchRequest{Copy: &held.Copy{Number: held.Again, Report: report}}})
			}
		}
		r.wait(time.Second)
		sent := r.send(frame.Strong)
		h := r.hear(3, r.garble(r.garble(sent, 10, 12), 41, 43))
		r.wait(time.Second)
		r.recovered(t, sent, h)
		if late := r.pools[0].PassWait(); late < time.Second {
			t.Errorf("the pass is told that its searches are %v late", late)
		}
		r.wait(5 * time.Second)
		if late := r.pools[0].PassWait(); late > 0 || r.pools[0].DroppedAgain() > 0 {
			t.Errorf("in the end they are %v late, and %d are shed", late, r.pools[0].DroppedAgain())
		}
	})
}
