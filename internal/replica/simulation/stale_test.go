package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// outliveAVote has b vote for x and forget it. Then c wins without x, and commits with b. Only then does d hear x's request.
func (w *world) outliveAVote(x, b, c, d *node) {
	term, old := x.status().Term+2, b.disk
	var request *consensus.Message
	w.intercept = func(from, to id, m consensus.Message) bool {
		if m.Kind == consensus.Vote && m.Term == term && to == d.id {
			request = &m
		}
		asks := m.Kind == consensus.PreVote && (to == b.id || to == d.id) || m.Kind == consensus.Vote && m.Term == term && to == b.id
		answers := m.Kind == consensus.PreVoteReply || m.Kind == consensus.VoteReply
		return (from != x.id || !asks) && (to != x.id || !answers)
	}
	w.await("the second campaign", verdictLimit, func() bool { return request != nil })
	w.wait(20 * ms)
	x.pause()
	b.crash()
	b.spoil("old", old)
	b.start()
	w.offering = true
	w.intercept = func(from, to id, m consensus.Message) bool {
		return to == x.id || m.Kind == consensus.PreVote && from != c.id || m.Kind == consensus.Append && to == d.id
	}
	w.awaitAck(verdictLimit)
	w.intercept = func(_, to id, m consensus.Message) bool {
		return to == x.id && m.Kind != consensus.VoteReply || m.Kind == consensus.Append
	}
	w.send(x.id, d.id, *request)
	w.wait(20 * ms)
	if x.resume(); x.status().Leader == x.id {
		w.fail("lost: node %d leads, and lacks a commit", x.id)
	}
}

func (w *world) quieten() {
	w.settle()
	w.offering = false
	w.wait(time.Second)
}

func TestAForgottenVoteElectsNobodyAmongFive(t *testing.T) {
	amongFive(t, func(w *world, n []*node) {
		w.quieten()
		w.outliveAVote(n[0], n[1], n[2], n[3])
	})
}

// Node 1 has not heard that the change is over, and node 4 can do without it.
func TestAForgottenVoteElectsNobodyInAMove(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		return w, w.play(4, trio, func() {
			w.place(2, 1, 2, 3, 4)
			w.quieten()
			over := w.node(1).status().LastIndex + 2
			w.intercept = func(_, to id, m consensus.Message) bool {
				return to == 1 && (m.Kind == consensus.Hello || m.Commit >= over)
			}
			w.place(2, 4, 2, 3, 1)
			w.await("the move", verdictLimit, func() bool { return slices.Equal(w.node(4).status().Voters, []id{2, 3, 4}) })
			w.outliveAVote(w.node(1), w.node(2), w.node(4), w.node(3))
		})
	})
}

// The model in package quorum shows what such votes can add up to.
func TestASuspectVoteFromALaterLifeIsVoid(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		w.quieten() // so that any log can win
		candidate, late, _ := w.cast()
		var request *consensus.Message
		w.intercept = func(from, to id, m consensus.Message) bool {
			if m.Kind == consensus.Vote && to == late.id && request == nil {
				request = &m
				return true
			}
			return m.Kind == consensus.PreVote && from != candidate.id
		}
		for _, n := range w.nodes {
			n.crash()
			n.start()
		}
		if !w.until(verdictLimit, func() bool { return request != nil }) {
			w.fail("stuck: node %d does not campaign", candidate.id)
		}
		late.crash()
		late.start()
		w.send(candidate.id, late.id, *request)
		if w.wait(30 * ms); late.status().Term != request.Term || candidate.status().Leader != 0 {
			w.fail("node %d did not vote, or its vote counted", late.id)
		}
		w.offering = true
	})
}
