package infer

import (
	"bytes"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

// maxCopies is how many of a group's copies are used, those with the fewest marks.
const maxCopies = 4

// heard is a copy, read as if the supposed sender had sent it.
type heard struct {
	bits   bitset
	marks  frame.Marks
	chains []*chain

	addrFlips bitset // what puts the address right
	target    vec    // and what the other flips must then add up to

	evidence float32 // see code.evidence
	norm     float32 // see view.norm

	reading []byte    // decrypted
	costs   []float32 // of each byte of it under the prediction

	// These are a view's, for no surprise and no helper. They are empty until compare.
	wrong, ratios []float32
	bitCosts      []float32 // of each byte, by its ratios
	addrCost      float32
}

// hear takes the best copies that have the layout's length.
func (d *decoder) hear(copies []repair.Copy, m *Match) {
	l := m.Layout
	d.ranked = d.ranked[:0]
	for _, c := range copies[:min(len(copies), repair.MaxCopies)] {
		if len(c.Frame) == l.Size() && !slices.ContainsFunc(d.ranked, func(o repair.Copy) bool { return bytes.Equal(o.Frame, c.Frame) }) {
			c.Marks = l.Marks(c.Frame) // the station may have taken it for another profile
			d.ranked = append(d.ranked, c)
		}
	}
	slices.SortStableFunc(d.ranked, func(a, b repair.Copy) int { return a.Marks.Count() - b.Marks.Count() })
	d.copies = d.heard[:min(len(d.ranked), maxCopies)]
	for i := range d.copies {
		h, c := &d.copies[i], &d.ranked[i]
		h.bits.load(c.Frame)
		h.norm, h.wrong = neverCost, h.wrong[:0]
		h.marks, h.chains, h.target = c.Marks, d.chainsAt(c.SF), d.syndrome(c.Frame, m.Addr, m.FCnt)
		clear(h.addrFlips[:d.words])
		for bit := range ones([]uint64{uint64(l.NwkAddr(c.Frame) ^ m.Addr.NwkAddr())}) {
			h.addrFlips.flip(int(d.addrAt[bit]))
			h.target = h.target.Xor(d.columns[d.addrAt[bit]])
		}
		h.evidence = d.evidence(h.marks, h.target)
		h.reading = l.AppendCipher(h.reading[:0], c.Frame)
		for j := range h.reading {
			h.reading[j] ^= m.stream[j]
		}
		if i == 0 {
			m.Model.Refine(&d.prediction, m.Trace, h.reading)
		}
		d.price(h)
	}
}

func (d *decoder) price(h *heard) {
	h.costs = resize(h.costs, len(h.reading))
	for j, value := range h.reading {
		h.costs[j] = -log2(d.prediction.Bytes[j].P(value))
	}
}

// allowedCost is the highest cost of a byte that the prediction allows.
const allowedCost = 14

// compare weighs each bit of a copy against the sender's address and the prediction.
func (d *decoder) compare(h *heard) {
	h.wrong, h.ratios = append(h.wrong[:0], d.halves...), append(h.ratios[:0], d.units...)
	h.bitCosts, h.addrCost = resize(h.bitCosts, len(h.reading)), 0
	for _, at := range d.addrAt {
		h.wrong[at], h.ratios[at] = sure, 0.5
		if h.addrFlips.bit(int(at)) == 1 {
			h.wrong[at], h.ratios[at], h.addrCost = 1-sure, 0.5/sure, h.addrCost-log2(sure)
		}
	}
	wrong, ratios := h.wrong, h.ratios
	for i, value := range h.reading {
		positions, product := d.readingAt[8*i:][:8], float32(1)
		for j, one := range &d.ones[i] {
			right := abs(float32(^value>>j&1) - one)
			if right < sure {
				right = sure
			}
			wrong[positions[j]], ratios[positions[j]], product = 1-right, 0.5/right, product*right
		}
		// A carry changes many bits, and is one event. So the bits of a value that
		// the prediction allows are made to cost what the value does.
		apart, whole := -log2(max(product, 1e-37)), h.costs[i]
		if whole < allowedCost && abs(apart-whole) > 0.5 {
			for _, at := range positions {
				ratios[at] = exp2(log2(2*ratios[at])*whole/apart - 1)
			}
			apart = whole
		}
		h.bitCosts[i] = apart
	}
	d.work += 3 * d.bits
}
