package hosted

import (
	"math"
	"time"
)

// The risk budget is that of the registered meters, each sending this often,
// of leastTraffic transmissions a second in the cluster, or of half the readings
// being delivered, whichever is most. Stations can inflate none of them.
const (
	readingEvery = 15 * time.Minute
	leastTraffic = 30_000
)

// earnsFor is how long a leader earns after its last summary. That covers a few which it was too busy for.
const earnsFor = 5 * diskEvery

// earningRate returns the transmissions a second that a shard's budget is for.
func earningRate(oneIn int, meters uint64, delivering float64) float64 {
	return max(surely(meters)/readingEvery.Seconds(), leastTraffic/float64(oneIn), delivering/2)
}

// surely takes off a shard's count what chance may have added. Otherwise the shards that have more than their
// share would earn more, and the others no less, so that many shards would earn more than few.
func surely(count uint64) float64 {
	const deviations = 3
	return float64(count) - deviations*math.Sqrt(float64(count))
}

// oneIn returns the part of the cluster's meters that a shard has, as one in so many. Its log or the topology may be ahead.
func (s *Shard) oneIn() int {
	of := s.env.firstShards()
	if shards := s.env.Router.Map(); shards.Has(s.number) {
		_, of = shards.Range(s.number)
	}
	return max(of, s.state.Range().Of)
}
