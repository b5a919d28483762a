package verify

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

// Damage may have taken any of the bits that only a meter can make. For a listing of readings they are therefore
// not compared but weighed. These rules keep the risk within the cap:
//
//  1. A reading's stake, in trials of a 52-bit tag, is set before its tag is computed.
//  2. It is believed only with 52 - log2(stake) bits of evidence. A wrong reading's tag is random, and so has that with a chance of at most stake × 2^-52.
//  3. A reading that is not delivered pays its stake, from the bucket of the searches.
//
// So the search's chances only divide the stakes, and the cap holds however wrong they are. journal/conformant-profile.md has the proof.

const (
	provingBits = 52
	// An attempt stakes leastStakes while further copies may come. Afterwards it stakes a part of the purse.
	leastStakes, openingStakes, mostStakes, pursePart = 2, 512, 4096, 4
	// purseShare is the purse's part of the searches' income. Each doubling recovers a fifth of a point more,
	// and leaves less of the surplus that a large fleet's clean frames need.
	purseShare = 0.4
)

// Readings are what repair proposes for a frame of one meter and counter.
type Readings struct {
	Station Station
	Session *frame.Session // with the header that is usual for such a reading
	FCnt    uint32
	// Clear has the readings end to end, and Chances one for each.
	Clear   []byte
	Chances []float32
	Early   bool // further copies may come
	// Copies all have one size, which must fit a reading.
	Copies [][]byte
}

func (r *Readings) readingLen() int { return len(r.Clear) / len(r.Chances) }

// A scale weighs readings, each in one or more ways.
type scale interface {
	// shares returns those of a reading's stake that the ways have. They add up to 1.
	shares() []float64
	// weigh returns a reading's frame and the evidence for it, or less if that is still enough. It returns no frame that is hopeless.
	weigh(reading []byte, way int, enough float64) (sent []byte, evidence float64)
}

// judge returns the frame of the first reading that is proved, or nil. It reports false if it could stake nothing.
func (b *Budget) judge(now time.Duration, r *Readings, s scale) (sent []byte, tried bool) {
	p, trial := &b.tagged[searchBucket], b.plain.price()/micRisk/(1<<provingBits)
	stakes := float64(leastStakes)
	if inPurse := b.purse.advance(now, purseShare*p.rate/trial); !r.Early && b.Solvent() {
		stakes = max(stakes, inPurse/pursePart)
	}
	if stakes = min(stakes, p.available(now, r.Station, 0)/trial); stakes < 1 {
		b.totals.Starved++
		return nil, false
	}
	sent, failed := r.decide(s, stakes, provingBits)
	if failed > 0 {
		p.spend(r.Station, failed*trial)
		b.purse.spent += failed
		b.totals.FailedTrials, b.totals.Risk = b.totals.FailedTrials+uint64(math.Ceil(failed)), b.totals.Risk+failed*trial
	}
	return sent, true
}

// decide returns the frame that is proved, if any, and the stakes that have been lost.
//
// Most readings that are proved have evidence to spare. So all are first judged at low stakes, and only then at their whole ones.
func (r *Readings) decide(s scale, stakes, provingBits float64) (sent []byte, lost float64) {
	const lowStakes = 16
	var total, before, wholeBefore float64 // weights: of all, of those that have failed at low stakes, and at whole ones
	for _, chance := range r.Chances {
		total += weightOf(chance)
	}
	low, whole, n, shares := min(stakes, lowStakes)/total, stakes/total, r.readingLen(), s.shares()
	for i, chance := range r.Chances {
		for way, share := range shares {
			weight := weightOf(chance) * share
			enough := provingBits - math.Log2(low*weight)
			switch one, evidence := s.weigh(r.Clear[i*n:][:n], way, enough); {
			case one == nil:
			case evidence >= enough:
				return one, low * before
			case sent == nil && evidence >= provingBits-math.Log2(whole*weight):
				sent, wholeBefore = one, before
			}
			before += weight
		}
	}
	if sent != nil {
		return sent, low*total + (whole-low)*wholeBefore
	}
	return nil, stakes
}

// A purse paces the stakes, so that a large fleet's stay within their share, and a small fleet's can be
// high. It is no bucket, and pays for nothing. The zero value has its opening balance.
type purse struct {
	spent float64 // in trials, less the income
	at    time.Duration
	begun bool
}

// advance returns the balance.
func (p *purse) advance(now time.Duration, income float64) float64 {
	if p.begun && now > p.at {
		p.spent -= income * (now - p.at).Seconds()
	}
	p.at, p.begun, p.spent = now, true, min(max(p.spent, pursePart*(openingStakes-mostStakes)), pursePart*openingStakes)
	return pursePart*openingStakes - p.spent
}

// weightOf gives even the least likely reading enough for a whole tag to prove it. It takes whatever is no chance for none.
func weightOf(chance float32) float64 {
	const least = 0x1p-15
	if chance > 0 && chance <= 1 {
		return least + float64(chance)
	}
	return least
}

// EarlyTag is a listing for a full frame of version 3, of which only the tag is weighed.
type EarlyTag struct {
	Readings
	Layout *frame.Layout // ForTag
	SF     uint8
	// Evidence is infer.TagEvidence for the copies.
	Evidence func(sent []byte) float64

	tagBits, frame []byte // scratch
}

// EarlyTag returns the frame of the first reading that is proved, or nil.
func (b *Budget) EarlyTag(now time.Duration, e *EarlyTag) (sent []byte) {
	sent, _ = b.judge(now, &e.Readings, e)
	return sent
}

func (e *EarlyTag) shares() []float64 {
	e.tagBits = make([]byte, e.Layout.Size())
	for at := range 8 * len(e.tagBits) {
		if e.Layout.Field(at) == frame.FieldTag {
			e.tagBits[at/8] |= 1 << (at % 8)
		}
	}
	return []float64{1}
}

func (e *EarlyTag) weigh(reading []byte, _ int, _ float64) (sent []byte, evidence float64) {
	const mostFlips = 12 // each costs a bit of evidence, and no stake makes up for more
	u := frame.Uplink{FCnt: e.FCnt, Header: e.Session.Usual, Payload: reading, SF: int(e.SF)}
	if e.frame, _, _ = frame.FormatOf(len(reading)).Encode(e.frame[:0], e.Session, u); len(e.frame) != len(e.tagBits) {
		return nil, 0
	}
	for _, heard := range e.Copies {
		flips := 0
		for i, tag := range e.tagBits {
			flips += bits.OnesCount8((heard[i] ^ e.frame[i]) & tag)
		}
		if flips <= mostFlips {
			return slices.Clone(e.frame), e.Evidence(e.frame)
		}
	}
	return nil, 0
}
