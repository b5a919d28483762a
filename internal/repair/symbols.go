package repair

import "math"

// This file prices the kinds of damage that are sets of symbols, and not bursts.

// wrongSymbols sums up such a set.
type wrongSymbols struct {
	count, first, last int
	values             float32 // the cost of what they are
}

// oneBitShare of the wrong symbols are one bin off, which Gray's code makes a single bit.
const oneBitShare = 0.12

// valueCost is that of one wrong symbol with so many flips.
func valueCost(width, flips int) float32 {
	if flips == 1 {
		return oneBitCosts[width]
	}
	return float32(width) + 0.2
}

var oneBitCosts = func() (costs [maxSF + 1]float32) {
	for width := 1; width < len(costs); width++ {
		costs[width] = -log2(oneBitShare/float64(width) + (1-oneBitShare)/float64(int(1)<<width-1))
	}
	return costs
}()

func (ln *line) wrongSymbols(positions []uint64) (w wrongSymbols) {
	flips := 0
	end := func() {
		if flips > 0 {
			w.count, w.values = w.count+1, w.values+valueCost(len(ln.cell(w.last)), flips)
		}
	}
	for pos := range onesOf(positions) {
		if unit := int(ln.unitAt[pos]); flips == 0 {
			w.first, w.last = unit, unit
		} else if unit != w.last {
			end()
			w.last, flips = unit, 0
		}
		flips++
	}
	end()
	return w
}

// loneCost takes each further symbol to be a little less likely than not, and all places alike.
func (ln *line) loneCost(w wrongSymbols) float32 {
	const another = 0.6
	cost := w.values - log2(1-another)
	for i := range w.count {
		cost += log2(float64(len(ln.anchors)-i) / float64(i+1) / another)
	}
	return cost + log2(another)
}

// longCost takes half of the stretches to reach the frame's end, and any share of their symbols to be wrong.
func (ln *line) longCost(w wrongSymbols) float32 {
	const shortest = 6 // those under that are bursts
	cells, span := len(ln.anchors), w.last-w.first+1
	if w.count < shortest {
		return math.MaxFloat32
	}
	cost := w.values + log2(float64(2*cells*(span-1)))
	if w.last < cells-2 {
		cost += log2(float64(cells))
	}
	all, _ := math.Lgamma(float64(span - 1))
	wrong, _ := math.Lgamma(float64(w.count - 1))
	spared, _ := math.Lgamma(float64(span - w.count + 1))
	return cost + float32((all-wrong-spared)*math.Log2E)
}
