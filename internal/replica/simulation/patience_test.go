package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// Its node still answers pings, so only the group's own patience ends the wait.
func TestALeaderThatIsSilentOnlyInItsGroupIsReplacedWithinAllPatience(t *testing.T) {
	const election = 500 * ms
	for seed := range uint64(20) {
		w := newWorld(seed, newToy)
		if err := w.play(3, trio, func() {
			w.settle()
			w.awaitAck(time.Second)
			silent := w.leader()
			w.intercept = func(from, _ id, _ consensus.Message) bool { return from == silent.id }
			w.await("a new leader", timing.Patience+election, func() bool { return w.leader() != nil && w.leader() != silent })
			w.intercept = nil
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
