//go:build faults && linux

package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/audit"
)

const failoverTarget = 1500 * time.Millisecond

// TestFailover takes out each node in turn, while it leads shards. The failover
// time is the longest that any station waits for any acknowledgement.
func TestFailover(t *testing.T) {
	t.Parallel()
	for _, o := range append(slices.Clone(outages), unhearing, oneLinkCut) {
		t.Run(o.name, func(t *testing.T) {
			run(t, setup{turn: prompt, shards: manyShards}, func(r *rig) {
				for _, n := range r.shuffled() {
					r.await(fmt.Sprintf("node %d leads shards", n.id), patience, func() bool { return n.leads() > 0 })
					from := time.Now()
					o.begin(n)
					time.Sleep(5 * time.Second)
					back := time.Now()
					r.awaitService(audit.Deadline)
					took := r.history.WorstAck(from.Add(-100*time.Millisecond), back)
					r.note("failover %s %d ms; %v", o.name, took.Milliseconds(), r.machine.since(from))
					back = time.Now()
					o.end(n)
					r.awaitReady(r.nodes...)
					r.awaitService(audit.Deadline)
					rejoin := r.history.WorstAck(back, time.Now())
					r.note("return %s %d ms; %v", o.name, rejoin.Milliseconds(), r.machine.since(back))
					if max(took, rejoin) > failoverTarget {
						r.Errorf("stations waited %v when node %d was %s, and %v on its return; the target is %v", took, n.id, o.name, rejoin, failoverTarget)
					}
				}
			})
		})
	}
}

// TestLongOutage outlasts the deadline, so the old leader wakes with stale
// leases, open groups and unsent readings.
func TestLongOutage(t *testing.T) {
	t.Parallel()
	for _, o := range []outage{paused, cutFromPeers} {
		t.Run(o.name, func(t *testing.T) {
			run(t, setup{}, func(r *rig) {
				n := r.shuffled()[0]
				o.begin(n)
				time.Sleep(2 * audit.Deadline)
				r.awaitService(audit.Deadline)
				o.end(n)
				r.awaitReady(r.nodes...)
				r.awaitService(audit.Deadline)
			})
		})
	}
}

// TestFlapping loses one node again and again, for about the time of an election.
func TestFlapping(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		n := r.shuffled()[0]
		for range 16 {
			o := outages[r.rand.IntN(len(outages))]
			o.begin(n)
			time.Sleep(time.Duration(100+r.rand.IntN(1400)) * time.Millisecond)
			o.end(n)
			time.Sleep(time.Duration(50+r.rand.IntN(1500)) * time.Millisecond)
		}
		r.awaitReady(r.nodes...)
		r.awaitService(audit.Deadline)
	})
}

// TestOneLinkCut parts two nodes that both still reach the third.
func TestOneLinkCut(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		a, b, _ := r.three()
		from := time.Now()
		r.cut(bothWays(link{a.ip(), b.ip()})...)
		time.Sleep(2 * audit.Deadline)
		r.awaitService(audit.Deadline)
		r.note("worst acknowledgement %v", r.history.WorstAck(from, time.Now()))
		r.heal()
		r.awaitReady(r.nodes...)
	})
}

// TestPacketLoss has every link lose packets, then one node's lose most.
func TestPacketLoss(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		var all []link
		for _, n := range r.nodes {
			all = slices.Concat(all, n.toPeers(), bothWays(link{n.ip(), clientsIP}))
		}
		r.lose(2, all...)
		time.Sleep(audit.Deadline)
		r.heal()
		r.awaitService(audit.Deadline)
		r.lose(30, bothWays(r.shuffled()[0].toPeers()...)...)
		time.Sleep(2 * audit.Deadline)
		r.heal()
		r.awaitService(audit.Deadline)
		r.awaitReady(r.nodes...)
	})
}

// requireNoAcks checks that a cluster with no safe majority acknowledges
// nothing, and tells stations so.
func (r *rig) requireNoAcks(during time.Duration) {
	r.Helper()
	time.Sleep(time.Second) // for receipts that were on their way
	before := r.history.Progress().Acked
	time.Sleep(during)
	if after := r.history.Progress().Acked; after != before {
		r.Errorf("%d reports were acknowledged with no safe majority", after-before)
	}
}

func TestNoMajority(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		a, b, c := r.three()
		r.withoutMajority(func() {
			r.cut(bothWays(link{a.ip(), b.ip()}, link{a.ip(), c.ip()}, link{b.ip(), c.ip()})...)
			r.requireNoAcks(audit.Deadline)
			if len(r.refusalCounts()) == 0 {
				r.Error("no report was explicitly refused")
			}
			r.heal()
		})
		r.awaitService(patience)
		r.awaitReady(r.nodes...)
		r.withoutMajority(func() {
			r.kill(a, b)
			r.requireNoAcks(3 * time.Second)
			a.start()
			b.start()
		})
		r.awaitService(patience)
		r.awaitReady(r.nodes...)
	})
}

// TestAllKilled also kills the cluster while it is recovering.
func TestAllKilled(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		for _, cuts := range []int{1, 3, 2} {
			r.withoutMajority(func() {
				for i := range cuts {
					if i > 0 {
						time.Sleep(time.Duration(50+r.rand.IntN(1200)) * time.Millisecond)
					}
					r.kill(r.nodes...)
					for _, n := range r.nodes {
						n.start()
					}
				}
			})
			r.awaitService(patience)
			r.awaitReady(r.nodes...)
		}
	})
}

func TestRollingRestart(t *testing.T) {
	run(t, setup{turn: prompt, shards: manyShards}, func(r *rig) {
		from := time.Now()
		for _, n := range slices.Concat(r.shuffled(), r.shuffled()) {
			n.stop()
			n.start()
			r.awaitReady(r.nodes...)
			time.Sleep(2 * time.Second)
		}
		r.note("worst acknowledgement %v", r.history.WorstAck(from, time.Now()))
		if refusals := r.refusalCounts(); len(refusals) > 0 {
			r.Errorf("refusals: %v", refusals)
		}
	})
}

// TestSecondRestart restarts a second node while the first has long been gone.
func TestSecondRestart(t *testing.T) {
	t.Parallel()
	for _, o := range []outage{killed, isolated} {
		t.Run(o.name, func(t *testing.T) {
			besideAnAbsentNode(t, setup{}, func(r *rig, awaitAbsence func(*node)) {
				a, b, c := r.three()
				o.begin(a)
				awaitAbsence(a)
				for _, n := range []*node{b, c} {
					r.withoutMajority(func() {
						r.kill(n)
						time.Sleep(time.Second)
						n.start()
					})
					r.awaitService(patience)
					r.awaitReady(b, c)
				}
				o.end(a)
				r.awaitReady(r.nodes...)
			})
		})
	}
}

func terms(status *api.ClusterStatus) map[uint32]uint64 {
	byGroup := map[uint32]uint64{}
	for _, n := range status.GetNodes() {
		for _, replica := range n.Replicas {
			byGroup[replica.Group] = max(byGroup[replica.Group], replica.Term)
		}
	}
	return byGroup
}

func TestNoNeedlessElections(t *testing.T) {
	run(t, setup{turn: prompt, shards: manyShards, rate: 10_000, stations: 600, meters: 500_000, unwitnessed: true}, func(r *rig) {
		time.Sleep(5 * time.Second) // for the first leaders to spread out
		before := terms(r.status())
		time.Sleep(30 * time.Second)
		after := terms(r.status())
		for group := range uint32(r.shards + 1) {
			if before[group] == 0 || after[group] != before[group] {
				r.Errorf("group %d went from term %d to %d", group, before[group], after[group])
			}
		}
		if refusals := r.refusalCounts(); len(refusals) > 0 {
			r.Errorf("refusals: %v", refusals)
		}
	})
}
