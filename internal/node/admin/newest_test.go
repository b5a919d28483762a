package admin

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
)

func TestASearchKeepsTheNewestInWhateverOrderTheyAreStored(t *testing.T) {
	const stored = 100_000
	random := rand.New(rand.NewPCG(1, 2))
	var newest newestTimes
	var all, admitted []*api.Reading
	for range stored {
		r := &api.Reading{TimeUnixMs: 1 + random.Int64N(stored/3)}
		if all = append(all, r); newest.admits(r.TimeUnixMs) {
			admitted = append(admitted, r)
		}
	}
	if len(admitted) > stored/2 || !slices.Equal(latest(admitted), latest(all)) {
		t.Errorf("of the %d that were admitted, %d are kept, want the same %d as of all", len(admitted), len(latest(admitted)), len(latest(all)))
	}
}
