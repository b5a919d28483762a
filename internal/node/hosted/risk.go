package hosted

import (
	"math"
	"time"

	"fernmoor.example/reweave/internal/verify"
)

// readingEvery is how often a registered meter is taken to send.
const readingEvery = 15 * time.Minute

// earnsFor is how long a leader earns after its last summary. That covers a few which it was too busy for.
const earnsFor = 5 * diskEvery

// longestBurst is the time whose readings may all come at once, as a backlog does, and earn nothing. That time has earned already.
const longestBurst = 72 * time.Hour

// income works out what a shard's risk budget is for: the registered meters, verify.LeastTraffic in
// the cluster, or half the readings being delivered, whichever is most. Stations can inflate none of them.
type income struct {
	// ahead is how many transmissions half of the readings have lately come to, beyond those that were earned for.
	// To forget it only lowers the income.
	ahead float64
}

// rate returns the transmissions a second to earn for, after so many readings were delivered in some time.
func (i *income) rate(oneIn int, meters, delivered uint64, in time.Duration) float64 {
	steady := max(surely(meters)/readingEvery.Seconds(), verify.LeastTraffic/float64(oneIn))
	if in <= 0 {
		return steady
	}
	more, most := float64(delivered)/2-steady*in.Seconds(), steady*longestBurst.Seconds()
	ahead := max(0, min(i.ahead, most)+more)
	i.ahead = min(ahead, most)
	return steady + (ahead-i.ahead)/in.Seconds()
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
