package provision

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// Moves says how far the replicas are from their placement.
type Moves struct {
	Settled, Groups int
	// Absent is an active node, or the newcomer, that does not answer, or 0.
	Absent uint32
	// Lender is a node that keeps a replica which has moved, because the new ones are damaged, or 0.
	Lender uint32
	// Cut is two nodes that answer, of which the first does not hear the second, or zeros.
	Cut [2]uint32
	// Lost counts the groups of which no node has any data, and their unsettled children. They wait for an operator.
	Lost int
	// Behind is a node that answers, and has a replica that has not caught up, or 0.
	Behind uint32
	// SplitsAwait is a dead node without which no split goes on, or 0. The moves do not wait for those.
	SplitsAwait uint32
	// awaited says that the newcomer, or a node that a growth needs, has yet to be marked active, and heldBack that it answers all the same.
	awaited, heldBack bool
}

func (m Moves) done() bool { return m.Settled+m.Lost == m.Groups && !m.awaited }

func (m Moves) String() string {
	text := fmt.Sprintf("%d of %d groups are in place", m.Settled, m.Groups)
	if m.heldBack {
		text += fmt.Sprintf("; node %d answers, and `reweave status` says why if it goes on getting no replicas", m.Absent)
	} else if m.Absent != 0 {
		text += fmt.Sprintf("; waiting for node %d to answer", m.Absent)
	} else if m.Behind != 0 && !m.done() {
		text += fmt.Sprintf("; waiting for node %d to catch up, and `reweave status` says why if that lasts", m.Behind)
	}
	if m.SplitsAwait != 0 {
		text += fmt.Sprintf("; the splits go on once node %d is started or replaced", m.SplitsAwait)
	}
	if m.Cut[0] != 0 && !m.done() {
		text += fmt.Sprintf("; node %d does not hear node %d, and no replica catches up over that link until it is mended", m.Cut[0], m.Cut[1])
	}
	if m.Lender != 0 {
		text += fmt.Sprintf("; waiting for damaged replicas to be mended, since node %d may have the last good copy", m.Lender)
	}
	if m.Lost != 0 {
		text += fmt.Sprintf("; %d have no data in reach, or their parents have none: start the nodes that had them, or run `reweave cluster accept-loss` once as many nodes run as a group has replicas", m.Lost)
	}
	return text
}

// Wait returns once every group is on the nodes that the topology names.
func (o Operator) Wait(ctx context.Context) error {
	var last Moves
	for {
		// The newest topology that this client has seen holds its own changes,
		// which the node that gives the status may not have applied yet.
		t, err := o.Admin.Topology(ctx)
		if err != nil {
			return err
		}
		status, err := o.Admin.GetStatus(ctx, &api.StatusRequest{})
		if err != nil {
			return err
		}
		m := movesOf(t, status.Nodes, o.Newcomer)
		m.awaitVoters(t, status.Nodes, o.Voters)
		if m != last && o.Progress != nil {
			o.Progress(m)
		}
		last = m
		if m.done() {
			return nil
		}
		select {
		case <-time.After(500 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("%s, and the moves go on: %w", m, ctx.Err())
		}
	}
}

// movesOf counts a group as settled when each of its active nodes is a ready
// voter, and knows of no voter outside the placement. If one is damaged, no other node may still have a replica.
func movesOf(t *api.Topology, nodes []*api.NodeStatus, newcomer uint32) Moves {
	groups := topology.Groups(t)
	m := Moves{Groups: len(groups)}
	replicas := map[[2]uint32]*api.ReplicaStatus{}
	for _, n := range nodes {
		if n.Error != "" && topology.Find(t, n.Id).GetState() == api.NodeState_NODE_STATE_ACTIVE {
			m.Absent = n.Id
		}
		for _, other := range nodes {
			if other.Error == "" && slices.Contains(n.Unheard, other.Id) {
				m.Cut = [2]uint32{n.Id, other.Id}
			}
		}
		for _, r := range n.Replicas {
			replicas[[2]uint32{r.Group, n.Id}] = r
		}
	}
	if topology.Find(t, newcomer).GetState() == api.NodeState_NODE_STATE_DEAD {
		m.Absent, m.awaited = newcomer, true
		m.heldBack = topology.Answers(&api.ClusterStatus{Nodes: nodes}, newcomer)
	}
	allAnswer := m.Absent == 0
	for g, placement := range groups {
		unplaced := func(id uint32) bool { return !slices.Contains(placement.Nodes, id) }
		var ready, wanted int
		var dead, behind uint32
		for _, id := range placement.Nodes {
			if topology.Find(t, id).GetState() == api.NodeState_NODE_STATE_DEAD {
				dead = id
				continue // it stays placed only while no other node can take its place
			}
			wanted++
			if r := replicas[[2]uint32{uint32(g), id}]; r.GetReady() && slices.Contains(r.Voters, id) && !slices.ContainsFunc(r.Voters, unplaced) {
				ready++
			} else if !r.GetCurrent() && !r.GetReady() {
				behind = cmp.Or(behind, id)
			}
		}
		unborn := placement.State == api.ShardState_SHARD_STATE_PENDING && !hasData(nodes, g)
		settled := ready == wanted && placement.State != api.ShardState_SHARD_STATE_SPLITTING
		switch {
		case dead != 0 && (unborn || ready == wanted && !settled):
			// A split needs every placed node, and that one's replacement may be the operator's next command.
			settled, m.SplitsAwait = true, dead
		case ready == wanted || unborn:
		case behind != 0:
			m.Behind = cmp.Or(m.Behind, behind)
		default: // a voter that is leaving stays until the dead node can take its vote
			m.Absent = cmp.Or(m.Absent, dead)
		}
		damaged := slices.ContainsFunc(placement.Nodes, func(id uint32) bool { return replicas[[2]uint32{uint32(g), id}].GetDamaged() })
		if i := slices.IndexFunc(nodes, func(n *api.NodeStatus) bool { return unplaced(n.Id) && replicas[[2]uint32{uint32(g), n.Id}] != nil }); damaged && i >= 0 {
			m.Lender = nodes[i].Id
		} else if settled {
			m.Settled++
		} else if newcomer != 0 && allAnswer && (nothingToMove(t, nodes, g) || hasLostParent(t, nodes, g)) {
			m.Lost++
		}
	}
	return m
}

// awaitVoters holds a growth open for a dead node, which gets its vote only once it is back.
func (m *Moves) awaitVoters(t *api.Topology, nodes []*api.NodeStatus, voters int) {
	for _, n := range nodes {
		for _, r := range n.Replicas {
			groups := topology.Groups(t)
			if r.Leader != n.Id || len(r.Voters) >= voters || int(r.Group) >= len(groups) {
				continue
			}
			for _, id := range groups[r.Group].Nodes {
				if topology.Find(t, id).GetState() == api.NodeState_NODE_STATE_DEAD {
					m.Absent, m.awaited = id, true
				}
			}
		}
	}
}

// nothingToMove is false during a drain, whose end may bar a node that has the group.
func nothingToMove(t *api.Topology, nodes []*api.NodeStatus, group int) bool {
	return topology.Groups(t)[group].State != api.ShardState_SHARD_STATE_PENDING &&
		!slices.ContainsFunc(t.Nodes, func(n *api.Node) bool { return n.State == api.NodeState_NODE_STATE_DRAINING }) &&
		!hasData(nodes, group)
}

func hasData(nodes []*api.NodeStatus, group int) bool {
	filled := func(r *api.ReplicaStatus) bool { return int(r.Group) == group && r.LastIndex > 0 }
	return slices.ContainsFunc(nodes, func(n *api.NodeStatus) bool { return slices.ContainsFunc(n.Replicas, filled) })
}

// hasLostParent is for a child, which may get no new replica until its parent's loss has been accepted.
func hasLostParent(t *api.Topology, nodes []*api.NodeStatus, group int) bool {
	parent := slices.IndexFunc(t.Shards, func(p *api.Placement) bool { return slices.Contains(p.Children, uint32(group)) })
	return parent >= 0 && nothingToMove(t, nodes, parent)
}

// WaitingGroups returns each group that has no leader, with the reason that its
// fullest replica gives: an empty one cannot know which node is missing.
func WaitingGroups(status *api.ClusterStatus) map[uint32]string {
	fullest, led := map[uint32]*api.ReplicaStatus{}, map[uint32]bool{}
	for _, n := range status.Nodes {
		for _, r := range n.Replicas {
			if best := fullest[r.Group]; r.Waiting != "" && (best == nil || r.LastIndex > best.LastIndex) {
				fullest[r.Group] = r
			}
			led[r.Group] = led[r.Group] || r.Leader == n.Id
		}
	}
	waiting := map[uint32]string{}
	for group, r := range fullest {
		if !led[group] {
			waiting[group] = r.Waiting
		}
	}
	for group := range topology.Groups(status.Topology) {
		if topology.Lost(status, group) {
			waiting[uint32(group)] = "no node that answers has a replica of it"
		}
	}
	return waiting
}

// StuckGroups returns the groups that go on waiting for longer than an election
// takes. Only those are worth the risk of AcceptLoss.
func StuckGroups(ctx context.Context, admin *client.Client) (map[uint32]string, error) {
	const looks = 3
	var stuck map[uint32]string
	for look := 1; ; look++ {
		status, err := admin.GetStatus(ctx, &api.StatusRequest{})
		if err != nil {
			return nil, err
		}
		waiting := WaitingGroups(status)
		maps.DeleteFunc(waiting, func(group uint32, _ string) bool { return look > 1 && stuck[group] == "" })
		stuck = waiting
		if len(stuck) == 0 || look == looks {
			return stuck, nil
		}
		time.Sleep(time.Second)
	}
}
