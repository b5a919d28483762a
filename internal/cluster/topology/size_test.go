package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
)

func resizing(size uint32) *api.TopologyChange {
	return &api.TopologyChange{Change: &api.TopologyChange_Replicas{Replicas: size}}
}

// needsNoMajorityInAZone says whether some choice of active nodes has fewer than half of a group in each zone.
func needsNoMajorityInAZone(top *api.Topology) bool {
	size, taken := NodesNeeded(top), map[string]int{}
	for _, n := range Active(top) {
		if taken[n.Zone]++; 2*taken[n.Zone] < NodesNeeded(top) {
			size--
		}
	}
	return size <= 0
}

func TestNoZoneHasAMajorityThatItNeedNotHave(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zones := rapid.IntRange(1, 6).Draw(t, "zones")
		top := must(t, cluster(t, rapid.IntRange(5, 16).Draw(t, "nodes"), zones), resizing(5))
		for range 8 {
			checkPlacement(t, top)
			if crowded := Crowded(top); len(crowded) > 0 && needsNoMajorityInAZone(top) {
				t.Fatalf("%v, with the nodes %v", crowded, top.Nodes)
			}
			id, fresh := uint32(rapid.IntRange(1, len(top.Nodes)).Draw(t, "node")), node(uint32(len(top.Nodes)+1), zones)
			fresh.Zone = fmt.Sprint("z", rapid.IntRange(0, zones-1).Draw(t, "zone"))
			changes := []*api.TopologyChange{adding(fresh), drainingOf(id), removing(id), replacing(id, fresh), resizing(3), resizing(5)}
			if kind := rapid.IntRange(-2, len(changes)-1).Draw(t, "kind"); kind < 0 {
				top = Mark(top, id, []api.NodeState{dead, active}[kind+2])
			} else if next, err := Apply(top, changes[kind]); err == nil {
				top = next
			}
		}
	})
}

func TestAChangeOfSizeCopiesLittleMoreThanItMust(t *testing.T) {
	for _, zones := range []int{1, 3, 5} {
		for nodes := 5; nodes <= 24; nodes++ {
			three := cluster(t, nodes, zones)
			five := must(t, three, resizing(5))
			back := must(t, five, resizing(3))
			if up, down := moves(three, five)-2*manyShards, moves(five, back); up > manyShards/8 || down > manyShards/8 {
				t.Errorf("%d nodes in %d zones: growing copied %d replicas too many, and shrinking %d", nodes, zones, up, down)
			}
			if slices.ContainsFunc(Groups(back), func(p *api.Placement) bool { return p.Size != 0 }) {
				t.Error("a size of three is not left unsaid")
			}
		}
	}
}

func TestSizesThatAreRefused(t *testing.T) {
	refused := func(top *api.Topology, change *api.TopologyChange, why string) {
		t.Helper()
		if _, err := Apply(top, change); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("%v gave %v, which does not say %q", change, err, why)
		}
	}
	five := must(t, cluster(t, 5, 1), resizing(5))
	refused(five, resizing(4), "3 or 5")
	refused(five, resizing(0), "3 or 5")
	refused(Mark(cluster(t, 5, 1), 2, dead), resizing(5), "at least 5 nodes, not 4")
	refused(five, drainingOf(1), "needs 5")
	if must(t, five, resizing(5)) != five {
		t.Error("a repeated change changed something")
	}
}

func TestTheSizeOutlastsSplitsRestoresAndLosses(t *testing.T) {
	has := func(size int, top *api.Topology) {
		t.Helper()
		for g, p := range Groups(top) {
			if SizeOf(p) != size || len(p.Nodes) != size {
				t.Errorf("group %d should have %d replicas, and is %v", g, size, p)
			}
		}
	}
	top := must(t, splitAll(t, must(t, cluster(t, 7, 3), resizing(5)), []int{0}), splitOf(1))
	has(5, top)
	has(3, must(t, top, resizing(3)))
	has(5, orFail(t)(Restored(top, top.Nodes[:5], 1)))
	has(3, orFail(t)(Restored(top, top.Nodes[:4], 1)))

	regrown := RegrowMetadata(top, &api.ClusterStatus{Nodes: []*api.NodeStatus{{Id: 1}, {Id: 2}}}, time.Unix(1, 0))
	has(5, Mark(regrown, 7, dead))
}
