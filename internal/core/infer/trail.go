package infer

import "fernmoor.example/reweave/frame"

// A trail is the search of one view for one kind of damage. It guesses where the
// bursts are, and solves for what is in them.
type trail struct {
	sweep
	number uint64 // no other trail of the decoder has had it
	drawn  uint32
	covers []uint64  // for each solve, the set of cells that it settled
	doubts []float32 // doubts[k] is about how many bits are unknown in the first k cells
}

func (t *trail) begin(number uint64, c *chain, share float32, ratios []float32) {
	t.run(c, share, ratios)
	t.number, t.drawn, t.covers, t.doubts = number, 0, t.covers[:0], t.doubts[:0]
}

// tieBreak returns a cell, which is another for each solve.
func (t *trail) tieBreak() int {
	solves := uint32(len(t.covers) / t.words())
	return int(uint64(solves*strides[0]) * uint64(t.cells()) >> 32)
}

// guess goes on until the trail has had so many draws. Its first guess is that
// there is no burst but those that are plain to see.
func (d *decoder) guess(v *view, t *trail, draws uint32, most float32) {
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
	evidence := d.evidence(v.base.marks)
	for ; t.drawn < draws && !d.done(); t.drawn++ {
		d.bursts = t.draw(d.bursts, t.drawn)
		d.work += 60 + t.cells()
		if excess := d.unknowns(v, t, d.bursts) - evidence; excess <= max(most, 0)+0.5 && d.fresh(v, t, d.bursts) {
			d.solve(v, t, d.bursts, excess)
		}
	}
}

// unknowns returns about how many bits are unknown in the bursts.
func (d *decoder) unknowns(v *view, t *trail, bursts []span) (n float32) {
	if len(t.doubts) == 0 {
		t.doubts = append(t.doubts, 0)
		for k := range t.cells() {
			sum := t.doubts[k]
			for _, at := range t.bitsOf(k) {
				sum += 1 - abs(2*v.wrong[at]-1)
			}
			t.doubts = append(t.doubts, sum)
		}
		d.work += d.bits
	}
	for _, b := range bursts {
		n += t.doubts[b.to] - t.doubts[b.from]
	}
	return n
}

// fresh reports whether the bursts explain the marks, and no solve has covered them.
func (d *decoder) fresh(v *view, t *trail, bursts []span) bool {
	var cells bitset
	var chunks frame.Marks
	for _, b := range bursts {
		for k := b.from; k < b.to; k++ {
			cells.set(k)
			chunks |= 1<<d.chunkOf[t.bit[t.start[k]]] | 1<<d.chunkOf[t.bit[t.start[k+1]-1]]
		}
	}
	if v.base.marks&^chunks != 0 {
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
)

// solve considers the best solutions around some bursts, which have so many more
// unknowns than there are equations. It notes the cells that it has covered.
func (d *decoder) solve(v *view, t *trail, bursts []span, excess float32) {
	sys := &d.system
	keep := leastKept + int(exp2(excess))
	listed := leastListed + 2*keep
	if bursts == nil {
		listed = firstListed
	}
	if t.scatters {
		listed = maxChoices
	}
	d.erased = resize(d.erased, t.cells())
	t.around(d.erased, bursts)
	sys.pose(d.code, v.base, t.grid, d.erased, v.wrong, t.tieBreak())
	first, ok := sys.eliminate(d.code, min(maxSpares, 8+listed/4))
	d.work += 2*d.bits + d.equations*min(len(sys.moves), 3*d.equations/2)*((d.equations+63)/64)

	var cells, flips bitset
	reach := min(sys.reach(), 1)
	for k, e := range d.erased {
		if e >= reach {
			cells.set(k)
		}
	}
	t.covers = append(t.covers, cells[:t.words()]...)
	if !ok {
		return
	}
	ceiling := *v.norm - v.baseCost + d.evidence(v.base.marks) + log2(t.share(&d.shares))
	sys.apply(&flips, d.words, choice{pivots: first})
	if d.consider(v, t, &flips, ceiling); d.sure {
		return
	}
	for _, c := range sys.list(first, listed, keep) {
		if c.spares != 0 && !d.sure {
			sys.apply(&flips, d.words, c)
			d.consider(v, t, &flips, ceiling)
		}
	}
	d.work += 500 + 10*len(sys.choices)
}
