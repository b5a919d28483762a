package infer

import (
	"math"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair/predict"
)

// An outline says how far each bit of a layout's frames may be taken from a model's guess. It is immutable.
type outline struct {
	*code
	// weights are the odds that the guess is right, and 0 where nothing is guessed.
	weights []int16
	// shows is how much more a bit says for a burst if it differs from the guess, and quiet what each pair of bits says if neither does.
	shows, quiet []int16
	// told are the bits that say anything. The firm ones are hardly ever guessed wrong. Those
	// of the address and the bare ones of its prefix never are, and are fixed like them.
	told, firm, fixed bitset
	// certainWithin is the most firm bits in which a copy may differ, for a likeness of predict.Certain.
	certainWithin int
	// soft lists the bits that are not fixed, and folded has their columns, with the two words added.
	soft   []uint16
	folded []uint64
	// near has, for each of the reaches and each fixed bit, the soft bits around it.
	near [len(reaches)][]softSpan
}

// A softSpan is a part of outline.soft.
type softSpan struct{ from, to uint16 }

// reaches are how many fixed bits in a row a burst may have spared by chance, at either end.
var reaches = [...]int{8, 3}

const (
	// firmError is how often a firm bit may be guessed wrong, and leastError is taken for one that never was.
	firmError, leastError = 0.003, 0.0002
	// A carry changes many soft bits and is one event. So each says no more of a burst than one that is wrong so often.
	softError = 1.0 / 3
)

func newOutline(c *code, errors [][8]float32) *outline {
	o := &outline{code: c, weights: make([]int16, c.bits), shows: make([]int16, c.bits), quiet: make([]int16, c.bits/2)}
	tell := func(at uint16, wrong float64) {
		o.told.set(int(at))
		o.shows[at] = inUnits((1 - wrong) / wrong)
		o.quiet[at/2] += inUnits(0.5 / (1 - wrong))
	}
	for _, known := range [...][]uint16{c.addrAt, c.bareAt} {
		for _, at := range known {
			o.fixed.set(int(at))
			tell(at, sure)
		}
	}
	for i, at := range c.readingAt {
		switch wrong := max(float64(errors[i/8][i%8]), leastError); {
		case wrong < firmError:
			o.firm.set(int(at))
			o.fixed.set(int(at))
			tell(at, wrong)
			o.weights[at] = o.shows[at]
		case wrong < 0.5:
			tell(at, max(wrong, softError))
			o.weights[at] = inUnits((1 - wrong) / wrong)
		}
	}
	firm := 0.0
	for range ones(o.firm[:o.words]) {
		firm++
	}
	o.certainWithin = int(math.Floor((firm - predict.Certain*math.Sqrt(max(firm, 1))) / 2))
	o.listSoft()
	return o
}

func (o *outline) listSoft() {
	var softBefore []uint16 // each fixed bit
	for at, column := range o.columns {
		if o.fixed.bit(at) == 1 {
			softBefore = append(softBefore, uint16(len(o.soft)))
		} else {
			o.soft, o.folded = append(o.soft, uint16(at)), append(o.folded, column.Lo^column.Hi)
		}
	}
	for i, reach := range reaches {
		o.near[i] = make([]softSpan, o.bits)
		rank := 0
		for at := range ones(o.fixed[:o.words]) {
			near := softSpan{0, uint16(len(o.soft))}
			if rank > reach {
				near.from = softBefore[rank-reach-1]
			}
			if rank+reach+1 < len(softBefore) {
				near.to = softBefore[rank+reach+1]
			}
			o.near[i][at], rank = near, rank+1
		}
	}
}

// outlines has those that one goroutine has lately used.
type outlines map[outlineKey]*outline

type outlineKey struct {
	layout *frame.Layout
	errors *[8]float32
}

func (all *outlines) of(l *frame.Layout, errors [][8]float32) *outline {
	const most = 128 // a refit leaves the old ones behind
	key := outlineKey{l, &errors[0]}
	o := (*all)[key]
	if o == nil {
		if len(*all) == 0 || len(*all) == most {
			*all = outlines{}
		}
		o = newOutline(codeFor(l), errors)
		(*all)[key] = o
	}
	return o
}
