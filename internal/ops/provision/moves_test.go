package provision

import (
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

// `cluster remove` would otherwise bar the node that has the last good copy.
func TestAMoveIsNotDoneWhileAFormerMemberMayHaveWhatTheOthersLack(t *testing.T) {
	members := []uint32{1, 2, 3}
	top := &api.Topology{Shards: []*api.Placement{{Nodes: members}}, Metadata: &api.Placement{Nodes: members}}
	for _, c := range []struct{ damaged, kept, done bool }{{false, true, true}, {true, false, true}, {true, true, false}} {
		nodes := []*api.NodeStatus{{Id: 4}}
		if c.kept {
			nodes[0].Replicas = []*api.ReplicaStatus{{Group: 0}}
		}
		for _, id := range members {
			nodes = append(nodes, &api.NodeStatus{Id: id, Replicas: []*api.ReplicaStatus{
				{Group: 0, Ready: true, Voters: members, Damaged: c.damaged}, {Group: 1, Ready: true, Voters: members},
			}})
		}
		if m := movesOf(top, nodes, 0); (m.Settled == m.Groups) != c.done || (m.Lender == 0) != c.done {
			t.Errorf("%+v: %v", c, m)
		}
	}
}

func TestANewcomerDoesNotWaitForTheChildOfALostParent(t *testing.T) {
	both := []uint32{4, 5}
	top := &api.Topology{MetadataGroup: 1, Metadata: &api.Placement{Nodes: both}, Shards: []*api.Placement{
		{Nodes: both, State: api.ShardState_SHARD_STATE_SEALED, Children: []uint32{2, 3}}, {State: api.ShardState_SHARD_STATE_NONE}, {Nodes: both}, {Nodes: both},
	}}
	for _, parentLost := range []bool{true, false} {
		nodes := []*api.NodeStatus{{Id: 4, Replicas: []*api.ReplicaStatus{{Group: 2, LastIndex: 9, Leader: 4, Voters: []uint32{4}}}}, {Id: 5}}
		for _, n := range nodes {
			n.Replicas = append(n.Replicas, &api.ReplicaStatus{Group: 1, Ready: true, Voters: both, LastIndex: 9})
			if !parentLost {
				n.Replicas = append(n.Replicas, &api.ReplicaStatus{Ready: true, Voters: both, LastIndex: 9})
			}
		}
		if m := movesOf(top, nodes, 5); m.done() != parentLost {
			t.Errorf("the parent is lost: %v; %v", parentLost, m)
		}
	}
}

func TestAGrowthIsNotDoneWhileADeadNodeLacksItsVote(t *testing.T) {
	five := []uint32{1, 2, 3, 4, 5}
	top := &api.Topology{Metadata: &api.Placement{Nodes: five}, Nodes: []*api.Node{{Id: 5, State: api.NodeState_NODE_STATE_DEAD}}}
	for _, voters := range [][]uint32{five[:4], five} {
		var nodes []*api.NodeStatus
		for _, id := range five[:4] {
			nodes = append(nodes, &api.NodeStatus{Id: id, Replicas: []*api.ReplicaStatus{{Ready: true, Leader: 1, Voters: voters}}})
		}
		m := movesOf(top, nodes, 0)
		if m.awaitVoters(top, nodes, len(five)); m.done() != (len(voters) == len(five)) || m.done() == (m.Absent == 5) {
			t.Errorf("with the voters %v: %v", voters, m)
		}
	}
}

func TestMovesDoNotWaitForASplitThatWaitsForADeadNode(t *testing.T) {
	five := []uint32{1, 2, 3, 4, 5}
	child := &api.Placement{Nodes: five, State: api.ShardState_SHARD_STATE_PENDING}
	top := &api.Topology{MetadataGroup: 1, Metadata: &api.Placement{Nodes: five}, Shards: []*api.Placement{
		{Nodes: five, State: api.ShardState_SHARD_STATE_SPLITTING, Children: []uint32{2, 3}}, {State: api.ShardState_SHARD_STATE_NONE}, child, child,
	}}
	for _, c := range []struct {
		fifth        api.NodeState
		copied, done bool
	}{{api.NodeState_NODE_STATE_DEAD, true, true}, {api.NodeState_NODE_STATE_DEAD, false, false}, {api.NodeState_NODE_STATE_ACTIVE, true, false}} {
		top.Nodes = []*api.Node{{Id: 5, State: c.fifth}}
		var nodes []*api.NodeStatus
		for _, id := range five {
			nodes = append(nodes, &api.NodeStatus{Id: id, Replicas: []*api.ReplicaStatus{
				{Ready: id != 4 || c.copied, Voters: five, LastIndex: 9}, {Group: 1, Ready: true, Voters: five, LastIndex: 9},
			}})
		}
		if m := movesOf(top, nodes, 4); m.done() != c.done {
			t.Errorf("%+v: %v", c, m)
		}
	}
}

func TestMovesNameTheNodeThatTheyWaitFor(t *testing.T) {
	top := &api.Topology{Metadata: &api.Placement{Nodes: []uint32{1, 2, 3}}}
	for state, says := range map[api.NodeState]string{api.NodeState_NODE_STATE_ACTIVE: "node 3 to catch up", api.NodeState_NODE_STATE_DEAD: "node 3 to answer"} {
		top.Nodes = []*api.Node{{Id: 3, State: state}}
		voter := []*api.ReplicaStatus{{Ready: true, Voters: []uint32{1, 2, 4}}}
		if m := movesOf(top, []*api.NodeStatus{{Id: 1, Replicas: voter}, {Id: 2, Replicas: voter}}, 0); m.done() || !strings.Contains(m.String(), says) {
			t.Errorf("node 3 is %v: %v", state, m)
		}
	}
}
