package repair

import (
	"math/bits"
	"sync"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair/gauss"
)

// A code that is not roomy has too few equations for two bursts of more than a cell
// each. But nearly every frame has the very counter that its meter is expected to use
// next, and supposing so gives eight more. Then two runs of four or five cells in all can be solved for.

const (
	// supposedGain is the least gain of the expected counter that makes it worth supposing: one frame in eight has it.
	supposedGain = 5
	// mostSupposed bounds the meters at an address whose counters are.
	mostSupposed = 4
	// runsBytes is the longest frame that is searched for two runs. The pairs grow with the square of its length.
	runsBytes = 100
	// runsRarest is the highest cost of such a meter, or of a kind of damage, and runsWorth the least worth of a lone copy's solution.
	runsRarest, runsWorth = 2.5, -12
	// counterAt is where a supposed word has the counter. Equations from there on are left out.
	counterAt = 56
)

// A run is the cells of a line from one anchor up to another.
type run struct{ from, to uint16 }

// runPairs is cellPairs for the longest pairs of runs that can be solved for. It is built when first needed.
type runPairs struct {
	once    sync.Once
	columns []uint64 // by position
	sets    cellSets[[2]run]
}

// supposed returns the equations and the counter as one word.
func supposed(equations vec, counter uint8) uint64 {
	return equations.Lo&(1<<counterAt-1) | uint64(counter)<<counterAt
}

// runCells returns how many cells two runs may have together.
func (c *code) runCells(ln *line) int {
	// With fewer equations to spare, a frame would have more solutions than it is worth trials.
	const counterBits, spare = 8, 4
	return (c.global + counterBits - spare) / len(ln.cell(len(ln.anchors)/2))
}

// hasRuns reports whether a code is searched for two runs.
func (c *code) hasRuns() bool {
	return !c.roomy() && c.spec.Chunks <= leanChunks && c.layout.Size() <= runsBytes
}

func (p *runPairs) need(c *code, ln *line) { p.once.Do(func() { p.build(c, ln) }) }

func (p *runPairs) build(c *code, ln *line) {
	for pos, bit := range ln.bit {
		p.columns = append(p.columns, supposed(c.columns[bit], ln.counters[pos]))
	}
	cells, total := len(ln.anchors), c.runCells(ln)
	for first := range cells {
		for length := 1; length < total; length++ {
			// The second run may be cut short by the frame's end. One that touches the first makes a single burst.
			for second := first + length + 1; second < cells; second++ {
				p.add(ln, [2]run{{uint16(first), uint16(first + length)}, {uint16(second), uint16(min(second+total-length, cells))}})
			}
		}
	}
}

func (p *runPairs) add(ln *line, pair [2]run) {
	var b wordBasis
	var chunks frame.Marks
	for _, r := range pair {
		from, to := ln.positions(r)
		for _, column := range p.columns[from:to] {
			b.add(column)
		}
		for i := r.from; i < r.to; i++ {
			chunks |= ln.anchors[i].starts
		}
	}
	p.sets.add(pair, chunks, &b)
}

// cellSets has sets of cells by the chunks that they touch, since only those that touch every marked chunk can explain a copy.
type cellSets[T any] [1 << leanChunks]struct {
	sets   []T
	hashes [64][]byte // by equation, then by set
}

// leanChunks is how many a code has that is not roomy.
const leanChunks = 4

// add takes the basis of a set's columns.
func (all *cellSets[T]) add(set T, chunks frame.Marks, b *wordBasis) {
	all[chunks].sets = append(all[chunks].sets, set)
	b.appendHash(&all[chunks].hashes)
}

// sieve visits those that may explain a supposed word.
func (all *cellSets[T]) sieve(s *pairSearch, syndrome uint64, visit func(T)) {
	for chunks := range all {
		if some := &all[chunks]; s.view.marks&^frame.Marks(chunks) == 0 && len(some.sets) > 0 {
			for at := range s.sieve(some.hashes[:], vec{Lo: syndrome}) {
				visit(some.sets[at])
			}
		}
	}
}

// appendHash adds, to each equation's list, its part of a hash that is zero for each row of the basis, and random where that leaves it free.
func (b *wordBasis) appendHash(byEquation *[64][]byte) {
	var hash [64]byte
	for e := range hash {
		hash[e] = byte(scramble(e + len(byEquation[e]) + 1))
		if row := b.values[e]; row != 0 {
			hash[e] = 0
			for rest := row &^ (1 << e); rest != 0; rest &= rest - 1 {
				hash[e] ^= hash[bits.TrailingZeros64(rest)]
			}
		}
		byEquation[e] = append(byEquation[e], hash[e])
	}
}

func (ln *line) positions(r run) (from, to int) {
	return ln.anchors[r.from].from, ln.anchors[r.to-1].next
}

// wordBasis is a basis whose rows fit one word. Each is filed under its highest bit.
type wordBasis struct{ values [64]uint64 }

func (b *wordBasis) add(value uint64) {
	for value != 0 {
		row := &b.values[(bits.Len64(value)-1)&63]
		if *row == 0 {
			*row = value
		}
		value ^= *row
	}
}

// twoRuns offers the pairs of bursts that explain the view's base, if it has the next counter of a meter at its address.
func (s *pairSearch) twoRuns() {
	s.supposing(func(ln *line) bool { return s.hasRuns() && s.priors.cost(ln.kinds) <= runsRarest }, s.runsFor)
}

// supposing runs a step on some of the view's lines, with the syndrome that it has under each likely meter's next counter.
func (s *pairSearch) supposing(on func(*line) bool, step func(ln *line, syndrome uint64, least float32)) {
	c := s.view.counters
	if s.sparing || c == nil || !c.listed() || s.priors.gains[0] < supposedGain || len(s.unknownPrefix) > 0 {
		return
	}
	// It has few solutions, so even Full can afford the least likely.
	defer func(least float32) { s.least = least }(s.least)
	if len(s.copies) == 1 {
		s.least = min(s.least, runsWorth)
	}
	least := s.least - s.priors.gains[0] + c.crowdCost
	for _, ln := range s.view.lines {
		for i, next := range c.next[:min(c.meters, mostSupposed)] {
			if on(ln) && c.cost(i) <= runsRarest && !s.done() {
				step(ln, supposed(s.view.syndrome, s.view.counter^next), least)
			}
		}
	}
}

func (s *pairSearch) runsFor(ln *line, syndrome uint64, least float32) {
	p := &ln.runPairs
	p.need(s.code, ln)
	p.sets.sieve(s, syndrome, func(pair [2]run) { s.solveRuns(ln, pair, syndrome, least) })
}

func (s *pairSearch) solveRuns(ln *line, pair [2]run, syndrome uint64, least float32) {
	flips, n, ok := s.solveFor(ln, syndrome, pair[:]...)
	if s.work += n * n; !ok {
		return
	}
	from, to := ln.positions(pair[0])
	first, second := vec{Lo: flips & (1<<(to-from) - 1)}, vec{Lo: flips >> (to - from)}
	if !first.IsZero() && !second.IsZero() {
		s.offerTwo(ln, &ln.anchors[pair[0].from], first, &ln.anchors[pair[1].from], second, least)
	}
}

// solveFor returns the flips, among the n positions of some runs, that explain a supposed word.
func (s *pairSearch) solveFor(ln *line, syndrome uint64, runs ...run) (flips uint64, n int, ok bool) {
	columns := &s.system.Lo
	for _, r := range runs {
		from, to := ln.positions(r)
		n += copy(columns[n:], ln.runPairs.columns[from:to])
	}
	columns[n] = syndrome
	if settled := gauss.Reduce(s.system, &s.pivots, n, false); columns[n]&^settled.Lo != 0 {
		return 0, n, false
	}
	for i, pivot := range s.pivots[:n] {
		flips |= columns[n] >> pivot & 1 << i // NoPivot shifts all bits out
	}
	return flips, n, true
}
