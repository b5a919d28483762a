package simulation

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// verdictLimit is the promised time from an acknowledgement to its verdict.
const verdictLimit = 10 * time.Second

// slowDown makes each sync take about so long, or with 0 ends that.
func (n *node) slowDown(sync time.Duration) {
	n.note("the disk of node %d takes %v a sync", n.id, sync)
	n.crawl = sync
	n.do((*life).sync)
}

// outage takes a node away, and returns what brings it back.
type outage func(n *node) (end func())

var outages = []outage{
	func(n *node) func() { n.kill(); return n.start },
	func(n *node) func() { n.crash(); return n.start },
	func(n *node) func() { n.pause(); return n.resume },
	func(n *node) func() { n.isolate(n.id, true, true); return n.heal },
}

// Disks turn slow, and stay so. Before or after that, any node goes away for a while.
// Every verdict must be on time, and the node must be ready soon after its return.
func TestSlowDisksBesideAnOutage(t *testing.T) {
	for _, c := range []struct {
		slow        int
		sync, ready time.Duration
	}{
		{1, 500 * ms, 5 * time.Second},
		{1, time.Second, 8 * time.Second},
		{3, 500 * ms, 6 * time.Second},
	} {
		t.Run(fmt.Sprintf("%d at %v", c.slow, c.sync), func(t *testing.T) {
			var mu sync.Mutex
			var verdicts, returns []time.Duration
			forSeeds(t, *seeds/10, func(seed uint64) (*world, error) {
				w := newWorld(seed, realShards())
				return w, w.play(3, trio, func() {
					back := w.outageOnSlowDisks(c.slow, c.sync)
					mu.Lock()
					verdicts, returns = append(verdicts, w.slowestVerdict), append(returns, back)
					mu.Unlock()
					if w.slowestVerdict > verdictLimit || back > c.ready {
						w.fail("late: a verdict took %v, and the node's return %v", w.slowestVerdict, back)
					}
				})
			})
			t.Logf("slowest verdict: %s; ready after the return: %s", spread(verdicts), spread(returns))
		})
	}
}

// outageOnSlowDisks returns how long the node took to be ready again.
func (w *world) outageOnSlowDisks(slow int, sync time.Duration) (back time.Duration) {
	w.place(id(w.IntN(4)), trio...)
	w.settle()
	w.wait(w.upTo(4 * time.Second))
	for _, i := range w.Perm(3)[:slow] {
		n := w.nodes[i]
		w.after(w.upTo(10*time.Second), func() {
			n.slowDown(sync)
			if slow == 1 { // as a node does that finds its disk slower than its peers'
				w.after(2*time.Second+w.upTo(8*time.Second), func() { n.shedding = n.crawl > 0 })
			}
		})
	}
	w.wait(3*time.Second + w.upTo(7*time.Second))
	n := w.anyNode()
	end := outages[w.IntN(len(outages))](n)
	w.wait(w.upTo(16 * time.Second >> w.IntN(3)))
	end()
	began := w.now
	w.wait(200 * ms) // for it to learn what it has missed
	w.await("the node's return", time.Minute, func() bool { return n.status().Ready })
	back = w.now - began
	w.wait(verdictLimit)
	for _, since := range w.owed {
		w.slowestVerdict = max(w.slowestVerdict, w.now-since)
	}
	return back
}

// Promoting the node again would take two more commits of the slow disk.
func TestIdleGroupDemotesNobodyBesideASlowDisk(t *testing.T) {
	scenario(t, func(w *world) {
		slow, lost, _ := w.cast()
		w.offering = false
		w.wait(verdictLimit)
		slow.slowDown(time.Second)
		w.wait(time.Second)
		lost.kill()
		w.wait(5 * time.Second)
		if w.counts.changes > 0 {
			w.fail("the voters changed")
		}
		w.offering = true
	})
}

func spread(times []time.Duration) string {
	slices.Sort(times)
	if len(times) == 0 {
		return "none"
	}
	return fmt.Sprintf("median %v, worst %v", times[len(times)/2].Round(ms), times[len(times)-1].Round(ms))
}

// Each handover would cost several slow syncs, and the next leader could apply no more.
func TestALeaderIsNotRelievedByOneThatCannotApplyEither(t *testing.T) {
	scenarioWith(t, voteTimes[1], toys, func(w *world) {
		term := w.leader().status().Term
		for _, n := range w.nodes {
			n.slowDown(200 * ms)
			n.backlogged, n.shedding = true, false
		}
		w.wait(verdictLimit)
		if elections := w.node(1).status().Term - term; elections > 0 {
			w.fail("there were %d elections", elections)
		}
	})
}

// The pre-vote would leave with the vote, and end that term as it began. Two rivals could take turns at that without end.
func TestASlowVoterEncouragesNoRivalOfItsOwnCandidate(t *testing.T) {
	scenario(t, func(w *world) {
		w.place(1, trio...)
		w.settle()
		slow, term := w.node(3), w.node(3).status().Term
		slow.slowDown(300 * ms)
		var voted bool
		w.intercept = func(from, _ id, m consensus.Message) bool {
			voted = voted || from == slow.id && m.Kind == consensus.VoteReply
			if from == slow.id && m.Kind == consensus.PreVoteReply && m.Term == term+2 {
				w.fail("node %d granted the pre-vote", slow.id)
			}
			return true
		}
		for i, kind := range []consensus.Kind{consensus.Vote, consensus.PreVote} {
			request := consensus.Message{Kind: kind, Boot: 1, Term: term + 1 + uint64(i), Log: consensus.EntryID{Term: term, Index: 1 << 20}}
			slow.do(func(l *life) { l.core.Step(id(1+i), &request) })
		}
		if w.wait(time.Second); !voted {
			w.fail("node %d did not vote", slow.id)
		}
	})
}
