package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// The first probe of a follower that has returned is slow or lost, as on a new connection.
func TestAFollowerThatIsSlowToAnswerIsNotSentItsBacklogWithEveryHeartbeat(t *testing.T) {
	const bulk = 64 << 10
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		return w, w.play(len(trio), trio, func() {
			w.settle()
			w.offering = false
			w.wait(time.Second)
			leader, follower := w.leader(), w.follower()
			w.isolate(follower.id, true, true)
			for _, size := range []int{bulk, 0} {
				leader.do(func(l *life) { l.propose(make([]byte, 1+size)); l.core.Flush() })
				w.wait(500 * ms)
			}
			w.heal()
			copies, lostUntil := 0, w.now+time.Second
			w.intercept = func(_, to id, m consensus.Message) bool {
				probe := to == follower.id && m.Kind == consensus.Append && m.Log.Index <= follower.status().LastIndex
				if probe && len(m.Entries) > 0 && len(m.Entries[0].Data) > bulk {
					copies++
				}
				return probe && w.now < lostUntil
			}
			w.await("catching up", 1500*ms, func() bool { return follower.status().LastIndex == leader.status().LastIndex })
			if w.intercept, w.offering = nil, true; copies > 2 {
				w.fail("the backlog was sent %d times", copies)
			}
		})
	})
}
