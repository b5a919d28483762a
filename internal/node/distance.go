package node

import (
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
)

const (
	// A node is far when its round trips are over farTrip, and farFactor times
	// those of a peer whose own are under nearTrip. So nothing moves when all are slow.
	farTrip, nearTrip = 80 * time.Millisecond, 50 * time.Millisecond
	farFactor         = 4
	// It takes farTicks of the last windowTicks, which one lost packet on each link does not fill.
	farTicks, windowTicks = 6, 10
	// A far node must look well for leastProbation ticks. Having shed its work may
	// be why it does, so each relapse doubles that, until it has stayed well for calmTicks.
	leastProbation, mostProbation, calmTicks = 50, 1600, 600
)

// distance judges whether this node's network is so much slower than its peers'
// that they should take its leaderships and stations. It is told of each tick.
type distance struct {
	worst, held time.Duration // recent peaks, which fade
	window      uint16        // a bit for each recent tick that looked far
	probation   int           // the length of the last one
	left        int           // of the probation
	calm        int           // ticks since it ended
}

func (d *distance) far() bool { return d.left > 0 }

// judge takes this node's round trip, or 0 if it knows none, and how long the
// process itself was held up. It returns the figure for the beacon.
func (d *distance) judge(trip, held time.Duration, alive map[uint32]*control.Beacon) (roundTripUs uint32) {
	d.worst, d.held = max(min(trip, time.Second), d.worst*9/10), max(min(held, time.Second), d.held*9/10)
	// A node that is short of CPU answers slowly too, and its work would only overload its peers.
	network, slower := trip-farFactor*d.held, false
	if d.far() {
		network *= 2 // so that one near the limit stays on one side
	}
	for _, peer := range alive {
		theirs := time.Duration(peer.RoundTripUs) * time.Microsecond
		near := peer.Open && !peer.Unfit && theirs > 0 && theirs < nearTrip
		slower = slower || near && network > max(farTrip, farFactor*theirs)
	}
	if d.window = d.window << 1 % (1 << windowTicks); slower {
		d.window++
	}
	switch count := bits.OnesCount16(d.window); {
	case !d.far() && count >= farTicks:
		d.probation = min(max(2*d.probation, leastProbation), mostProbation)
		d.left, d.calm = d.probation, 0
	case !d.far():
		if d.calm++; d.calm == calmTicks {
			d.probation = 0
		}
	case count >= farTicks/2:
		d.left = d.probation
	case len(alive) > 0:
		d.left--
	}
	return uint32(d.worst.Microseconds())
}

// roundTrip is the time in which the nearer half of this node's peers answer, so
// that one slow or dead peer does not count against it. It is 0 if none is known.
func (n *Node) roundTrip(top *api.Topology) time.Duration {
	var trips []time.Duration
	for _, peer := range n.peerIDs(top) {
		if trip, known := n.mesh.RoundTrip(peer); known {
			trips = append(trips, trip)
		}
	}
	if len(trips) == 0 {
		return 0
	}
	slices.Sort(trips)
	return trips[(len(trips)-1)/2]
}
