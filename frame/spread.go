package frame

// A spread frame is a word of lean's code: it has lean's syndrome, and its
// NwkAddr in the same place. But a prediction of the reading says nothing about
// the tag and the checks, which lean sends side by side, so that one burst
// leaves more unknown bits than there are equations. Spread sends them in slots
// that lie evenly among the reading's bits.
//
// Going from the last slot to the first, a slot is a parity bit if its column
// is independent of those of the parity bits so far. The others hold the tag.

import (
	"math/bits"
	"slices"
)

// firstSlotNibble is the first nibble with no bit of the NwkAddr.
const firstSlotNibble = (nwkAddrBits + 3) / 4

// spreadSlot returns the frame bit of slot t of count. One LoRa symbol carries the
// same bit of up to 12 neighbouring nibbles, so slots take the four bits in turn.
// They leave out the last nibble, which the bare bits of the prefix nearly fill.
func spreadSlot(t, count, size int) int {
	nibble := firstSlotNibble + (2*t+1)*(2*size-1-firstSlotNibble)/(2*count)
	return 4*nibble + t%4
}

// A parityBit is a frame bit that spread's encoder computes: it is the parity
// of these bits of the syndrome that the frame has without its parity bits.
type parityBit struct {
	frameBit int
	of       Syndrome
}

// fullSlot is spreadSlot for a full frame before EarlyVersion. Its first and last slots fill four nibbles at each
// end. No burst hits both ends, so a long one meets fewer slots than if all were spread. More
// at the ends would lose the readings that history predicts badly: see journal/full.md.
func fullSlot(t, count, size int) int {
	const atEachEnd = 16
	nibble, last := firstSlotNibble+t/4, 2*size-1
	if between := count - 2*atEachEnd; t >= count-atEachEnd {
		nibble = last - (count-t+3)/4
	} else if t >= atEachEnd {
		first := firstSlotNibble + atEachEnd/4
		nibble = first + (2*(t-atEachEnd)+1)*(last-atEachEnd/4-first)/(2*between)
	}
	return 4*nibble + t%4
}

// newSlotted returns a layout that shares lean's code, and has other slots. They
// settle every equation at every reading length, which a test checks.
func newSlotted(lean *Layout, p Profile, slot func(t, count, size int) int) *Layout {
	l := *lean
	l.profile, l.code, l.steps = p, lean, nil
	l.fields = make([]Field, 8*l.size)
	for at := nwkAddrBits; at < len(l.fields); at++ {
		l.fields[at] = FieldReading
	}
	// No other bit can stand in for the bits of the prefix that carry no fold.
	body, bare := l.bodyBits(), PrefixBits-l.spec.FoldedAddrBits
	for _, at := range body[len(body)-bare:] {
		l.fields[at] = FieldTag
	}
	slots := len(lean.steps) - bare + l.spec.TagBits
	for t := range slots {
		l.fields[slot(t, slots, l.size)] = FieldTag
	}
	l.chooseParity()
	return &l
}

// chooseParity takes the parity bits from the slots, all of which must have FieldTag.
func (l *Layout) chooseParity() {
	// open holds the equations that no parity bit settles yet.
	var open []Syndrome
	for _, bit := range slices.Concat(span(0, l.spec.CheckBits()), span(SyndromePrefixAt, PrefixBits+counterBits)) {
		open = append(open, SyndromeField(1, bit))
	}
	for at := len(l.fields) - 1; at >= 0; at-- {
		if l.fields[at] == FieldTag {
			open = l.tryAsParity(at, open)
		}
	}
	l.indexFields()
}

// tryAsParity is one step of Gauss-Jordan elimination. If frame bit at is in an
// open equation, it becomes the parity bit that settles it, and leaves all others.
func (l *Layout) tryAsParity(at int, open []Syndrome) []Syndrome {
	column := l.Column(at)
	for i, pivot := range open {
		if pivot.And(column).parity() == 0 {
			continue
		}
		eliminate := func(equation *Syndrome) {
			if equation.And(column).parity() == 1 {
				*equation = equation.Xor(pivot)
			}
		}
		open[i], open = open[0], open[1:]
		for j := range open {
			eliminate(&open[j])
		}
		for j := range l.parity {
			eliminate(&l.parity[j].of)
		}
		l.fields[at], l.parity = FieldParity, append(l.parity, parityBit{at, pivot})
		break
	}
	return open
}

func (s Syndrome) parity() byte { return byte(bits.OnesCount64(s.Lo^s.Hi) & 1) }
