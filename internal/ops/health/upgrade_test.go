package health

import (
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/core/levels"
)

func TestStatusFollowsAnUpgrade(t *testing.T) {
	const older, last, this = levels.Lowest, levels.Previous, levels.Newest
	for _, c := range []struct {
		cluster          uint32
		nodes            [3]uint32
		state, nodesOnly State
		says             string
	}{
		{levels.Previous, [3]uint32{last, last, last}, Healthy, Healthy, "healthy"},
		{levels.Previous, [3]uint32{last, this, last}, Degraded, Healthy, "still runs on nodes 1, 3"},
		{levels.Second, [3]uint32{this, older, older}, Unavailable, Unavailable, "0 of 4 shards take reports"},
		{levels.Second, [3]uint32{older, this, older}, Degraded, Degraded, "take no reports"},
		{levels.Second, [3]uint32{older, older, older}, Degraded, Healthy, levels.Level(levels.Second).Lacks()[0]},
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

func TestANodeThatHoldsTheLevelBackIsNamedBeforeTheLinksThatItLacks(t *testing.T) {
	s := sound()
	s.Topology.Level = levels.Third
	for i, level := range []uint32{levels.Newest, levels.Previous, levels.Third} {
		s.Nodes[i].Level = level
	}
	s.Nodes[0].Unheard = []uint32{3}
	if r := Assess(s, now); r.State != Unavailable || !strings.Contains(r.Problems[0].Do, "stop node 3") {
		t.Errorf("it says\n%s", r)
	}
}
