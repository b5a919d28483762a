package infer

import (
	"math"
	"math/bits"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

const minSF, maxSF = 7, 12

// A grid divides a frame into cells, in the order in which a burst takes them.
type grid struct {
	bit    []uint16 // the frame's bits, cell by cell
	start  []uint16 // where each cell starts in bit, and the end
	cellOf []uint16
	width  int // of a whole cell
}

func (g *grid) cells() int            { return len(g.start) - 1 }
func (g *grid) words() int            { return (g.cells() + 63) / 64 }
func (g *grid) bitsOf(k int) []uint16 { return g.bit[g.start[k]:g.start[k+1]] }

func newGrid(bits, width int) *grid {
	return &grid{start: []uint16{0}, cellOf: make([]uint16, bits), width: width}
}

func (g *grid) addCell(from, to, step int) {
	for i := from; i < to; i += step {
		g.bit, g.cellOf[i] = append(g.bit, uint16(i)), uint16(g.cells())
	}
	g.start = append(g.start, uint16(len(g.bit)))
}

// runGrid has cells of consecutive bits.
func runGrid(bits, width int) *grid {
	g := newGrid(bits, width)
	for from := 0; from < bits; from += width {
		g.addCell(from, min(from+width, bits), 1)
	}
	return g
}

// symbolGrid has LoRa's symbols as cells. The first whole block starts at nibble
// offset. A block is width nibbles, and its symbol k holds bit k of each.
func symbolGrid(bits, width, offset int) *grid {
	g := newGrid(bits, width)
	for from, to := 0, 4*offset; from < bits; from, to = to, min(to+4*width, bits) {
		for k := 0; k < 4 && from < to; k++ {
			g.addCell(from+k, to, 4)
		}
	}
	return g
}

// A shape says how one kind of damage lies. The figures are broad on purpose:
// they only order the search.
type shape struct {
	bursts float64 // the mean number in a frame, counting frames with none
	length float64 // the mean, in bits on a run grid and in cells on a symbol grid
	before float64 // the chance that one has begun before the frame does
}

var (
	bitBursts     = shape{bursts: 0.65, length: 40, before: 0.06}
	lostTail      = shape{bursts: 0.5, length: 1e9}
	symbolBursts  = shape{bursts: 0.6, length: 3.3}
	sparseSymbols = shape{bursts: 3, length: 1.4}
	// Another frame spoils nearly all symbols that it overlaps if it is the stronger, and otherwise some.
	strongerFrame = shape{bursts: 0.6, length: 50, before: 0.12}
	weakerFrame   = shape{bursts: 10, length: 4}
	scatteredBits = shape{bursts: 4.5, length: 1}
	// A drifting carrier has many symbols read one bin off, which is one bit each.
	drift = shape{bursts: 22, length: 1}
)

// A chain is a kind of damage as a Markov chain along a grid. Each cell is clear
// or in a burst, which makes its bits random.
type chain struct {
	*grid
	takes repair.Shares // how much of each of the damage prior's kinds is of this one

	// The chance of a burst in the first cell, after a clear cell, and after a burst.
	first, enter, stay float64
	none               float64 // the chance of no burst at all
	prices             prices
	scatters           bool // its bursts are single bits
}

func newChain(g *grid, s shape, cellLength float64) *chain {
	c := &chain{grid: g, scatters: s.length == 1, enter: s.bursts / float64(g.cells())}
	c.first, c.stay = c.enter+s.before, max(c.enter, 1-cellLength/s.length)
	c.none = (1 - c.first) * math.Pow(1-c.enter, float64(g.cells()-1))
	return c
}

// newChains returns the kinds of damage for each spreading factor.
func newChains(bits int) (chains [maxSF + 1][]*chain) {
	// Runs of bits are located to two bits, which is twice as fast, and priced to one.
	single, pairs := runGrid(bits, 1), runGrid(bits, 2)
	runs := func(g *grid, s shape, takes repair.Shares) *chain {
		c := newChain(g, s, float64(g.width))
		c.takes, c.prices = takes, newPrices(newChain(single, s, 1))
		return c
	}
	symbols := func(g *grid, s shape, takes repair.Shares) *chain {
		c := newChain(g, s, 1)
		c.takes, c.prices = takes, newPrices(c)
		return c
	}
	anySF := []*chain{
		runs(pairs, bitBursts, repair.Shares{BitBursts: 1}),
		runs(pairs, lostTail, repair.Shares{LostTails: 1}),
		runs(single, scatteredBits, repair.Shares{ScatteredBits: 1}),
		runs(single, drift, repair.Shares{ScatteredBits: 0.1, LongSymbols: 0.05}),
	}
	for sf := range chains {
		chains[sf] = append(chains[sf], anySF...)
		if sf < minSF {
			continue
		}
		// An explicit header's block takes the first SF-7 nibbles, so at SF7 the two grids are one.
		headed, both := symbolGrid(bits, frame.BitsPerSymbol(sf), sf-minSF), float32(count(sf == minSF))
		chains[sf] = append(chains[sf],
			symbols(headed, symbolBursts, repair.Shares{HeadedSymbols: 0.8, AlignedSymbols: 0.8 * both}),
			symbols(headed, sparseSymbols, repair.Shares{HeadedSymbols: 0.2, AlignedSymbols: 0.2 * both, LoneSymbols: 1}),
			symbols(headed, strongerFrame, repair.Shares{LongSymbols: 0.6}),
			symbols(headed, weakerFrame, repair.Shares{LongSymbols: 0.4}))
		if sf > minSF {
			aligned := symbolGrid(bits, frame.BitsPerSymbol(sf), 0)
			chains[sf] = append(chains[sf], symbols(aligned, symbolBursts, repair.Shares{AlignedSymbols: 0.75}), symbols(aligned, sparseSymbols, repair.Shares{AlignedSymbols: 0.25}))
		}
	}
	return chains
}

// maxChains is the most that one spreading factor has.
const maxChains = 10

// share returns how much of the network's damage is of this kind.
func (c *chain) share(of *repair.Shares) float32 {
	t := &c.takes
	return t.BitBursts*of.BitBursts + t.LostTails*of.LostTails + t.ScatteredBits*of.ScatteredBits +
		t.HeadedSymbols*of.HeadedSymbols + t.AlignedSymbols*of.AlignedSymbols + t.LoneSymbols*of.LoneSymbols + t.LongSymbols*of.LongSymbols
}

// prices give the chance of a pattern of flips under a chain. A cell with a flip
// is in a burst for certain, so only the distances between such cells matter.
// All are costs: a cost of c bits is a chance of 2^-c.
type prices struct {
	*grid
	lead   []float32 // of the first flipped cell, by the cells before it
	gap    []float32 // of each later one, by the cells between
	rest   []float32 // of the cells after the last
	random []float32 // of the value in each cell of a burst
	// eight has, if each cell is a bit, that of a flip and those among the next seven, but for what leads up to it.
	eight *[256]float32
}

func newPrices(c *chain) prices {
	p, silent := prices{grid: c.grid}, math.Exp2(-float64(c.width))
	// walk follows cells without flips, from a given chance of a burst in the first.
	walk := func(burst float64, visit func(burst, either float64)) {
		quiet := 1 - burst
		for range c.cells() {
			visit(burst, quiet+burst)
			burst *= silent
			quiet, burst = quiet*(1-c.enter)+burst*(1-c.stay), quiet*c.enter+burst*c.stay
		}
	}
	walk(c.first, func(burst, _ float64) { p.lead = append(p.lead, float32(-math.Log2(burst/(1-c.none)))) })
	walk(c.stay, func(burst, either float64) {
		p.gap, p.rest = append(p.gap, float32(-math.Log2(burst))), append(p.rest, float32(-math.Log2(either)))
	})
	for k := range c.cells() {
		p.random = append(p.random, float32(len(c.bitsOf(k))))
	}
	if c.width == 1 {
		p.eight = &[256]float32{1: 1}
		for flips := uint(3); flips < 256; flips += 2 {
			gap := bits.TrailingZeros(flips >> 1)
			p.eight[flips] = 1 + p.gap[gap] + p.eight[flips>>(gap+1)]
		}
	}
	return p
}

// neverCost is the cost of what cannot be.
const neverCost = 1e6

// cost returns the cost of a damaged copy having exactly these flips.
func (p *prices) cost(flips []uint64) (cost float32) {
	table, next := p.lead, 0
	if p.eight != nil {
		for w, v := range flips {
			for v != 0 {
				at := bits.TrailingZeros64(v) & 63
				some := uint8(v >> at)
				cost += table[64*w+at-next] + p.eight[some]
				table, next, v = p.gap, 64*w+at+bits.Len8(some), v&^(0xff<<at)
			}
		}
	} else {
		var hit [maxCellWords]uint64
		for at := range ones(flips) {
			hit[p.cellOf[at]>>6] |= 1 << (p.cellOf[at] & 63)
		}
		for k := range ones(hit[:p.words()]) {
			cost += table[k-next] + p.random[k]
			table, next = p.gap, k+1
		}
	}
	if next == 0 {
		return neverCost
	}
	return cost + p.rest[p.cells()-next]
}

// maxCellWords holds a bit for each symbol of the longest frame.
const maxCellWords = maxWords/minSF + 1
