package topology

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/shard/codec"
)

func splitOf(shards ...uint32) *api.TopologyChange {
	return &api.TopologyChange{Change: &api.TopologyChange_Split{Split: &api.Split{Shards: shards}}}
}

func orFail(t *testing.T) func(*api.Topology, error) *api.Topology {
	return func(top *api.Topology, err error) *api.Topology {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return top
	}
}

func numbered(id int) *api.Node { return &api.Node{Id: uint32(id), Address: fmt.Sprintf("n%d:1", id)} }

// splitAll carries out every split in its turn.
func splitAll(t *testing.T, top *api.Topology, shards []int) *api.Topology {
	for _, number := range shards {
		top = orFail(t)(Apply(top, splitOf(uint32(number))))
	}
	for len(inState(top, splitting)) > 0 {
		var due []int
		busy := map[uint32]bool{}
		for number, p := range top.Shards {
			if DueToSplit(top, number) {
				due = append(due, number)
				for _, node := range p.Nodes {
					if busy[node] {
						t.Fatalf("node %d has two splits at once", node)
					}
					busy[node] = true
				}
			}
		}
		top = orFail(t)(Seal(top, uint32(due[0]), top.Shards[due[0]].Children))
	}
	return top
}

func TestEveryKeyLiesInTheRangeOfItsLiveShard(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		first := 1 + random.IntN(7)
		top := orFail(t)(Genesis([]*api.Node{numbered(1), numbered(2), numbered(3), numbered(4)}, first, 20))
		for range 5 {
			before := shardmap.Of(top)
			top = splitAll(t, top, slices.DeleteFunc(slices.Clone(before.Live()), func(int) bool { return random.IntN(2) == 0 }))
			m := shardmap.Of(top)
			if Groups(top)[first] != top.Metadata || MetadataGroup(top) != first || m.Has(first) {
				t.Fatalf("seed %d: the metadata group has lost its number", seed)
			}
			for range 200 {
				key := random.Uint64()
				number := m.OfKey(key)
				if part, of := m.Range(number); codec.Spread(key, of) != part || !slices.Contains(m.Live(), number) || !slices.Contains(m.Lineage(number), before.OfKey(key)) {
					t.Fatalf("seed %d: key %x went from shard %d to %d", seed, key, before.OfKey(key), number)
				}
			}
		}
	}
}

func TestASplitClusterGrowsEvenly(t *testing.T) {
	top := orFail(t)(Genesis([]*api.Node{numbered(1), numbered(2), numbered(3)}, 12, 20))
	top = splitAll(t, top, shardmap.Of(top).Live())
	for id := 4; id <= 12; id++ {
		top = orFail(t)(Apply(top, &api.TopologyChange{Change: &api.TopologyChange_Add{Add: numbered(id)}}))
	}
	top = splitAll(t, top, shardmap.Of(top).Live())
	replicas, leads, leaders := map[uint32]int{}, map[uint32]int{}, Leaders(top, func(uint32) bool { return true })
	for _, number := range shardmap.Of(top).Live() {
		leads[leaders[number]]++
		for _, node := range top.Shards[number].Nodes {
			replicas[node]++
		}
	}
	for _, n := range top.Nodes {
		if replicas[n.Id] != 12 || leads[n.Id] != 4 {
			t.Errorf("node %d has %d live shards, and leads %d", n.Id, replicas[n.Id], leads[n.Id])
		}
	}
}

func TestSplitsThatAreRefusedOrRepeated(t *testing.T) {
	top := orFail(t)(Genesis([]*api.Node{numbered(1), numbered(2), numbered(3)}, 2, 20))
	asked := orFail(t)(Apply(top, splitOf(1, 1)))
	if len(asked.Shards) != 5 || orFail(t)(Apply(asked, splitOf(1))) != asked {
		t.Errorf("a repeat changed something: %v", asked)
	}
	for want, shards := range map[string][]uint32{"no shard is named": nil, "no shard 2": {2}, "no shard 5": {0, 5}, "not begun": {3}} {
		if _, err := Apply(asked, splitOf(shards...)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("splitting %v: %v", shards, err)
		}
	}
}

func TestARestoredClusterKeepsItsSplits(t *testing.T) {
	nodes := []*api.Node{numbered(1), numbered(2), numbered(3)}
	lost := orFail(t)(Apply(splitAll(t, orFail(t)(Genesis(nodes, 2, 20)), []int{0}), splitOf(3)))
	top := orFail(t)(Restored(lost, nodes, 0))
	if got := shardmap.Of(top).Live(); !slices.Equal(got, []int{1, 3, 4}) || !DueToSplit(top, 3) {
		t.Errorf("shards %v are live", got)
	}
	for number, p := range Groups(top) {
		if len(p.Nodes) != Replicas || slices.Min(p.Nodes) < 100 {
			t.Errorf("group %d is on nodes %v", number, p.Nodes)
		}
	}
}
