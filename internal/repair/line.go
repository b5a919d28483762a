package repair

import "math"

// A line puts a frame's bits in an order in which one kind of burst is a run of
// consecutive positions. On the bit line that is their own order. On a symbol
// line, the bits of each LoRa symbol come together, undoing the interleaver.
//
// Positions are grouped in units, which a burst hits whole: bits, or symbols.
// Costs are in bits: a pattern of cost c is expected with probability 2^-c.
type line struct {
	bit    []uint16 // the frame bit at each position
	pos    []uint16 // the position of each frame bit
	unitAt []uint16 // the unit of each position
	start  []uint16 // the first position of each unit, and the end of the line

	counters   []uint8 // what flipping each position does to the counter
	addressEnd int     // no position from here on is in the NwkAddr

	kinds []kind    // of damage; two if they are the same at this spreading factor
	tail  bool      // every burst runs to the frame's end
	place []float32 // the cost of a burst's place and length, by its units
	gap   int       // a run of this many untouched positions ends a burst

	// ends[c*len(bit)+p] is where the longest burst ends that starts at p, lies in
	// its anchor's window and costs less than c+1.
	ends []uint16

	anchors []anchor
	// These are only for a code that is not roomy.
	cellPairs cellPairs
	runPairs  runPairs
	triples   triples
}

// The priors are broad on purpose. They only order the search: every solution
// of the equations is still judged by the tag.
const (
	// laterBurstCost is the extra cost of each burst after the first.
	laterBurstCost = 1.0
	// edgeBonus is how much likelier a burst is to end at the frame's edge than
	// at any other bit, since every longer burst is cut off there too.
	edgeBonus = 6
	// maxCost is beyond any burst that the equations can find.
	maxCost = 127
)

func newBitLine(c *code) *line {
	// Most lengths are log-logistic about 4 bytes, and some are only a few bits.
	// The first and last bits are known to be flipped, which saves two.
	ln := bitLine(c, bitBursts, func(n int) float32 {
		chance := 0.8*logLogistic(n+2, 32) + 0.2*math.Exp(-float64(n)/6)/6
		return log2(float64(c.bits)/chance) - float32(min(n, 2))
	})
	ln.finish(c, 8, 0)
	return ln
}

// newTailLine returns the line for damage from some bit to the frame's end.
func newTailLine(c *code) *line {
	ln := bitLine(c, lostTails, func(n int) float32 { return -log2(logLogistic(n+1, 48)) - 1 })
	ln.tail = true
	ln.finish(c, 8, max(0, c.bits-c.equations-maxSteps)/8)
	return ln
}

func bitLine(c *code, k kind, place func(n int) float32) *line {
	ln := &line{kinds: []kind{k}, gap: 8, place: make([]float32, c.bits+1)}
	for i := range c.bits {
		ln.addUnit(i, i+1, 1)
		ln.place[i+1] = place(i + 1)
	}
	return ln
}

// logLogistic returns the chance of a length, in a broad spread about a median.
func logLogistic(n, median int) float64 {
	x := float64(n) / float64(median)
	return 2 * x / (1 + x*x) / (1 + x*x) / float64(median)
}

// newSymbolLine returns the line for symbols of width bits, whose first whole
// block starts at nibble offset. A block is width nibbles, and its symbol k
// holds bit k of each.
func newSymbolLine(c *code, width, offset int, kinds ...kind) *line {
	ln := &line{kinds: kinds, gap: 1}
	for from, to := 0, 4*offset; from < c.bits; from, to = to, min(to+4*width, c.bits) {
		for k := 0; k < 4 && from < to; k++ {
			ln.addUnit(from+k, to, 4)
		}
	}
	const longer = 0.72 // the chance that a burst takes one more symbol
	ln.place = make([]float32, len(ln.start)+1)
	for n := 1; n < len(ln.place); n++ {
		ln.place[n] = log2(float64(len(ln.start))) - log2((1-longer)*math.Pow(longer, float64(n-1)))
	}
	ln.finish(c, 1, 0)
	return ln
}

func (ln *line) addUnit(from, to, step int) {
	ln.start = append(ln.start, uint16(len(ln.bit)))
	for i := from; i < to; i += step {
		ln.bit, ln.unitAt = append(ln.bit, uint16(i)), append(ln.unitAt, uint16(len(ln.start)-1))
	}
}

// finish sets an anchor at every stride units, but for the first few.
func (ln *line) finish(c *code, stride, skipped int) {
	units := len(ln.start)
	ln.start, ln.pos = append(ln.start, uint16(c.bits)), make([]uint16, c.bits)
	for pos, bit := range ln.bit {
		ln.pos[bit], ln.counters = uint16(pos), append(ln.counters, c.counters[bit])
		if int(bit) < c.addressBits {
			ln.addressEnd = pos + 1
		}
	}
	count := (units+stride-1)/stride - skipped
	tables := make([]vec, (c.equations+3)/4*16*count)
	ln.ends = make([]uint16, (maxCost+1)*c.bits)
	for i := range count {
		from, next := ln.start[(skipped+i)*stride], ln.start[min((skipped+i+1)*stride, units)]
		ln.anchors = append(ln.anchors, newAnchor(c, ln, int(from), int(next), tables[i:], count))
		for first := int(from); first < int(next); first++ {
			for last := first; last < int(from)+ln.anchors[i].size; last++ {
				if cost := ln.burstCost(first, last); cost < maxCost+1 {
					ln.endsWithin(cost)[first] = uint16(last + 1)
				}
			}
		}
	}
	for i := c.bits; i < len(ln.ends); i++ {
		ln.ends[i] = max(ln.ends[i], ln.ends[i-c.bits])
	}
	if !c.roomy() && !ln.tail {
		ln.cellPairs = c.pairCells(ln)
	}
}

// endsWithin returns, for each start, an end that no burst of this cost passes.
func (ln *line) endsWithin(cost float32) []uint16 {
	return ln.ends[min(max(0, int(cost)), maxCost)*len(ln.bit):][:len(ln.bit)]
}

// step returns a burst in a's coordinates as a step.
func (ln *line) step(a *anchor, flips vec) step {
	s, counters := step{flips: flips}, ln.counters[a.from:]
	for i := range ones(flips) {
		s.counter ^= counters[i]
	}
	return s
}

// burstCost returns the cost of a burst whose first and last flipped bits are
// at these positions, without the line's prior.
func (ln *line) burstCost(first, last int) float32 {
	if n := len(ln.bit) - first; ln.tail {
		return float32(n) + ln.place[n]
	}
	u, v := ln.unitAt[first], ln.unitAt[last]+1
	from, to := int(ln.start[u]), int(ln.start[v])
	cost := float32(to-from) + ln.place[v-u]
	if ln.isBits() {
		cost -= float32(max(0, edgeBonus-min(from, len(ln.bit)-to)))
	}
	return cost
}

func (ln *line) isBits() bool { return len(ln.start) > len(ln.bit) }

// cost returns the cost of the flipped positions as bursts on this line,
// without its prior.
func (ln *line) cost(positions []uint64) float32 {
	total, first, last := float32(0), -1, -1
	for pos := range onesOf(positions) {
		if ln.tail {
			return ln.burstCost(pos, pos)
		} else if first < 0 {
			first = pos
		} else if float32(int(ln.start[ln.unitAt[pos]])-int(ln.start[ln.unitAt[last]+1])) > ln.place[1]+laterBurstCost {
			total += ln.burstCost(first, last) + laterBurstCost
			first = pos
		}
		last = pos
	}
	return total + ln.burstCost(first, last)
}

// flip applies to p a burst in a's coordinates.
func (ln *line) flip(p *pattern, a *anchor, burst vec) {
	for i := range ones(burst) {
		p.flip(int(ln.bit[a.from+i]))
	}
}

// costAt returns the cost of a burst in a's coordinates.
func (ln *line) costAt(a *anchor, burst vec) float32 {
	return ln.burstCost(a.from+lowest(burst), a.from+length(burst)-1)
}
