package registry

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestASessionTakesItsPlaceBackOnlyFromAnEarlierOne(t *testing.T) {
	after := func(join, earlier uint32) *api.Meter {
		return with(joined(1, join), &api.Meter{LaterThan: []uint64{record.SessionID(joined(1, earlier))}})
	}
	_, g := newCluster(3)
	for i, step := range []struct {
		put                 *api.Meter
		current, superseded uint32
	}{
		{joined(1, 1), 1, 0},
		{joined(1, 3), 3, 0},
		{joined(1, 2), 2, 0},
		{joined(1, 3), 2, 1},
		{after(3, 1), 2, 1},
		{after(3, 2), 3, 0},
		{after(3, 2), 3, 0},
		{after(2, 1), 3, 1},
	} {
		r := mustPut(t, g, step.put)
		if got := currentOf(t, g, 1); r.Superseded != step.superseded || !slices.Equal(got, []uint32{joined(1, step.current).DevAddr}) {
			t.Fatalf("step %d gives %v, and leaves %x current", i, r, got)
		}
	}
}
