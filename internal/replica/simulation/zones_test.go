package simulation

import (
	"slices"
	"testing"
	"time"
)

// Node 5 is ready long before node 4, and must take the vote of its own zone, whoever leads.
func TestAMoveKeepsAVoterInEachZone(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		w.zones = [maxNodes + 1]string{1: "a", 2: "b", 3: "c", 4: "a", 5: "b"}
		return w, w.play(5, trio, func() {
			w.place(trio[seed%3], trio...)
			w.settle()
			w.node(4).kill()
			w.place(0, 4, 5, 3)
			w.wait(12 * time.Second)
			if voters := w.node(3).status().Voters; !slices.Equal(voters, []id{1, 3, 5}) {
				w.fail("the voters are %v", voters)
			}
		})
	})
}
