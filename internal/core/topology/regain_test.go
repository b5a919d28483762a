package topology

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shardmap"
)

func TestALostSplitIsRegainedOnlyUnderUnusedNumbers(t *testing.T) {
	top := orFail(t)(Genesis([]*api.Node{{Id: 1, Address: "a:1"}, {Id: 2, Address: "b:1"}, {Id: 3, Address: "c:1"}}, 3, 40))
	refused := func(parent uint32, children ...uint32) {
		t.Helper()
		if _, err := Regain(top, parent, children); err == nil {
			t.Errorf("shard %d was given the children %v", parent, children)
		}
	}
	refused(2, 8, 9) // there has been no loss
	top.Version, top.Level = Overruling(1, time.Unix(1_800_000_000, 0)), Third
	refused(2, 8, 9)
	top.Level = Fourth
	refused(2, 3, 4) // 3 is the metadata group
	top = orFail(t)(Regain(top, 2, []uint32{8, 9}))
	refused(2, 10, 11)
	refused(5, 10, 11)
	refused(0, 7, 8)
	refused(0, 3, 4)
	refused(0, MaxGroups-1, MaxGroups)
	top = orFail(t)(Regain(top, 0, []uint32{4, 5}))
	if live := shardmap.Of(top).Live(); !slices.Equal(live, []int{1, 4, 5, 8, 9}) {
		t.Errorf("the live shards are %v", live)
	}
	if silent := (&api.ClusterStatus{Topology: top}); Lost(silent, 6) || !Lost(silent, 3) {
		t.Error("an unused number counts as lost, or the metadata group does not")
	}
	if err := split(top, []uint32{1}); err != nil || !slices.Equal(top.Shards[1].Children, []uint32{10, 11}) {
		t.Errorf("a new split has the children %v: %v", top.Shards[1].Children, err)
	}
}
