package repair

import (
	"math"
	"math/bits"
)

// Counters is what the registry expects of the frames at one address: the low
// byte of each meter's next counter. The fold gives a wrong solution a random
// counter, so this is four to eight more check bits, and needs no key.
//
// The zero value says nothing. Start from NoMeters.
type Counters struct {
	known  bool
	meters uint8
	next   [12]uint8 // with more meters than this, nearly every counter is near one
	// far has a bit for each of those meters that the copy's station is not known to hear, and farCost is what that costs.
	// Its top bit is anyEarlier.
	far     uint16
	farCost float32
	// crowdCost is that of a frame being from a given one of the other meters.
	crowdCost float32
}

// anyEarlier says that a frame may have any counter, which then has the gain earlierGain.
const anyEarlier, earlierGain = 1 << 15, 1

// NoMeters returns the Counters of an address at which no meter is registered.
func NoMeters() Counters { return Counters{known: true} }

// Add notes a meter whose next counter is expected to be next.
func (c *Counters) Add(next uint32) {
	if int(c.meters) < len(c.next) {
		c.next[c.meters] = uint8(next)
	}
	c.meters = min(c.meters, 254) + 1
	c.crowdCost = crowdCosts[c.meters]
	if far := bits.OnesCount16(c.far &^ anyEarlier); far > 0 {
		c.crowdCost = log2(max(1, float64(int(c.meters)-far)+float64(far)*math.Exp2(float64(-c.farCost))))
	}
}

// AddFar is Add for a meter that is less likely than the others, by a cost in bits. All such meters must have the same.
func (c *Counters) AddFar(next uint32, cost float32) {
	if int(c.meters) < len(c.next) {
		c.far, c.farCost = c.far|1<<c.meters, cost
	}
	c.Add(next)
}

// AllowEarlier notes that the meters have left too many counters open to list. Their next ones stay as likely as they were.
func (c *Counters) AllowEarlier() { c.far |= anyEarlier }

// otherGain returns that of a counter which is near none of those listed.
func (c *Counters) otherGain() float32 {
	if c.far&anyEarlier != 0 {
		return earlierGain
	}
	return noGain
}

// cost returns that of the ith meter.
func (c *Counters) cost(i int) float32 { return float32(c.far>>i&1) * c.farCost }

// least returns the cost of the likeliest meter.
func (c *Counters) least() float32 {
	if bits.OnesCount16(c.far&^anyEarlier) == int(c.meters) {
		return c.farCost
	}
	return 0
}

// Vacant reports whether the address is known to have no meter.
func (c *Counters) Vacant() bool { return c.known && c.meters == 0 }

// The odds that the registry adds to a solution whose counter cannot be judged
// here. It is less than the truth, since most of these take a message of their
// own to another shard, which costs as much CPU as five trials.
const (
	blindGain = 2
	// movedGain is for leaving an address that has a meter.
	movedGain = -2
	// blindWorth is the least for one of them. It is deepBlindWorth for the later
	// searches, unless they are Sparing.
	blindWorth, deepBlindWorth = -8.5, -11
)

// listed reports whether c has the counter of each meter, and there are some.
func (c *Counters) listed() bool { return c.meters > 0 && int(c.meters) <= len(c.next) }

// gain returns the odds that a counter adds. c must be listed.
func (c *Counters) gain(p *priors, counter uint8) float32 {
	best := float32(noGain)
	for i, next := range c.next[:c.meters] {
		best = max(best, p.gains[counter-next]-c.cost(i))
	}
	return max(best-c.crowdCost, c.otherGain())
}

// tabulate sets the gain of every counter.
func (c *Counters) tabulate(gains *[256]float32, p *priors) {
	other := c.otherGain()
	for i := range gains {
		gains[i] = other
	}
	for _, next := range c.next[:c.meters] {
		for gap := leastGap; gap < gapLimit; gap++ {
			gains[next+uint8(gap)] = c.gain(p, next+uint8(gap))
		}
	}
}

// crowdCosts[n] is the cost of a frame being from a given one of n meters.
var crowdCosts = func() (costs [256]float32) {
	for n := range costs {
		costs[n] = log2(float64(max(n, 1)))
	}
	return costs
}()

// worth returns the odds that one tag trial on a solution succeeds, given the
// odds of its damage and what the registry says of its address and counter.
func (s *search) worth(data []byte, odds float32) float32 {
	addr, gain := s.layout.NwkAddr(data), s.movedGain
	for i := range s.copies {
		switch c := &s.copies[i].Counters; {
		case s.shown[i] != addr || !c.known:
		case c.listed():
			s.work += 60
			return odds + c.gain(&s.priors, uint8(s.layout.Counter(data)))
		case c.Vacant():
			return odds + noGain
		default:
			gain = 3 - c.crowdCost
		}
	}
	if odds+gain < s.leastBlind {
		return odds + noGain
	}
	return odds + gain
}
