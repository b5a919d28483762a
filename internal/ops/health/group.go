package health

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// Group describes a shard, or the metadata group, as all its replicas see it.
type Group struct {
	ID       uint32 `json:"id"`
	Metadata bool   `json:"metadata,omitempty"`
	State    State  `json:"state"`
	// A shard that is Sealed has been split. It takes no reports, and keeps its feeds for consumers and
	// its accounts for reports. One that has Children and is not sealed is splitting.
	Sealed   bool     `json:"sealed,omitempty"`
	Children []uint32 `json:"children,omitempty"`
	// Leader is a node that says that it leads and serves, or 0. A
	// follower's word is not taken: it names a dead leader until the next election.
	Leader uint32 `json:"leader"`
	// Full means that the shard refuses reports, since its leader's disk is full
	// or too few followers' have room.
	Full bool `json:"full,omitempty"`
	// Stalled means that the shard refuses reports, since what its leader writes does not commit, whatever the cause.
	Stalled bool `json:"stalled,omitempty"`
	// SplitLost means that the shard refuses reports, since it was split in a history that an accepted loss has overruled.
	SplitLost bool `json:"split_lost,omitempty"`
	// Shut means that the shard refuses reports until an operator finishes its recovery.
	Shut bool `json:"shut,omitempty"`
	// Placed are the nodes that should hold the group, and Ready those of them
	// whose replica is trusted and caught up.
	Placed  []uint32 `json:"placed"`
	Ready   []uint32 `json:"ready"`
	Waiting []Wait   `json:"waiting"`
	// Furthest is the replica whose totals are newest, or nil if none answered.
	Furthest *api.ReplicaStatus `json:"-"`

	splitting bool     // the topology has yet to say that its children serve
	elected   bool     // some node is the leader, though it may not be able to serve yet
	spare     int      // how many of its voters it could lose
	majority  int      // of its voters, if a replica that could be vouched for has said
	vouchable []uint32 // the nodes whose replicas would go on at an operator's word
	leaving   []uint32 // its leader's voters that are not placed
	voters    []uint32 // as any replica has them. A node that is marked dead leaves Placed at once, but these only under a leader.
}

// longestCommit is well past the wait at which a leader begins to refuse reports, so that a hiccup is no problem.
const longestCommit = 3 * timing.CommitWait

func (g Group) takesReports() bool { return !g.Metadata && !g.Sealed }

// mayNeed reports whether a node may have a vote in the group. Any may, if no replica that answers knows.
func (g Group) mayNeed(node uint32) bool {
	return len(g.voters) == 0 || slices.Contains(g.voters, node) || slices.Contains(g.Placed, node)
}

// Wait is what one node's replica waits for.
type Wait struct {
	Node uint32 `json:"node"`
	For  string `json:"for"`
}

func groupsOf(status *api.ClusterStatus) []Group {
	placements := topology.Groups(cmp.Or(status.Topology, new(api.Topology)))
	groups := make([]Group, len(placements))
	for i, p := range placements {
		groups[i] = Group{ID: uint32(i), Metadata: i == topology.MetadataGroup(status.Topology), Sealed: p.GetState() == api.ShardState_SHARD_STATE_SEALED, Children: p.GetChildren(),
			Placed: append([]uint32{}, p.GetNodes()...), Ready: []uint32{}, Waiting: []Wait{}}
	}
	leaderTerm := make([]uint64, len(groups))
	views := make([]map[uint32]*api.ReplicaStatus, len(groups)) // by node
	roomy := map[uint32]bool{}
	slowLeaders := map[uint32]uint32{} // by group
	for _, node := range status.Nodes {
		roomy[node.Id] = node.Error == "" && !node.DiskFull || node.Slow != nil && !node.Slow.DiskFull
		for _, group := range node.Slow.GetLeads() {
			slowLeaders[group] = node.Id
		}
		for _, r := range node.Replicas {
			if int(r.Group) >= len(groups) {
				continue
			}
			g := &groups[r.Group]
			if views[r.Group] == nil {
				views[r.Group] = map[uint32]*api.ReplicaStatus{}
			}
			views[r.Group][node.Id] = r
			g.elected = g.elected || r.Leader == node.Id
			if r.Leader == node.Id && isCurrent(r) && r.Term >= leaderTerm[r.Group] {
				g.Leader, leaderTerm[r.Group] = node.Id, r.Term
				g.Stalled = r.CommitWaitS > longestCommit.Seconds()
				// Both topologies must lack the split, since either may be a moment old.
				g.SplitLost = len(r.UnknownChildren) > 0 && !slices.Equal(r.UnknownChildren, g.Children)
			}
			if r.Ready && slices.Contains(g.Placed, node.Id) {
				g.Ready = append(g.Ready, node.Id)
			}
			g.voters = append(g.voters, r.Voters...)
			if r.Vouchable {
				g.vouchable, g.majority = append(g.vouchable, node.Id), max(g.majority, quorum.Majority(max(len(r.Voters), quorum.MinSize)))
			}
			if r.Waiting != "" {
				g.Waiting = append(g.Waiting, Wait{node.Id, r.Waiting})
			}
			if g.Furthest == nil || byProgress(r, g.Furthest) > 0 {
				g.Furthest = r
			}
		}
	}
	for i := range groups {
		g := &groups[i]
		if g.Leader == 0 && len(g.Ready) == len(g.Placed) {
			g.Leader = g.Furthest.GetLeader() // it changed hands between two nodes' answers
		}
		g.Leader = cmp.Or(g.Leader, leaderSinceItAnswered(views[i]), slowLeaders[g.ID])
		if len(g.vouchable) == 1 && besideEmptyVoter(g.vouchable[0], views[i]) {
			g.majority = 1
		}
		g.leaving = slices.DeleteFunc(slices.Clone(views[i][g.Leader].GetVoters()), func(node uint32) bool { return slices.Contains(g.Placed, node) })
		g.spare = spareVoters(g.Leader, views[i], status.Nodes)
		if g.Leader != 0 && g.takesReports() {
			fullFollower := slices.ContainsFunc(g.Ready, func(node uint32) bool { return !roomy[node] })
			roomyFollowers := slices.DeleteFunc(slices.Clone(g.Placed), func(node uint32) bool { return node == g.Leader || !roomy[node] })
			g.Full = !roomy[g.Leader] || fullFollower && 1+len(roomyFollowers) < quorum.Majority(len(g.Placed))
		}
		g.Shut = g.takesReports() && topology.Shut(status.Topology, i)
		switch {
		case g.Leader == 0 || g.Shut || g.Full || g.Stalled || g.SplitLost:
			g.State = Unavailable
		case len(g.Ready) < len(g.Placed) || len(g.leaving) > 0:
			g.State = Degraded
		default:
			g.State = Healthy
		}
	}
	return slices.DeleteFunc(followSplits(groups), func(g Group) bool { return topology.Unused(placements[g.ID]) })
}

// isCurrent also holds during a change of membership, in which a leader serves though it is not ready.
func isCurrent(r *api.ReplicaStatus) bool { return r.GetCurrent() || r.GetReady() }

// leaderSinceItAnswered returns a node that took over after it gave its status, or 0. A current replica of the newest term shows that.
func leaderSinceItAnswered(views map[uint32]*api.ReplicaStatus) uint32 {
	var newest uint64
	for _, r := range views {
		newest = max(newest, r.Term)
	}
	for _, r := range views {
		if own := views[r.Leader]; isCurrent(r) && r.Term == newest && own != nil && own.Term < newest {
			return r.Leader
		}
	}
	return 0
}

// followSplits leaves out the children that have not begun. The topology calls a parent sealed only once its children
// serve. But it has taken no report since the first replica of a child began, and from then on all depends on them.
func followSplits(groups []Group) []Group {
	var unborn []uint32
	for i := range groups {
		g := &groups[i]
		if g.splitting = len(g.Children) > 0 && !g.Sealed; g.splitting {
			g.Sealed = slices.ContainsFunc(g.Children, func(child uint32) bool { return int(child) < len(groups) && groups[child].Furthest != nil })
		}
		if !g.Sealed {
			unborn = append(unborn, g.Children...)
		}
	}
	return slices.DeleteFunc(groups, func(g Group) bool { return slices.Contains(unborn, g.ID) })
}

// besideEmptyVoter says whether a node is one of two voters, and the other has no log. An empty replica takes no word, and needs none.
func besideEmptyVoter(node uint32, views map[uint32]*api.ReplicaStatus) bool {
	voters := views[node].Voters
	return len(voters) == 2 && slices.ContainsFunc(voters, func(id uint32) bool { return views[id] != nil && views[id].LastIndex == 0 })
}
