package verify

import (
	"math"
	"time"
)

// A price is how many readings a trial of repair must be expected to save. At 27 million meters the income pays for one
// trial in 20,000 lost frames, and in a small fleet for one each. No setting suits both, so the price finds its own level:
// it rises with the expected cost of each trial that is made, and falls with time, until those costs equal an allowance.
//
// It only chooses which trials to make. The bucket keeps the cap, however wrong the expectations are.
type price struct {
	doublings float64       // its logarithm
	at, since time.Duration // of the last trial that was weighed, and of the first
	begun     bool
	held      bool // see HoldRepairPrice
}

const leastDoublings, mostDoublings = -2, 20

// memory is the time in which the price halves, if nothing is spent. It is short at first, so that the price
// settles in minutes. Later it is long, so that meters which all send on the hour can use the whole hour's income.
func (p *price) memory() time.Duration { return min(max((p.at-p.since)/8, 10*time.Second), time.Hour) }

// advance returns the price.
func (p *price) advance(now time.Duration) float64 {
	if !p.begun {
		p.begun, p.at, p.since = true, now, now
	}
	if passed := now - p.at; passed > 0 && !p.held {
		p.at = now
		p.doublings = max(p.doublings-float64(passed)/float64(p.memory()), leastDoublings)
	}
	return math.Exp2(p.doublings)
}

// expect takes a cost, and the allowance for each second.
func (p *price) expect(cost, allowance float64) {
	if !p.held && cost > 0 {
		p.doublings = min(p.doublings+cost/(allowance*p.memory().Seconds()), mostDoublings)
	}
}
