package health

import (
	"testing"

	"fernmoor.example/reweave/api"
)

// Each case lists whom nodes 1, 2 and so on do not hear.
func TestCutLinksAreSafeOnlyWithAWayRound(t *testing.T) {
	for name, c := range map[string]struct {
		unheard [][]uint32
		want    Risk
	}{
		"one cut":             {[][]uint32{{2}, {1}, nil}, Safe},
		"two cuts among four": {[][]uint32{{2}, {1}, {4}, {3}}, Safe},
		"a ring of five":      {[][]uint32{{3, 4}, {4, 5}, {1, 5}, {1, 2}, {2, 3}}, AtRisk},
	} {
		status := &api.ClusterStatus{}
		for i, unheard := range c.unheard {
			status.Nodes = append(status.Nodes, &api.NodeStatus{Id: uint32(i + 1), Unheard: unheard})
		}
		if got := linksCut(status); len(got) != 1 || got[0].Risk != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
