package fitness

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/timing"
)

const (
	// A node is far when its round trips are over farTrip, and farFactor times
	// those of a peer whose own are under nearTrip. So nothing moves when all are slow, unless
	// one takes so much longer still that its reports would time out, as behind a backlog.
	farTrip, nearTrip = 80 * time.Millisecond, 50 * time.Millisecond
	farFactor         = 4
	// It takes farTicks of the last windowTicks, which one lost packet on each link does not fill.
	farTicks, windowTicks = 6, 10
	// When the whole network slows down, peers' good news is still on its way. So it
	// counts only if it is known to have been sent this long after the trouble began.
	newsAfter = 3 * timing.Watch
	// A far node must look well for leastProbation ticks. Having shed its work may
	// be why it does, so each relapse doubles that, until it has stayed well for calmTicks.
	leastProbation, mostProbation, calmTicks = 50, 1600, 600
)

// distance judges whether this node's network is so much slower than its peers'
// that they should take its leaderships and stations. It is told of each tick.
type distance struct {
	worst, held time.Duration              // recent peaks, which fade
	window      uint16                     // a bit for each recent tick that looked far
	slowFor     time.Duration              // since the window was empty
	probation   int                        // the length of the last one
	left        int                        // of the probation
	calm        int                        // ticks since it ended
	recent      [windowTicks]time.Duration // the last round trips, newest first
}

func (d *distance) far() bool { return d.left > 0 }

// judge takes the round trips to the peers, and how long the
// process itself was held up. It returns the figure for the beacon.
func (d *distance) judge(trips map[uint32]time.Duration, held time.Duration, alive map[uint32]*control.Beacon) time.Duration {
	if len(trips) == 0 {
		return 0
	}
	// The nearer half, so that one slow or dead peer does not count against this node.
	trip := slices.Sorted(maps.Values(trips))[(len(trips)-1)/2]
	copy(d.recent[1:], d.recent[:])
	d.recent[0] = trip
	d.worst, d.held = max(min(trip, time.Second), d.worst*9/10), max(min(held, time.Second), d.held*9/10)
	// A node that is short of CPU answers slowly too, and its work would only overload its peers.
	network, slower, proven := trip-farFactor*d.held, false, false
	if d.far() {
		network *= 2 // so that one near the limit stays on one side
	}
	for id, peer := range alive {
		theirs := time.Duration(peer.RoundTripUs) * time.Microsecond
		near := peer.Open && !peer.Unfit && theirs > 0 && (theirs < nearTrip || network > timing.CommitWait)
		if near && network > max(farTrip, farFactor*theirs) {
			slower, proven = true, proven || d.slowFor >= trips[id]+newsAfter
		}
	}
	d.window = d.window << 1 % (1 << windowTicks)
	if slower {
		d.window++
	}
	d.slowFor += timing.Watch
	if d.window == 0 {
		d.slowFor = 0
	}
	switch count := bits.OnesCount16(d.window); {
	case !d.far() && count >= farTicks && proven:
		d.probation = min(max(2*d.probation, leastProbation), mostProbation)
		d.left, d.calm = d.probation, 0
	case !d.far():
		d.calm++
		if d.calm == calmTicks {
			d.probation = 0
		}
	case count >= farTicks/2:
		d.left = d.probation
	case len(alive) > 0:
		d.left--
	}
	return d.worst
}
