package topology

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
)

// manyShards divides evenly over 3, 4, 6, 8, 12, 16 and 24 nodes.
const manyShards = 48

func node(id uint32, zones int) *api.Node {
	return &api.Node{Id: id, Address: fmt.Sprintf("n%d:7400", id), Zone: fmt.Sprint("z", int(id)%zones)}
}

func cluster(t rapid.TB, size, zones int) *api.Topology {
	var nodes []*api.Node
	for id := range uint32(size) {
		nodes = append(nodes, node(id+1, zones))
	}
	top, err := Genesis(nodes, manyShards, 40)
	if err != nil {
		t.Fatal(err)
	}
	return top
}

func adding(n *api.Node) *api.TopologyChange {
	return &api.TopologyChange{Change: &api.TopologyChange_Add{Add: n}}
}

func removing(id uint32) *api.TopologyChange {
	return &api.TopologyChange{Change: &api.TopologyChange_Remove{Remove: id}}
}

func drainingOf(id uint32) *api.TopologyChange {
	return &api.TopologyChange{Change: &api.TopologyChange_Drain{Drain: id}}
}

func replacing(old uint32, n *api.Node) *api.TopologyChange {
	return &api.TopologyChange{Change: &api.TopologyChange_Replace{Replace: &api.Replacement{Old: old, New: n}}}
}

func revoking(r *api.Revocation) *api.TopologyChange {
	return &api.TopologyChange{Change: &api.TopologyChange_Revoke{Revoke: r}}
}

func must(t rapid.TB, top *api.Topology, change *api.TopologyChange) *api.Topology {
	next, err := Apply(top, change)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func loads(top *api.Topology) map[uint32]int {
	load := map[uint32]int{}
	for _, shard := range top.Shards {
		for _, n := range shard.Nodes {
			load[n]++
		}
	}
	return load
}

func moves(before, after *api.Topology) (copied int) {
	for s, shard := range after.Shards {
		for _, n := range shard.Nodes {
			if !slices.Contains(before.Shards[s].Nodes, n) {
				copied++
			}
		}
	}
	return copied
}

func checkPlacement(t *rapid.T, top *api.Topology) {
	usable, zones := activeNodes(top), map[string]bool{}
	for _, id := range usable {
		zones[Find(top, id).Zone] = true
	}
	for g, group := range Groups(top) {
		spanned, onUsable := map[string]bool{}, 0
		for _, id := range group.Nodes {
			switch n := Find(top, id); n.State {
			case active:
				spanned[n.Zone] = true
				onUsable++
			case removed:
				t.Fatalf("group %d is on removed node %d", g, id)
			}
		}
		distinct := len(slices.Compact(slices.Sorted(slices.Values(group.Nodes))))
		if size := SizeOf(group); distinct != size || onUsable != min(size, len(usable)) || len(spanned) != min(size, len(zones)) {
			t.Fatalf("group %d is on %v; nodes: %v", g, group.Nodes, top.Nodes)
		}
	}
	load := loads(top)
	for _, a := range usable {
		for _, b := range usable {
			if Find(top, a).Zone == Find(top, b).Zone && load[a] > load[b]+1 {
				t.Fatalf("nodes %d and %d share a zone, and hold %d and %d shards", a, b, load[a], load[b])
			}
		}
	}
}

func TestAnyHistoryKeepsGroupsWholeSpreadAndLevel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zones := rapid.IntRange(1, 4).Draw(t, "zones")
		top := cluster(t, rapid.IntRange(3, 24).Draw(t, "nodes"), zones)
		for range 12 {
			checkPlacement(t, top)
			id := uint32(rapid.IntRange(1, len(top.Nodes)).Draw(t, "node"))
			fresh := node(uint32(len(top.Nodes)+1), zones)
			fresh.Zone = fmt.Sprint("z", rapid.IntRange(0, zones-1).Draw(t, "zone"))
			kind := rapid.IntRange(0, 5).Draw(t, "kind")
			if kind >= 4 {
				top = Mark(top, id, []api.NodeState{dead, active}[kind-4])
				continue
			}
			change := []*api.TopologyChange{adding(fresh), drainingOf(id), removing(id), replacing(id, fresh)}[kind]
			untouched := proto.CloneOf(top)
			next, err := Apply(top, change)
			if !proto.Equal(top, untouched) {
				t.Fatal("Apply changed its argument")
			}
			if err != nil {
				continue
			}
			if !proto.Equal(next, must(t, top, change)) {
				t.Fatal("the same change gave two results")
			}
			if must(t, next, change) != next {
				t.Fatal("a repeated change changed something")
			}
			top = next
		}
	})
}

func TestChangesMoveLittle(t *testing.T) {
	for _, zones := range []int{1, 3} {
		for size := 6; size <= 24; size++ {
			top := cluster(t, size, zones)
			id := uint32(size + 1)
			if grown := must(t, top, adding(node(id, zones))); moves(top, grown) != loads(grown)[id] {
				t.Errorf("%d nodes, %d zones: adding a node of %d replicas copied %d", size, zones, loads(grown)[id], moves(top, grown))
			}
			if swapped := must(t, top, replacing(uint32(size-2), node(id, zones))); moves(top, swapped) != loads(top)[uint32(size-2)] {
				t.Errorf("%d nodes, %d zones: a replacement moved other nodes' replicas", size, zones)
			}
			for id, held := range loads(top) {
				if copied := moves(top, Mark(top, id, dead)); copied > held+2 {
					t.Errorf("%d nodes, %d zones: losing %d replicas copied %d", size, zones, held, copied)
				}
			}
		}
	}
}

func TestPartnersAreMixed(t *testing.T) {
	for _, zones := range []int{1, 3} {
		grown := cluster(t, 3, zones)
		for size := 4; size <= 24; size++ {
			grown = must(t, grown, adding(node(uint32(size), zones)))
			if size%3 != 0 {
				continue
			}
			for how, top := range map[string]*api.Topology{"made": cluster(t, size, zones), "grown": grown} {
				shared := map[[2]uint32]int{}
				for _, shard := range top.Shards {
					n := slices.Sorted(slices.Values(shard.Nodes))
					shared[[2]uint32{n[0], n[1]}]++
					shared[[2]uint32{n[0], n[2]}]++
					shared[[2]uint32{n[1], n[2]}]++
				}
				pairs := map[int]int{1: size * (size - 1) / 2, 3: size * size / 3}[zones]
				even := (3*manyShards + pairs - 1) / pairs
				if most := slices.Max(slices.Collect(maps.Values(shared))); most > even+2 {
					t.Errorf("%s with %d nodes, %d zones: two nodes share %d groups, where %d is even", how, size, zones, most, even)
				}
			}
		}
	}
}

func TestLeadersAreLevelAndStable(t *testing.T) {
	for _, zones := range []int{1, 3} {
		for size := 3; size <= 24; size += zones {
			top := cluster(t, size, zones)
			usual := Leaders(top, func(uint32) bool { return true })
			for down := range uint32(size + 1) { // 0 is nobody
				leaders := Leaders(top, func(n uint32) bool { return n != down })
				led, others := map[uint32]int{}, 0
				for g, leader := range leaders {
					if leader == down || !slices.Contains(Groups(top)[g].Nodes, leader) {
						t.Fatalf("group %d is led by %d, with %d down", g, leader, down)
					}
					if g < manyShards {
						led[leader]++
					}
					if usual[g] != down && usual[g] != leader {
						others++
					}
				}
				counts := slices.Collect(maps.Values(led))
				if slices.Max(counts) > slices.Min(counts)+1 || len(led) < size-1 {
					t.Errorf("%d nodes, %d zones, %d down: leaderships %v", size, zones, down, led)
				}
				// Only a handover can give work to nodes that shared no group with the dead one.
				if others > manyShards/size+2 {
					t.Errorf("%d nodes, %d zones, %d down: %d live leaders were replaced", size, zones, down, others)
				}
			}
		}
	}
}

func TestRefusals(t *testing.T) {
	top := cluster(t, 3, 1)
	for want, change := range map[string]*api.TopologyChange{
		"only 2 nodes are usable": removing(1),
		"add a node first":        drainingOf(1),
		"no node 9":               removing(9),
		"address of node 2":       adding(&api.Node{Id: 4, Address: "n2:7400"}),
		"already at n2:7400":      adding(&api.Node{Id: 2, Address: "x:1"}),
		"not host:port":           adding(&api.Node{Id: 4, Address: "x"}),
		"starts from 1":           replacing(1, nil),
		"not new":                 replacing(1, node(2, 1)),
		"either a serial":         revoking(nil),
		"hexadecimal":             revoking(&api.Revocation{Serial: "xyz"}),
		"unknown role":            revoking(&api.Revocation{Identity: "king:a", IssuedUpToUnix: 1}),
		"empty":                   nil,
	} {
		if _, err := Apply(top, change); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", change, err, want)
		}
	}
}

func TestAnAddressOutlivesItsNodeAndAnIDDoesNot(t *testing.T) {
	top := must(t, cluster(t, 3, 1), replacing(2, &api.Node{Id: 4, Address: "n2:7400"}))
	if got := Addresses(top); !slices.Equal(got, []string{"n1:7400", "n3:7400", "n2:7400"}) || top.Version != 2 {
		t.Errorf("version %d has addresses %v", top.Version, got)
	}
	if _, err := Apply(top, adding(&api.Node{Id: 2, Address: "n9:7400"})); err == nil {
		t.Error("a removed node came back")
	}
}

func TestRevocationsOfOneIdentityMerge(t *testing.T) {
	top := cluster(t, 3, 1)
	for _, upTo := range []int64{5, 9, 7} {
		top = must(t, top, revoking(&api.Revocation{Identity: "station:00800000A0001234", IssuedUpToUnix: upTo}))
	}
	want := &api.Revocation{Identity: "station:00800000a0001234", IssuedUpToUnix: 9}
	if len(top.Revoked) != 1 || !proto.Equal(top.Revoked[0], want) || top.Version != 3 {
		t.Errorf("version %d revokes %v", top.Version, top.Revoked)
	}
}

func TestALargeNewClusterGivesEachNodeFourShardsToLead(t *testing.T) {
	for size, each := range map[int]int{3: 4, 6: 4, 12: 4, 24: 4} {
		top, err := Genesis(cluster(t, size, 1).Nodes, 0, 40)
		if err != nil {
			t.Fatal(err)
		}
		led := map[uint32]int{}
		for _, leader := range Leaders(top, func(uint32) bool { return true })[:len(top.Shards)] {
			led[leader]++
		}
		for _, node := range top.Nodes {
			if led[node.Id] < each-1 || led[node.Id] > each+1 || len(top.Shards) != size*each {
				t.Fatalf("%d nodes lead %v", size, led)
			}
		}
	}
}
