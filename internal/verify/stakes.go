package verify

import (
	"math"
	"math/bits"
	"time"
)

// A plain frame stakes one trial on each guess that has grounds, since that is what its failure would cost.
// A usual stake falls on its ground's bucket. A crowd's could empty that, and stop every meter of the
// shard. So it falls on the upper halves of all the buckets, which other frames can do without.

const (
	// A station needs an allowance of a frame's whole stake, or of this many trials, or of a
	// quarter of a small shard's opening balance. Its bucket then has twice that, and a larger stake is a crowd's.
	mostStaked = 64
	// crowdsLeave is the part of its opening balance that they leave in each bucket.
	crowdsLeave = 0.5
	// crowds owes what their failures cost. A station that owed so much would be shut out at all its other addresses.
	crowds Station = math.MaxUint64
)

// MostAtOneAddress is how many meters may come to share an address, in a shard that has one in so many of the cluster's.
// Their stake must stay near half of a bucket, or a few strangers' frames would leave too little to believe any of theirs.
func MostAtOneAddress(oneIn int) int { return max(1, 16384/max(128, oneIn)) }

// MostVouchedFor is the limit for meters that have had the address before. The buckets that the surplus refills can pay their stake.
func MostVouchedFor(oneIn int) int {
	const trials = len(refilled) * int(crowdsLeave*fundedShards*plainOpening/micRisk)
	return max(1, min(1024, trials/max(1, oneIn)))
}

// stakes counts a frame's guesses on each ground.
type stakes [groundsCount]int

func stakesOf(guesses []guess) (all stakes) {
	for _, g := range guesses {
		for left := uint8(g.grounds); left != 0; left &= left - 1 {
			all[bits.TrailingZeros8(left)]++
		}
	}
	return all
}

func (p *plainBuckets) mostAllowed() float64 { return min(mostStaked*micRisk, p.opening/4) }

// needed returns the allowance that a station must have to stake so many trials.
func (p *plainBuckets) needed(trials int) float64 {
	return min(float64(trials)*p.price(), p.mostAllowed())
}

func (p *plainBuckets) isCrowds(trials int) bool {
	return float64(trials)*p.price() > 2*p.mostAllowed()
}

// forCrowds returns what the buckets can spare. A station that hears an unverified frame at the address gets half of that at most.
func (p *plainBuckets) forCrowds(now time.Duration, contested bool) (spare float64) {
	left := crowdsLeave
	if contested {
		left = (1 + crowdsLeave) / 2
	}
	for i := range p.risk {
		p.risk[i].advance(now)
		spare += max(0, p.risk[i].level-left*p.opening)
	}
	return spare
}

// debitFor returns the price of one of a frame's failed trials on some ground.
func (p *plainBuckets) debitFor(which int, staked stakes, station Station) debit {
	if !p.isCrowds(staked[which]) {
		return debit{bucket: which, station: station}
	}
	left := func(i int) float64 { // once the frame's other stakes are lost
		if p.isCrowds(staked[i]) {
			return p.risk[i].level
		}
		return p.risk[i].level - float64(staked[i])*p.price()
	}
	for i := range p.risk {
		if left(i) > left(which) {
			which = i
		}
	}
	return debit{bucket: which, station: crowds}
}

// reserve returns the part of its opening that a guess must leave in a bucket. A station that hears an unverified frame
// at the address leaves more, so that however many unverified frames there are, other frames are
// still believed.
func reserve(which int, contested bool) (part float64) {
	switch {
	case !contested:
		return 0
	case which == overdue:
		return 0.5
	case which == imported:
		return cautionBelow
	}
	return 0.25
}

// farFetched returns a further part, for the two grounds that cover so many counters that other meters' frames would
// empty their buckets. As those run low, the least likely guesses are the first to go. They are the longest jumps, and the
// counters that lie furthest back for the time that the frame has waited. So live frames leave half for backlogs.
func farFetched(which int, ahead int64, waited time.Duration) (part float64) {
	const usualInterval = 15 * time.Minute
	switch {
	case which == overdue:
		return 0.04 * float64(bits.Len32(uint32(ahead)/PlainStep/2))
	case which == old && ahead < -plainBehind:
		sentMeanwhile := float64(max(waited, 0)) / float64(usualInterval)
		return min(max(0.03*math.Log2(float64(-ahead)/sentMeanwhile), 0), 0.5)
	}
	return 0
}

// afterAFailure raises that part for a station that has been charged for an old counter at the address, unless its reserve is raised already.
// A stranger or a meter that counts again fails with every frame, and would alone take all that live frames may at any address.
const afterAFailure = 1.5

// backlogAfter is the wait from which on a frame is a backlog's.
const backlogAfter = 10 * time.Second

// fillsGap reports whether a backlog's frame lies beside a closed counter, which explains any depth: its meter has jumped, or sends often.
// Few open counters do, and few frames come in backlogs, so other meters' seldom pass for one.
//
// A later look must not ask again. A match sets one off and a failure does not, so the failures would not have paid.
func fillsGap(f Frame, g guess) bool {
	if !g.arriving || f.Waited < backlogAfter {
		return false
	}
	m := &f.Meters[g.meter]
	for apart := uint32(1); apart <= PlainStep; apart++ {
		if apart <= g.fcnt && !m.open(g.fcnt-apart) || !m.open(g.fcnt+apart) {
			return true
		}
	}
	return false
}

// payers returns those of a guess's grounds on which it may be believed. It must not depend on whether the
// frame matched. So paired comes last to what the buckets can spare: as a frame arrives, only a failure has that ground.
func (p *plainBuckets) payers(now time.Duration, f Frame, g guess, staked stakes, contested grounds) (all grounds) {
	taken, price := 0.0, p.price()
	for which := groundsCount - 1; which >= 0; which-- {
		bit, stake := grounds(1)<<which, float64(staked[which])*price
		allows := func(further float64) bool {
			if p.isCrowds(staked[which]) {
				return taken+stake <= p.forCrowds(now, contested&bit != 0)
			}
			b := &p.risk[which]
			left := p.opening * (reserve(which, contested&bit != 0) + further)
			allowance := b.available(now, f.Station, left)
			if which == imported && g.onAppeal {
				allowance = b.availableWithoutDebt(now, left)
			}
			return allowance >= p.needed(staked[which]) && b.level-stake >= p.floor(which)
		}
		if stake == 0 || !allows(0) {
			continue
		}
		ahead := int64(g.fcnt) - int64(f.Meters[g.meter].Next)
		further := farFetched(which, ahead, f.Waited)
		if which == old && further > 0 && contested&bit == 0 && p.failedFarBack.Has(nil, uint64(f.Layout.Addr(f.Data)), f.Station) {
			further *= afterAFailure
		}
		if g.grounds&bit != 0 && (allows(further) || which == old && fillsGap(f, g)) {
			all |= bit
		}
		taken += stake
	}
	return all
}
