package searcher

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

func TestEachShardIsAskedAboutOnceOrElseOfAllItsNodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shards := make([]holders, rapid.IntRange(0, 40).Draw(t, "shards"))
		for i := range shards {
			nodes := rapid.SliceOfNDistinct(rapid.Uint32Range(2, 12), 1, 5, rapid.ID).Draw(t, "nodes")
			ready := rapid.IntRange(0, len(nodes)).Draw(t, "ready")
			shards[i] = holders{3 * i, rapid.SampledFrom(nodes).Draw(t, "leader"), nodes[:ready], nodes[ready:]}
		}
		asks := cover(1, shards)
		for _, h := range shards {
			var asked []uint32
			for _, a := range asks {
				if a.shards.has(h.shard) {
					asked = append(asked, a.peer)
				}
			}
			if slices.Sort(asked); len(h.ready) == 0 && !slices.Equal(asked, slices.Sorted(slices.Values(h.others))) ||
				len(h.ready) > 0 && (len(asked) != 1 || !slices.Contains(h.ready, asked[0])) {
				t.Fatalf("about %+v it asks %v", h, asked)
			}
		}
	})
}

func TestAThirdOfThePeersAreSparedAndNoneIsAskedByAll(t *testing.T) {
	for _, size := range []int{3, 6, 12, 24, 48} {
		var nodes []*api.Node
		for id := range uint32(size) {
			nodes = append(nodes, &api.Node{Id: id + 1, Address: fmt.Sprintf("node%d:1", id)})
		}
		top, err := topology.Genesis(nodes, topology.ShardsFor(size), 40)
		if err != nil {
			t.Fatal(err)
		}
		total, askedBy := 0, map[uint32]int{}
		for _, n := range nodes {
			var elsewhere []holders
			for shard, p := range top.Shards {
				if !slices.Contains(p.Nodes, n.Id) {
					elsewhere = append(elsewhere, holders{shard: shard, leader: p.Nodes[0], ready: p.Nodes})
				}
			}
			for _, a := range cover(n.Id, elsewhere) {
				total, askedBy[a.peer] = total+1, askedBy[a.peer]+1
			}
		}
		most := 0
		for _, n := range askedBy {
			most = max(most, n)
		}
		t.Logf("%d nodes: each asks %.1f, and the busiest is asked by %d", size, float64(total)/float64(size), most)
		if 3*total > 2*size*(size-1) || size > 3 && most == size-1 {
			t.Errorf("%d nodes send %d lists, and one gets %d", size, total, most)
		}
	}
}
