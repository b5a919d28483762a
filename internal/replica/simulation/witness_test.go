package simulation

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// As a rule, a roster that names the newer life reaches the old disk first. In these runs none is left that does.

// rewrite has change see each message, and drop it by returning false.
func (w *world) rewrite(change func(from, to id, m *consensus.Message) bool) {
	var intercept func(from, to id, m consensus.Message) bool
	intercept = func(from, to id, m consensus.Message) bool {
		if change(from, to, &m) {
			w.intercept = nil
			w.send(from, to, m)
			w.intercept = intercept
		}
		return true
	}
	w.intercept = intercept
}

// The old disk has fetched entries of terms that the witness's roster covers, but not all that its other life had stored.
func TestHalfACatchingUpProvesNoPledge(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		w.keepVote, w.neverSkips = voteTimes[1], true
		return w, w.play(3, trio, func() {
			a, b := w.node(1), w.node(2)
			w.place(a.id, trio...)
			w.settle()
			upTo := ^uint64(0)
			w.rewrite(func(_, to id, m *consensus.Message) bool {
				if m.Kind != consensus.Append || to == a.id {
					return true
				}
				m.Entries = slices.DeleteFunc(slices.Clone(m.Entries), func(e *pb.Entry) bool { return e.GetIndex() > upTo })
				return to == b.id
			})
			b.move(0, false)
			b.start()
			for range 9 { // which is more lives than a roster lists
				w.wait(1500 * ms)
				a.kill()
				a.start()
			}
			w.wait(3 * time.Second)
			upTo = a.status().Commit - 10
			b.move(0, true)
			b.start()
			w.await("half a catching up", restartLimit, func() bool { return b.status().LastIndex == upTo })
			w.wait(100 * ms)
			a.crash()
			w.intercept = nil
			w.requireWait()
		})
	})
}

// Node d votes only among the new voters, and missed an election by the old ones, in which c saw the other life of b.
// It cannot speak for c, whose release has no roster to tell of that.
func TestNewVoterConfirmsNoPledgeForTheOldVoters(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		w.keepVote = voteTimes[1]
		return w, w.play(4, []id{1, 2, 3, 4}, func() {
			a, b, c, d := w.node(1), w.node(2), w.node(3), w.node(4)
			w.place(b.id, 1, 2, 3, 4)
			w.settle()
			w.wait(time.Second)
			c.earlierRelease = true
			before, term := b.status().Commit, b.status().Term
			w.rewrite(func(from, to id, m *consensus.Message) bool {
				if to == a.id && m.Kind != consensus.VoteReply && m.Kind != consensus.PreVoteReply { // it never hears that the change is committed
					m.Commit, m.Config = min(m.Commit, before), consensus.EntryID{}
				}
				if m.Term == term { // nor does b, that it may finish the change
					return m.Kind != consensus.AppendReply || from == c.id
				}
				return to != c.id || m.Kind != consensus.Append
			})
			w.place(b.id, 1, 2, 4)
			w.await("a joint membership", restartLimit, func() bool { return len(d.status().Voters) == 4 })
			b.move(0, false)
			w.wait(10 * ms)
			w.isolate(d.id, true, true)
			b.start()
			w.awaitAck(restartLimit)
			w.longestGap(time.Second)

			a.crash()
			b.move(0, true)
			w.wait(10 * ms)
			w.intercept = nil
			w.heal()
			b.start()
			w.requireWait()
		})
	})
}
