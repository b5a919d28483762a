package health

import (
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/cluster/levels"
)

func TestStatusFollowsAnUpgrade(t *testing.T) {
	const last, this = levels.Previous, levels.Newest
	for _, c := range []struct {
		cluster          uint32
		nodes            [3]uint32
		state, nodesOnly State
		says             string
	}{
		{levels.Previous, [3]uint32{last, last, last}, Healthy, Healthy, "healthy"},
		{levels.Previous, [3]uint32{last, this, last}, Degraded, Healthy, "still runs on nodes 1, 3"},
		{levels.Previous, [3]uint32{this, this, this}, Degraded, Healthy, "reweave cluster finalize"},
		{this, [3]uint32{this, this, this}, Healthy, Healthy, "healthy"},
	} {
		s := sound()
		s.Topology.Level = c.cluster
		for i, level := range c.nodes {
			s.Nodes[i].Level = level
		}
		r := Assess(s, now)
		if r.State != c.state || r.OfNodes().State != c.nodesOnly || !strings.Contains(r.String(), c.says) {
			t.Errorf("a cluster of level %d with nodes of %v is %s for its nodes only, and in all:\n%s", c.cluster, c.nodes, r.OfNodes().State, r)
		}
	}
}
