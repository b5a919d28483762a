package routing

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/mesh"
)

// The metadata group may be down, and a child may lose its leader again.
func TestAChildsLeaderSealsItsParentForGood(t *testing.T) {
	top, err := topology.Genesis([]*api.Node{{Id: 1, Address: "a:1"}, {Id: 2, Address: "b:1"}, {Id: 3, Address: "c:1"}}, 2, 20)
	if err != nil {
		t.Fatal(err)
	}
	v := newView(1, func() *api.Topology { return top }, mesh.New(mesh.Config{}))
	expect := func(when string, live ...int) {
		t.Helper()
		if got := v.Map().Live(); !slices.Equal(got, live) {
			t.Errorf("%s, shards %v are live, and not %v", when, got, live)
		}
	}
	split := func(shard uint32) {
		if top, err = topology.Apply(top, &api.TopologyChange{Change: &api.TopologyChange_Split{Split: &api.Split{Shards: []uint32{shard}}}}); err != nil {
			t.Fatal(err)
		}
	}
	v.Hear(2, &peerpb.Beacon{Leads: []*peerpb.Lead{{Group: 4, Term: 2}}})
	expect("before it has heard of the children", 0, 1)
	split(0)
	expect("once it has", 1, 3, 4)
	v.Forget(2)
	split(1)
	expect("with a newer topology, and no leader", 1, 3, 4)
	v.NoteSealed(1)
	expect("once its own replica is sealed", 3, 4, 5, 6)
}
