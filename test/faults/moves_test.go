//go:build faults && linux

package faults

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/ops/provision"
)

func (r *rig) nextAddress() string { return r.address(uint32(len(r.nodes) + 1)) }

// join starts a node that the operator has just put in the topology.
func (r *rig) join(id uint32, err error) *node {
	r.must(err)
	n := r.newNode(id)
	n.boot()
	r.witness(n)
	return n
}

func (r *rig) addNode() *node { return r.join(r.operator().Add(r.ctx, r.nextAddress(), "")) }

func (r *rig) awaitMoves() {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.ctx, 2*patience)
	defer cancel()
	start := time.Now()
	err := r.operator().Wait(ctx)
	for _, n := range r.nodes {
		n.requireNoCrash()
	}
	r.must(err)
	r.note("after %v: every group is in place", time.Since(start).Round(time.Millisecond))
}

// removeNode takes a node out, and then ends it if it has not ended itself.
func (r *rig) removeNode(n *node) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.ctx, 2*patience)
	defer cancel()
	r.note("remove node %d", n.id)
	r.must(r.operator().Remove(ctx, n.id))
	n.process.Kill()
	n.wanted = false
	r.awaitMoves()
}

func (r *rig) wantReplicas(n *node, want int) {
	r.Helper()
	t, err := r.admin.Topology(r.ctx)
	r.must(err)
	got := 0
	for _, p := range t.Shards {
		if slices.Contains(p.Nodes, n.id) {
			got++
		}
	}
	if got != want {
		r.Errorf("node %d has %d shards, want %d", n.id, got, want)
	}
}

// TestEveryNodeReplaced ends with none of the nodes that the clients were given.
func TestEveryNodeReplaced(t *testing.T) {
	run(t, setup{turn: prompt}, func(r *rig) {
		from := time.Now()
		for _, old := range r.shuffled() {
			fresh := r.addNode()
			r.awaitMoves()
			r.wantReplicas(fresh, r.shards*topology.Replicas/4)
			r.await("the new node leads shards", patience, func() bool { return fresh.leads() > 0 })
			r.must(r.operator().Drain(r.ctx, old.id))
			r.awaitMoves()
			r.wantReplicas(old, 0)
			r.removeNode(old)
			r.awaitService(audit.Deadline)
		}
		if worst := r.history.WorstAck(from, time.Now()); worst > failoverTarget {
			r.Errorf("a station waited %v during planned moves", worst)
		}
	})
}

func TestDeadNodeReplaced(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		dead, second, _ := r.three()
		r.kill(dead)
		time.Sleep(2 * time.Second)
		fresh := r.join(r.operator().Replace(r.ctx, dead.id, r.nextAddress(), ""))
		r.awaitMoves()
		r.wantReplicas(fresh, r.shards)
		r.awaitReady(r.shuffled()...)

		// The old node comes back unbidden, and the new one must carry a failure.
		r.must(dead.process.Start())
		time.Sleep(3 * time.Second)
		r.kill(second)
		time.Sleep(2 * time.Second)
		r.awaitService(audit.Deadline)
		second.start()
		r.awaitReady(r.shuffled()...)
	})
}

func TestDeadNodeRebuiltElsewhere(t *testing.T) {
	run(t, setup{nodes: 4, serveFlags: []string{"--dead-after", "15s"}}, func(r *rig) {
		dead, second, _ := r.three()
		r.kill(dead)
		r.awaitMarkedDead(dead)
		r.awaitMoves()
		r.wantReplicas(dead, 0)
		r.kill(second)
		time.Sleep(2 * time.Second)
		r.awaitService(audit.Deadline)
		second.start()
		dead.start()
		r.awaitReady(r.nodes...)
		r.awaitMoves()
	})
}

// TestFaultsDuringMoves strikes one node just after each change of topology.
func TestFaultsDuringMoves(t *testing.T) {
	t.Parallel()
	for _, o := range []outage{killed, paused, cutFromPeers, rolledBack} {
		t.Run(o.name, func(t *testing.T) {
			run(t, checkpointing, func(r *rig) {
				strike := func(n *node) {
					time.Sleep(time.Duration(r.rand.IntN(1200)) * time.Millisecond)
					o.begin(n)
					time.Sleep(3 * time.Second)
					r.awaitService(audit.Deadline)
					o.end(n)
					r.awaitMoves()
					r.awaitReady(r.shuffled()...)
				}
				leaving, staying, _ := r.three()
				r.backUp(r.nodes...)
				r.addNode()
				strike(staying)
				strike(r.addNode())
				r.must(r.operator().Drain(r.ctx, leaving.id))
				strike(leaving)
				r.removeNode(leaving)
				r.awaitService(audit.Deadline)
			})
		})
	}
}

// TestDeadNodesAreRemade has nodes die for good, one after another, with no operator.
func TestDeadNodesAreRemade(t *testing.T) {
	run(t, setup{nodes: 6, serveFlags: []string{"--dead-after", "15s"}}, func(r *rig) {
		for _, dead := range r.shuffled()[:2] {
			r.kill(dead)
			r.awaitMarkedDead(dead)
			r.awaitMoves()
			r.wantReplicas(dead, 0)
			r.awaitReady(r.shuffled()...)
			r.awaitService(audit.Deadline)
		}
	})
}

// TestPowerCutAndOneNewDisk brings a node back empty after its groups have been placed
// elsewhere. They still count it as a voter, and cannot move until it has voted.
func TestPowerCutAndOneNewDisk(t *testing.T) {
	run(t, setup{nodes: 6, serveFlags: []string{"--dead-after", "15s"}}, func(r *rig) {
		metadata := r.status().GetTopology().GetMetadata().GetNodes()
		late := r.nodes[slices.IndexFunc(r.nodes, func(n *node) bool { return !slices.Contains(metadata, n.id) })]
		r.withoutMajority(func() {
			r.kill(r.nodes...)
			late.wipeDisk()
			for _, n := range r.nodes {
				if n != late {
					n.start()
				}
			}
			r.awaitMarkedDead(late)
			time.Sleep(audit.Lag)
			late.start()
			r.await("every group has a leader", audit.Deadline, func() bool {
				status := r.status()
				return status != nil && len(provision.WaitingGroups(status)) == 0
			})
		})
		r.awaitMoves()
		r.awaitReady(r.nodes...)
		r.awaitService(patience)
	})
}

func (r *rig) awaitMarkedDead(n *node) {
	r.Helper()
	r.await("the node is marked dead", patience, func() bool {
		return topology.Find(r.status().GetTopology(), n.id).GetState() == api.NodeState_NODE_STATE_DEAD
	})
}
