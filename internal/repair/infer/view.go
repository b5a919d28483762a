package infer

import (
	"cmp"
	"slices"
)

// A view is one way to read the evidence: a copy to mend, the copies that help,
// and the surprises that were sent. It says where that copy is probably wrong.
type view struct {
	base    *heard
	helpers []helper
	isSent  bitset // the bytes of the surprises

	wrong  []float32 // the chance that a bit of the base is wrong, by all but the base
	ratios []float32 // how much likelier it is in a burst than in the clear
	trails []*trail  // likeliest first
	swept  uint16    // a bit for each of the chains that has one
	room   [maxChains]trail

	mended mended

	// baseCost is that of the base's reading being what was sent. Costs of readings
	// leave out the tag and checks, which are the same for all.
	baseCost float32
	// mostSaved bounds how much less any other reading costs.
	mostSaved float32
	// cost is that of the copies being heard as they were, whatever was sent.
	cost float32
	fit  float32 // of all the trails together
	// norm is the least cost among the views of the same copies.
	norm *float32
}

// A helper is another copy, with the kinds of damage that it may have.
type helper struct {
	*heard
	swept uint16
}

const (
	// sure bounds how certain any one bit is taken to be.
	sure = 1e-5
	// disputed is how much likelier a helper is wrong at a bit, once the base is seen to differ.
	disputed = 12
)

// maxViews bounds the views of one search.
const maxViews = 40

// look adds a view.
func (d *decoder) look(base int, helped bool, sent surprises) *view {
	d.views = slices.Grow(d.views, 1)[:len(d.views)+1]
	if d.views[len(d.views)-1] == nil {
		d.views[len(d.views)-1] = new(view)
	}
	v := d.views[len(d.views)-1]
	v.base, v.helpers, v.norm = &d.copies[base], v.helpers[:0], &d.copies[base].norm
	if helped {
		v.norm = &d.groupNorm
	}
	clear(v.isSent[:len(v.base.reading)/64+1])
	for _, run := range sent {
		for i := run.from; i < run.to; i++ {
			v.isSent.set(i)
		}
	}
	v.mended.reset(v.base)
	v.baseCost, v.mostSaved = d.surpriseCost(sent), 0
	for i, c := range v.base.costs {
		if v.isSent.bit(i) == 1 {
			v.baseCost += 8
		} else {
			v.baseCost, v.mostSaved = v.baseCost+c, v.mostSaved+c
		}
	}
	var last *heard
	weigh := func(h *heard) {
		if last == nil {
			v.cost = d.surpriseCost(sent) + d.fromPrediction(v, h)
		} else {
			v.cost += d.fromCopy(v, last, h)
		}
		v.trails, v.swept, v.fit, last = v.trails[:0], 0, 0, h
		d.sweepAll(v, h)
	}
	for i := len(d.copies) - 1; i >= 0 && helped; i-- {
		if i != base {
			weigh(&d.copies[i])
			v.helpers = append(v.helpers, helper{last, v.swept})
		}
	}
	weigh(v.base)
	for _, at := range d.addrAt {
		v.wrong[at] = 0 // addrFlips has put it right
	}
	*v.norm = min(*v.norm, v.cost)
	return v
}

// fromPrediction sets wrong and ratios for a copy, and returns the cost that they
// give to its having no damage.
func (d *decoder) fromPrediction(v *view, h *heard) (cost float32) {
	if len(h.wrong) == 0 {
		d.compare(h)
	}
	v.wrong, v.ratios = append(v.wrong[:0], h.wrong...), append(v.ratios[:0], h.ratios...)
	for i, c := range h.bitCosts {
		if v.isSent.bit(i) == 1 {
			c = 8
			for _, at := range d.readingAt[8*i:][:8] {
				v.wrong[at], v.ratios[at] = 0.5, 1
			}
		}
		cost += c
	}
	return cost + h.addrCost
}

// locate fills erased with the chance that each bit is in a burst, by a view's likelier trails. It returns about 1, which is the sum of their shares.
func (d *decoder) locate(v *view, erased []float32) (all float32) {
	clear(erased)
	for _, s := range v.trails {
		if share := exp2(s.fit - v.fit); share > 1e-3 {
			inside := s.locate()
			for at, k := range s.cellOf {
				erased[at] += share * inside[k]
			}
			d.work, all = d.work+d.bits, all+share
		}
	}
	return all
}

// fromCopy is fromPrediction for a later copy, given the sweeps of the last.
func (d *decoder) fromCopy(v *view, last, h *heard) (cost float32) {
	erased := v.ratios
	d.locate(v, erased)
	product := 1.0
	for at, e := range erased {
		differs := last.bits.bit(at) ^ h.bits.bit(at)
		right := abs(float32(1^differs) - min(max(e*v.wrong[at], sure), 1-sure))
		v.wrong[at], v.ratios[at], product = 1-right, 0.5/right, product*float64(right)
		if differs == 1 && h == v.base {
			v.wrong[at] = min(1-right, max(1-disputed*right, 0.5))
		}
		if product < 1e-30 {
			cost, product = cost-log2(float32(product)), 1
		}
	}
	d.work += 3 * d.bits
	return cost - log2(float32(product))
}

// sweepAll starts a trail for each kind of damage that the plan looks for and the
// view has none for yet.
func (d *decoder) sweepAll(v *view, h *heard) {
	for i, c := range h.chains {
		if share := c.share(&d.shares); v.swept>>i&1 == 0 && (share >= d.plan.rarest || i == 0) {
			d.trails++
			v.room[i].begin(d.trails, c, share, v.ratios)
			v.trails, v.swept = append(v.trails, &v.room[i]), v.swept|1<<i
			d.work += d.bits + 12*c.cells()
		}
	}
	slices.SortStableFunc(v.trails, func(a, b *trail) int { return cmp.Compare(b.fit, a.fit) })
	var sum float32
	for _, t := range v.trails {
		sum += exp2(t.fit - v.trails[0].fit)
	}
	fit := v.trails[0].fit + log2(sum)
	v.cost, v.fit = v.cost+v.fit-fit, fit
}
