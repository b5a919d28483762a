//go:build faults && linux

package faults

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/ops/health"
)

// together has an outage of one node befall several.
func together(o outage) jointOutage {
	each := func(do func(*node)) func(*rig, []*node) {
		return func(_ *rig, some []*node) {
			for _, n := range some {
				do(n)
			}
		}
	}
	return jointOutage{o.name, each(o.begin), each(o.end)}
}

func (r *rig) awaitMargin(replicas, failures int) {
	r.Helper()
	r.await("status gives the failures to spare", patience, func() bool {
		status := r.status()
		if status == nil {
			return false
		}
		margin := health.Assess(status, time.Now()).Margin
		return margin.Replicas == replicas && margin.Failures == failures
	})
}

// TestAnyTwoOfFive excuses no late verdict, even while two disks are bad.
func TestAnyTwoOfFive(t *testing.T) {
	s := checkpointing
	s.nodes, s.replicas, s.shards, s.rate = 5, 5, 5, 1500
	s.turn = prompt
	run(t, s, func(r *rig) {
		r.backUp(r.nodes...)
		wiped := outage{"wiped", func(n *node) { r.kill(n); n.wipeDisk() }, (*node).start}
		restored := outage{"restored", func(n *node) { r.kill(n); n.restoreDisk(n.backup) }, (*node).start}
		for _, o := range []jointOutage{together(paused), together(killed), islanded, together(wiped), together(restored)} {
			r.awaitMargin(5, 2)
			target := siteTarget
			if o.name == paused.name { // a station whose standby is the second node waits out both silences
				target = 2 * failoverTarget
			}
			r.outlive(o, r.shuffled()[:2], target)
		}
	})
}

// TestReplicasChangeUnderLoad loses a node in the middle of each change, and two between them.
func TestReplicasChangeUnderLoad(t *testing.T) {
	s := checkpointing
	s.nodes, s.sites, s.shards, s.rate = 6, true, 6, 1500
	s.turn = prompt
	run(t, s, func(r *rig) {
		resize := func(replicas uint32) {
			r.must(r.operator().Resize(r.ctx, replicas))
			time.Sleep(time.Duration(r.rand.IntN(400)) * time.Millisecond)
			r.outlive(together(killed), r.shuffled()[:1], siteTarget)
			r.must(r.operator().Wait(r.ctx))
		}
		r.awaitMargin(3, 1)
		resize(5)
		r.awaitMargin(5, 2)
		r.kill(r.nodes[:2]...) // of two zones
		r.awaitService(audit.Deadline)
		r.awaitMargin(5, 0)
		together(killed).end(r, r.nodes[:2])
		r.awaitReady(r.nodes...)
		resize(3)
		r.await("the spare replicas are gone", patience, func() bool {
			return !slices.ContainsFunc(r.nodes, func(n *node) bool { return len(n.in(r.status()).GetReplicas()) > r.shards/2+1 })
		})
	})
}
