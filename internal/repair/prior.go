package repair

import (
	"math"

	"fernmoor.example/reweave/frame"
)

// A kind of damage has its own way of pricing an error pattern.
type kind uint8

const (
	bitBursts      kind = iota
	headedSymbols       // bursts of symbols, in blocks that follow an explicit header
	alignedSymbols      // and in blocks that start with the frame
	lostTails
	scatteredBits
	// The last two are in blocks that follow an explicit header.
	loneSymbols // a few, anywhere, as from noise
	longSymbols // many or most of those in a long stretch, as from another frame
	kindCount
)

// gapClasses divides the counters that an unlikely candidate is tried with, by how far
// they are above the expected one.
var gapClasses = [...]struct {
	from, to int
	usual    float32
}{{0, 1, 0.3}, {1, 4, 0.2}, {4, 16, 0.42}, {16, gapLimit, 0.05}, {leastGap, 0, 0.03}}

// These match verify.Near.
const leastGap, gapLimit = -4, 28

var usualKinds = [kindCount]float32{
	bitBursts: 0.4, headedSymbols: 0.19, alignedSymbols: 0.19, lostTails: 0.04, scatteredBits: 0.05, loneSymbols: 0.05, longSymbols: 0.08,
}

const (
	// A DamagePrior follows about the last memory copies. The usual shares always count
	// for as much as usualWeight copies, so no kind is ever ruled out.
	memory      = 400
	usualWeight = 6
)

// DamagePrior is what has been seen of the network lately: how often each kind of
// damage occurs, and how many counters meters skip. It only decides where the
// search spends its time and tag trials. The zero value stands for broad priors.
type DamagePrior struct {
	kinds [kindCount]float32
	gaps  [len(gapClasses)]float32
}

// Shares divides a network's damaged copies by their kind of damage.
type Shares struct {
	BitBursts, LostTails, ScatteredBits float32
	// Bursts of symbols, in blocks that follow an explicit header or start with the frame.
	HeadedSymbols, AlignedSymbols float32
	// A few symbols anywhere, and many of those in a long stretch.
	LoneSymbols, LongSymbols float32
}

// Shares returns how often each kind of damage is expected.
func (h *DamagePrior) Shares() Shares {
	return Shares{
		BitBursts: h.share(bitBursts), LostTails: h.share(lostTails), ScatteredBits: h.share(scatteredBits),
		HeadedSymbols: h.share(headedSymbols), AlignedSymbols: h.share(alignedSymbols),
		LoneSymbols: h.share(loneSymbols), LongSymbols: h.share(longSymbols),
	}
}

func (h *DamagePrior) share(k kind) float32 {
	return (h.kinds[k] + usualWeight*usualKinds[k]) / (sum(h.kinds[:]) + usualWeight)
}

// Learn adds to h a damaged copy whose transmission has been verified. A clean
// sibling shows the damage exactly, however bad it is, so what is learnt does
// not depend on what repair can already do.
func (s *Solver) Learn(h *DamagePrior, l *frame.Layout, c Copy, sent []byte) {
	if len(sent) == len(c.Frame) && s.begin(l, []Copy{c}, Hints{DamagePrior: *h}) {
		s.search.learn(h, sent)
	}
}

func (s *search) learn(h *DamagePrior, sent []byte) {
	var truth pattern
	truth.load(sent)
	if s.same(&truth, &s.heard[0]) {
		return
	}
	// A copy counts for each kind by the chance that it is of that kind.
	var chances [kindCount]float32
	least := float32(math.MaxFloat32)
	s.eachCost(0, &truth, maxCost, func(_ []kind, cost float32) { least = min(least, cost) })
	s.eachCost(0, &truth, maxCost, func(kinds []kind, cost float32) {
		for _, k := range kinds {
			chances[k] += float32(math.Exp2(float64(least-cost))) * s.priors.shares[k]
		}
	})
	observe(h.kinds[:], chances[:])

	counters := &s.copies[0].Counters
	if counters.meters == 1 && s.layout.NwkAddr(sent) == s.shown[0] {
		var classes [len(gapClasses)]float32
		gap := int(int8(uint8(s.layout.Counter(sent)) - counters.next[0]))
		for i, class := range gapClasses {
			if gap >= class.from && gap < class.to {
				classes[i] = 1
				observe(h.gaps[:], classes[:])
			}
		}
	}
}

// observe ages the counts, and shares one more among them.
func observe(counts, chances []float32) {
	total := sum(chances)
	for i := range counts {
		// The floor keeps a kind that never occurs out of the slow, subnormal numbers.
		counts[i] = max(1e-6, counts[i]*(1-1.0/memory)+chances[i]/total)
	}
}

func sum(values []float32) (total float32) {
	for _, v := range values {
		total += v
	}
	return total
}

// priors are a DamagePrior in the form that searches use.
type priors struct {
	of     DamagePrior
	shares [kindCount]float32
	costs  [kindCount]float32
	either float32 // the cost of both kinds of symbol together, for SF7
	// gains has the odds that a counter adds, by how far it is above a lone
	// meter's next.
	gains    [256]float32
	bestGain float32
}

// noGain is for a counter that no unlikely candidate is tried with.
const noGain = -100

func (p *priors) set(h DamagePrior) {
	if p.of == h && p.bestGain != 0 {
		return
	}
	p.of, p.bestGain = h, noGain
	for k := range kindCount {
		p.shares[k] = h.share(k)
		p.costs[k] = -log2(float64(p.shares[k]))
	}
	// Most lone symbols come in ones and twos, which the searches for bursts find.
	bursts := p.shares[headedSymbols] + p.shares[loneSymbols]
	p.costs[headedSymbols], p.either = -log2(float64(bursts)), -log2(float64(bursts+p.shares[alignedSymbols]))
	for i := range p.gains {
		p.gains[i] = noGain
	}
	for i, class := range gapClasses {
		share := (h.gaps[i] + usualWeight*class.usual) / (sum(h.gaps[:]) + usualWeight)
		gain := log2(float64(share) * float64(len(p.gains)) / float64(class.to-class.from))
		for gap := class.from; gap < class.to; gap++ {
			p.gains[uint8(gap)] = gain
		}
		p.bestGain = max(p.bestGain, gain)
	}
}

// cost returns the cost of damage being of a line's kinds at all.
func (p *priors) cost(kinds []kind) float32 {
	if len(kinds) > 1 {
		return p.either
	}
	return p.costs[kinds[0]]
}
