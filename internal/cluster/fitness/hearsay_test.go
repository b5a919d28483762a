package fitness

import (
	"testing"

	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// Node 1 does not hear node 2. Each case lists whom its other peers hear.
func TestASilentPeerCountsOnlyIfMostHearItAndThereIsAWayRound(t *testing.T) {
	for name, c := range map[string]struct {
		hear map[uint32][]uint32
		want bool
	}{
		"nobody answers":            {nil, false},
		"one cut among three":       {map[uint32][]uint32{3: {1, 2}}, true},
		"one cut among four":        {map[uint32][]uint32{3: {1, 2, 4}, 4: {1, 2, 3}}, true},
		"it reaches one of three":   {map[uint32][]uint32{3: {1, 2, 4}, 4: {1, 3}}, false},
		"every node has a cut link": {map[uint32][]uint32{3: {1, 2}, 4: {1, 2}}, false},
		"one node has no cut link":  {map[uint32][]uint32{3: {1, 2, 5}, 4: {1, 2, 5}, 5: {1, 2, 3, 4}}, true},
	} {
		alive := map[uint32]*peerpb.Beacon{}
		for id, heard := range c.hear {
			alive[id] = &peerpb.Beacon{HearsFit: heard}
		}
		if _, _, got := hearsay(2, alive); got != c.want {
			t.Errorf("%s: it counts as heard: %t", name, got)
		}
	}
}
