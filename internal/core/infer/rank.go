package infer

import (
	"cmp"
	"math/bits"
	"slices"

	"fernmoor.example/reweave/internal/core/repair"
)

// Odds are in bits: how much likelier a solution is to be what was sent than
// anything else that passes the checks.
const (
	sureOdds   = 6 // the search stops
	likelyOdds = 2 // the candidate is Likely

	maxOffers = 512
)

// An offer is a solution that is worth a tag trial.
type offer struct {
	hash  uint64
	slot  int // of its frame, in decoder.offered
	odds  float32
	given bool // by Quick, so Full leaves it out
}

// consider offers the view's base with these flips, which are damage of one kind,
// if that is likely enough. ceiling is the odds that it would have at no cost.
func (d *decoder) consider(v *view, flips *bitset, c *chain, ceiling float32) {
	d.work += 200
	odds := ceiling - c.prices.cost(flips[:d.words]) - d.changeCost(v, flips)
	var frame bitset
	for w := range d.words {
		frame[w] = flips[w] ^ v.base.bits[w]
	}
	for i := 0; i < len(v.helpers) && odds >= d.plan.least; i++ {
		odds -= d.damageCost(&frame, &v.helpers[i])
	}
	if odds >= d.plan.least {
		d.offer(&frame, odds)
	}
}

// changeCost returns what the flips add to the cost of the base's reading.
func (d *decoder) changeCost(v *view, flips *bitset) (cost float32) {
	at, change := 0, byte(0)
	price := func() {
		if change != 0 && v.isSent.bit(at) == 0 {
			cost -= log2(d.prediction.Bytes[at].P(v.base.reading[at]^change)) + v.base.costs[at]
		}
	}
	for w := range d.words {
		for changed := flips[w] & d.inReading[w]; changed != 0; changed &= changed - 1 {
			bit := int(d.readingOf[64*w+bits.TrailingZeros64(changed)])
			if bit>>3 != at {
				price()
				at, change = bit>>3, 0
			}
			change |= 1 << (bit & 7)
		}
	}
	price()
	return cost
}

// damageCost returns the cost of a helper's damage if frame was sent, by the
// kind that explains it best.
func (d *decoder) damageCost(frame *bitset, h *helper) float32 {
	var flips bitset
	for w := range d.words {
		flips[w] = frame[w] ^ h.bits[w]
	}
	least := float32(neverCost)
	for i, c := range h.chains {
		if h.swept>>i&1 == 1 {
			least = min(least, c.prices.cost(flips[:d.words])-log2(c.share(&d.shares)))
			d.work += 80
		}
	}
	return least
}

func (d *decoder) offer(frame *bitset, odds float32) {
	var hash uint64
	for _, w := range frame[:d.words] {
		hi, lo := bits.Mul64(hash^w, 0x9e3779b97f4a7c15)
		hash = hi ^ lo
	}
	d.work += 20 + len(d.offers)/2
	at := slices.IndexFunc(d.offers, func(o offer) bool { return o.hash == hash })
	if at < 0 && len(d.offers) < maxOffers {
		at = len(d.offers)
		d.offers = append(d.offers, offer{hash: hash, slot: at, odds: odds})
		d.offered = frame.appendBytes(d.offered, d.layout.Size())
	}
	if at >= 0 {
		o := &d.offers[at]
		o.odds = max(o.odds, odds)
		d.sure = d.sure || odds >= sureOdds && !o.given
	}
}

// give returns the best of the offers that have not been given yet.
func (d *decoder) give() []repair.Candidate {
	slices.SortFunc(d.offers, func(a, b offer) int { return cmp.Or(cmp.Compare(b.odds, a.odds), a.slot-b.slot) })
	d.out = d.out[:0]
	for i, size := 0, d.layout.Size(); i < len(d.offers) && len(d.out) < d.plan.candidates; i++ {
		if o := &d.offers[i]; !o.given {
			o.given = true
			d.out = append(d.out, repair.Candidate{Frame: d.offered[o.slot*size:][:size:size], Likely: o.odds >= likelyOdds})
		}
	}
	return d.out
}
