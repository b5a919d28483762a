package admit

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// A cluster that is offered more than it can take closes some of the lots (see api.Lot), and takes the
// transmissions of the others whole. Stations hold the rest back, so that the cluster spends nothing on them.
//
// A node wants as many reports as it acknowledges: more while its queue is under the usual limit, and fewer while it
// is over. Stations say how many they hear, so the share of lots that brings as many is a quotient, and needs no probing.
const (
	// leastOpenLots keeps some reports flowing, by which a node learns that it can take more.
	leastOpenLots = 4
	// While lots hold the queue at the usual limit, a node refuses by station only at this multiple of it.
	// Those refusals part a transmission's copies.
	headroom = 1.5
	// Each change parts the copies that are on their way, so lots follow the mean rate of about meanLasts.
	meanLasts = 2 * time.Second
)

// lotsToClose is the node's own wish. The square root brings a queue back to usual in twice its length, which is
// slow enough for the half second that the wish takes to act and to be measured.
func (c *Controller) lotsToClose(usual float64) uint32 {
	wanted := max(c.mean, lowestLimit) * math.Sqrt(usual/max(c.queue, 1))
	if wanted >= c.offered {
		return 0
	}
	return api.Lots - max(uint32(api.Lots*wanted/c.offered), leastOpenLots)
}

// AgreeOnLots returns how many lots to close, given every living node's wish, of which there must be one. All nodes must close the same,
// and one slow node must not hold up the others, so it is the median. Of two nodes, each is needed for every report, so the slower counts.
func AgreeOnLots(wishes []uint32) uint32 {
	slices.Sort(wishes)
	return min(wishes[len(wishes)/2], api.Lots-leastOpenLots)
}
