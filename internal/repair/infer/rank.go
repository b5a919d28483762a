package infer

import (
	"cmp"
	"math/bits"
	"slices"

	"fernmoor.example/reweave/internal/repair"
)

// Odds are in bits: how much likelier a solution is to be what was sent than
// anything else that passes the checks.
const (
	sureOdds   = 4 // the search stops
	likelyOdds = 2 // the candidate is Likely

	leastOdds = -15 // it is forgotten

	maxOffers = 512
)

// An offer is a solution that is worth a tag trial.
type offer struct {
	hash  uint64
	slot  int // of its frame, in decoder.offered
	odds  float32
	given bool // by Quick, so Full leaves it out
}

// consider offers the view's base with these flips, which are damage of a trail's
// kind, if that is likely enough. ceiling is the odds that it would have at no cost.
func (d *decoder) consider(v *view, t *trail, flips *bitset, ceiling float32) {
	var hash uint64
	frame := &d.frame
	for w := range d.words {
		frame[w] = flips[w] ^ v.base.bits[w]
		hi, lo := bits.Mul64(hash^frame[w], 0x9e3779b97f4a7c15)
		hash = hi ^ lo
	}
	d.work += 60
	// Neighbouring guesses share many solutions.
	slot, seen := &d.priced[hash%uint64(len(d.priced))], hash^t.number
	if *slot == seen {
		return
	}
	*slot = seen
	d.work += 120
	odds := ceiling - t.prices.cost(flips[:d.words])
	if odds+v.mostSaved < leastOdds {
		return
	}
	odds -= d.changeCost(v, flips)
	for i := 0; i < len(v.helpers) && odds >= leastOdds; i++ {
		odds -= d.damageCost(frame, &v.helpers[i])
	}
	if odds >= leastOdds {
		d.offer(frame, hash, odds)
	}
}

// changeCost returns what the flips add to the cost of the base's reading. It
// prices only the bytes that differ from the view's last call.
func (d *decoder) changeCost(v *view, flips *bitset) float32 {
	m, last := &v.mended, -1
	price := func(i int) {
		if i >= 0 && v.isSent.bit(i) == 0 {
			cost := -log2(d.prediction.Bytes[i].P(m.reading[i]))
			m.added, m.costs[i] = m.added+cost-m.costs[i], cost
		}
	}
	for w := range d.words {
		for changed := (flips[w] ^ m.flips[w]) & d.inReading[w]; changed != 0; changed &= changed - 1 {
			bit := int(d.readingOf[64*w+bits.TrailingZeros64(changed)])
			if bit>>3 != last {
				price(last)
				last = bit >> 3
			}
			m.reading[last] ^= 1 << (bit & 7)
		}
		m.flips[w] = flips[w]
	}
	price(last)
	return m.added
}

// mended is a copy's reading with some bits flipped.
type mended struct {
	flips   bitset
	reading []byte
	costs   []float32 // of each byte
	added   float32   // by the flips
}

func (m *mended) reset(h *heard) {
	*m = mended{reading: append(m.reading[:0], h.reading...), costs: append(m.costs[:0], h.costs...)}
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

func (d *decoder) offer(frame *bitset, hash uint64, odds float32) {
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
		if o := &d.offers[i]; !o.given && o.odds >= d.plan.least {
			o.given = true
			d.out = append(d.out, repair.Candidate{Frame: d.offered[o.slot*size:][:size:size], Likely: o.odds >= likelyOdds})
		}
	}
	return d.out
}
