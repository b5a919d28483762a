package search_test

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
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
