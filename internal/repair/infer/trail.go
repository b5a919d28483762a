package infer

import (
	"math"
	"slices"

	"fernmoor.example/reweave/frame"
)

// A trail is the search of one view for one kind of damage. It guesses where the
// bursts are, and solves for what is in them.
type trail struct {
	sweep
	number  uint64 // no other trail of the decoder has had it
	drawn   uint32
	slack   float32  // see slackOf; it is set by the first guess
	covers  []uint64 // for each solve, the set of cells that it settled
	doubts  []doubt
	unknown []float32 // unknown[k] is about how many bits are unknown in the first k cells
}

func (t *trail) begin(number uint64, c *chain, share float32, ratios []float32) {
	t.run(c, share, ratios)
	t.slack = 0
	t.number, t.drawn, t.doubts, t.covers, t.unknown = number, 0, t.doubts[:0], t.covers[:0], t.unknown[:0]
}

// tieBreak returns a cell, which is another for each solve.
func (t *trail) tieBreak() int {
	solves := uint32(len(t.covers) / t.words())
	return int(uint64(solves*strides[0]) * uint64(t.cells()) >> 32)
}

// guess goes on until the trail has had so many draws. Its first guess is that
// there is no burst but those that are plain to see.
func (d *decoder) guess(v *view, t *trail, draws uint32, most float32) {
	if len(t.doubts) == 0 {
		t.doubts = doubtsOf(t.doubts, t.grid, v.wrong)
		t.slack = d.slackOf(t)
	}
	if t.slack < -hopelessBy-3*d.plan.bolder {
		return
	}
	if len(t.covers) == 0 {
		d.solve(v, t, nil, 0)
	}
	if t.scatters {
		// Guesses at single bits are nearly always wrong, but each solve tries
		// every pair of spares, and the next has other spares.
		for ; t.drawn+scatterDraws <= draws && !d.done(); t.drawn += scatterDraws {
			d.solve(v, t, nil, 0)
		}
		return
	}
	for ; t.drawn < draws && !d.done(); t.drawn++ {
		d.bursts = t.draw(d.bursts, t.drawn)
		d.work += 120
		if d.fresh(v, t, d.bursts, max(most, 0)) {
			d.solve(v, t, d.bursts, most)
		}
	}
}

// hopelessBy is how many more unknowns than equations a trail may expect. A search finds one such frame in hundreds.
const hopelessBy = 14

// slackOf returns how many more equations there are than a trail expects unknowns.
func (d *decoder) slackOf(t *trail) float32 {
	inside, unknown := t.locate(), float32(0)
	for _, b := range t.doubts {
		unknown += inside[b.cell] * (1 - abs(2*b.chance-1))
	}
	d.work += d.bits
	return float32(d.equations) - unknown
}

// unknowns returns about how many bits are unknown in the bursts.
func (d *decoder) unknowns(t *trail, bursts []span) (n float32) {
	if len(t.unknown) == 0 {
		unknown, sum := slices.Grow(t.unknown, t.cells()+1)[:len(t.unknown)+t.cells()+1], float32(0)
		clear(unknown[len(t.unknown):])
		for _, b := range t.doubts {
			sum += 1 - abs(2*b.chance-1)
			unknown[b.cell+1] = sum
		}
		var last uint32 // its bits, which order it too
		for k, sum := range unknown {
			last = max(last, math.Float32bits(sum))
			unknown[k] = math.Float32frombits(last)
		}
		t.unknown = unknown
		d.work += d.bits
	}
	for _, b := range bursts {
		n += t.unknown[b.to] - t.unknown[b.from]
	}
	return n
}

// fresh reports whether the bursts explain the marks, have at most so many more
// unknowns than equations, and have not been covered by a solve.
func (d *decoder) fresh(v *view, t *trail, bursts []span, most float32) bool {
	var cells bitset
	var chunks frame.Marks
	for _, b := range bursts {
		cells.setSpan(b)
		chunks |= 2<<d.chunkOf[t.bit[t.start[b.to]-1]] - 1<<d.chunkOf[t.bit[t.start[b.from]]]
	}
	equations := d.global() + d.layout.Spec().ChunkCheckBits*chunks.Count()
	if cells.bit(t.cells()-1) == 1 {
		equations += d.unfolded()
	}
	if v.base.marks&^chunks != 0 || d.unknowns(t, bursts) > float32(equations)+most+0.5 {
		return false
	}
	for words, covers := t.words(), t.covers; len(covers) > 0; covers = covers[words:] {
		var outside uint64
		for w, covered := range covers[:words] {
			outside |= cells[w] &^ covered
		}
		if outside == 0 {
			return false
		}
	}
	return true
}

// A solve lists solutions, and keeps the best of them to be priced exactly. The
// first solve of a trail is the likeliest to be near, and lists more.
const (
	leastKept   = 6
	leastListed = 16
	firstListed = 64
	// scatterDraws is how many draws a solve for scattered bits counts as.
	scatterDraws = 8
	// someSpares is how many moves beyond the equations the least of solves has.
	someSpares = 12
	// parityDoubt is the least chance of damage that a trail's first solve gives to a chunk's parity bit. The predicted bits
	// around it would otherwise rule a burst out, and nothing else can settle its equation. See journal/bugs/parity-bit-beside-a-burst.md.
	parityDoubt = 1.0 / 256
)

// solve considers the best solutions around some bursts, and up to 2^most of
// them where the equations are too few.
func (d *decoder) solve(v *view, t *trail, bursts []span, most float32) {
	sys := &d.system
	listed := leastListed
	if bursts == nil {
		listed = firstListed
	}
	if t.scatters {
		listed = maxChoices
	}
	d.erased = resize(d.erased, t.cells())
	if t.around(d.erased, bursts); bursts == nil {
		for _, at := range d.parityAt {
			d.erased[t.cellOf[at]] = max(d.erased[t.cellOf[at]], parityDoubt)
		}
	}
	sys.pose(d.code, v.base, t.doubts, d.erased, t.tieBreak())
	first, ok := sys.eliminate(d.code, min(maxSpares, someSpares+listed/4))
	d.work += 2*d.bits + 4*t.cells() + d.equations*min(len(sys.moves), 3*d.equations/2)*((d.equations+63)/64)

	d.cover(v, t)
	if !ok {
		return
	}
	ceiling := *v.norm - v.baseCost + v.base.evidence + log2(t.share(&d.shares))
	var flips bitset
	sys.apply(&flips, d.words, choice{pivots: first})
	d.consider(v, t, &flips, ceiling)
	if d.sure {
		return
	}
	keep := leastKept + int(exp2(min(sys.excess(), max(most, 0)+0.5)))
	for _, c := range sys.list(first, listed+2*keep, keep) {
		if c.spares != 0 && !d.sure {
			sys.apply(&flips, d.words, c)
			d.consider(v, t, &flips, ceiling)
		}
	}
	d.work += 500 + 10*len(sys.choices)
}

// cover notes the cells in which the last solve would have found any burst.
func (d *decoder) cover(v *view, t *trail) {
	const (
		faint    = 1.0 / 1024 // a cell with less chance of a burst may have no moves at all
		doubtful = 0.1
	)
	var cells bitset
	erased, wrong, cellOf := d.erased, v.wrong, t.cellOf
	widest.above(&cells, erased, faint)
	for _, m := range d.system.unsettled() {
		k := cellOf[m.at]
		cells[k>>6] &^= uint64(count(erased[k] < 1)&count(wrong[m.at] > doubtful)) << (k & 63)
	}
	t.covers = append(t.covers, cells[:t.words()]...)
}
