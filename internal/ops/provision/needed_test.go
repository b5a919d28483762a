package provision

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// fiveNodes has a shard on the nodes 3, 4 and 5, and the metadata group on 1, 2 and 3. The first of each that answers leads it.
func fiveNodes(silent ...uint32) *api.ClusterStatus {
	top := &api.Topology{Shards: []*api.Placement{{Nodes: []uint32{3, 4, 5}}}, Metadata: &api.Placement{Nodes: []uint32{1, 2, 3}}}
	status := &api.ClusterStatus{Topology: top}
	for id := uint32(1); id <= 5; id++ {
		top.Nodes = append(top.Nodes, &api.Node{Id: id, State: api.NodeState_NODE_STATE_ACTIVE})
		n := &api.NodeStatus{Id: id}
		status.Nodes = append(status.Nodes, n)
		if slices.Contains(silent, id) {
			n.Error = "silent"
			continue
		}
		for group, p := range topology.Groups(top) {
			if slices.Contains(p.Nodes, id) {
				leader := p.Nodes[slices.IndexFunc(p.Nodes, func(id uint32) bool { return !slices.Contains(silent, id) })]
				n.Replicas = append(n.Replicas, &api.ReplicaStatus{Group: uint32(group), Leader: leader, Voters: p.Nodes, LastIndex: 9, Ready: true})
			}
		}
	}
	return status
}

func TestANodeIsKeptWhileAGroupNeedsIt(t *testing.T) {
	accepted := fiveNodes(4, 5)
	accepted.Nodes[2].Replicas[0].Voters = []uint32{3}
	leaderless := fiveNodes(4)
	for _, n := range leaderless.Nodes[2:] {
		if n.Error == "" {
			n.Replicas[0].Leader = 0
		}
	}
	emptied := fiveNodes(4, 5)
	emptied.Nodes[2].Replicas[0] = &api.ReplicaStatus{}
	for name, c := range map[string]struct {
		status *api.ClusterStatus
		want   []uint32
	}{
		"one node is down":                      {fiveNodes(4), nil},
		"two are, and the third still leads":    {fiveNodes(4, 5), []uint32{0}},
		"a majority answers, but waits":         {leaderless, []uint32{0}},
		"only an empty replica answers":         {emptied, []uint32{0}},
		"the loss has been accepted":            {accepted, nil},
		"too few answer to begin a group again": {fiveNodes(3, 4, 5), nil},
	} {
		if got := topology.GroupsNeeding(c.status, 4); !slices.Equal(got, c.want) {
			t.Errorf("%s: the groups %v need node 4", name, got)
		}
	}
}

func TestTheMovesAreNotDoneBeforeTheNewcomerRuns(t *testing.T) {
	status := fiveNodes(5)
	status.Topology.Nodes[4].State = api.NodeState_NODE_STATE_DEAD
	if m := movesOf(status.Topology, status.Nodes, 0); !m.done() {
		t.Errorf("an old node that is dead is waited for: %v", m)
	}
	if m := movesOf(status.Topology, status.Nodes, 5); m.done() || m.Absent != 5 {
		t.Errorf("with a newcomer that has never run: %v", m)
	}
}

func TestAForcedGroupHasRestartedOnlyOnceItHasALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		slow, err := AwaitRestart([]uint32{0, 1, 2}, func() (*api.ClusterStatus, error) {
			survivor := &api.NodeStatus{Id: 1}
			for group, fetch := range []time.Duration{15 * time.Second, 30 * time.Second, time.Hour} {
				r := &api.ReplicaStatus{Group: uint32(group), LastIndex: 9}
				if time.Since(began) >= fetch {
					r.Leader = survivor.Id
				}
				survivor.Replicas = append(survivor.Replicas, r)
			}
			return &api.ClusterStatus{Nodes: []*api.NodeStatus{survivor}}, nil
		})
		if err != nil || !slices.Equal(slow, []uint32{2}) {
			t.Errorf("the groups %v are said to lack a leader: %v", slow, err)
		}
	})
}

func TestARunningMemberIsNoNewcomer(t *testing.T) {
	status := fiveNodes(2, 5)
	old := topology.Find(status.Topology, 2)
	if !isOtherMember(status, old, 4) || isOtherMember(status, old, 5) {
		t.Error("only a node that does not run can be the newcomer of an interrupted try")
	}
	if old.State = api.NodeState_NODE_STATE_REMOVED; isOtherMember(status, old, 4) {
		t.Error("a replacement cannot be repeated once its newcomer runs")
	}
}

func TestANodeThatReturnsWhileGroupsWaitForItIsNotSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := Operator{StatusAbout: func(context.Context, uint32) (*api.ClusterStatus, error) { return fiveNodes(5), nil }}
		if up, err := o.upOrSpare(t.Context(), fiveNodes(4, 5), 4); !up || err != nil {
			t.Errorf("got %v and %v, want it to be up, and so drained first", up, err)
		}
	})
}

func TestAMemberIsNoNewcomerThoughTheOldNodeIsCutOffFromIt(t *testing.T) {
	o := Operator{StatusAbout: func(_ context.Context, id uint32) (*api.ClusterStatus, error) {
		status := fiveNodes(1)
		if id == 1 {
			status = fiveNodes(2, 3, 4, 5)
		}
		topology.Find(status.Topology, 2).Address = "two:7400"
		return status, nil
	}}
	if _, err := o.Replace(t.Context(), 1, "two:7400", ""); err == nil || !strings.Contains(err.Error(), "node 2 already runs") {
		t.Errorf("got %v", err)
	}
}
