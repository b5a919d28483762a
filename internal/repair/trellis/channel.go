package trellis

import (
	"math"
	"math/bits"

	"fernmoor.example/reweave/frame"
)

// A kind of damage gives the chance of each error nibble of a copy, in a state that the errors before it fix.
// So a frame has one path for each kind, and can be listed without repeats.
type kind uint8

const (
	bitBursts    kind = iota
	symbolBursts      // wrong LoRa symbols, each of which is one bit of every nibble in a block
	looseBits
	kindCount
)

// A state is what a copy's errors so far say of its next.
type state = uint8

const (
	unharmed state = iota // the radio's CRC has failed, so an error is still to come
	between
	// For bursts of bits, see burstState. For symbols, inBurst begins a block after one whose
	// last symbol was wrong, and inBurst+s has the set s of this block's wrong symbols.
	inBurst
	stateCount = inBurst + burstAges*cleanRuns
)

// A burst's state has how many nibbles it has lasted, and how many of the last were clean.
const burstAges, cleanRuns = 7, 3

func burstState(age, clean state) state {
	if clean == cleanRuns {
		return between
	}
	return inBurst + min(age, burstAges-1)*cleanRuns + clean
}

// A row has a weight for each value of a nibble.
type row = [16]float32

// A step is one kind's model of one class of nibble.
type step struct {
	chance [stateCount]row
	next   [stateCount][16]state
}

// The classes of nibble. Those of symbols go by the nibble's place in its block, and by whether it is the last.
const (
	burstClass = iota
	firstBurstClass
	looseClass
	headerClass // in the radio's first block, whose stronger code mends a wrong symbol
	symbolClass
	classCount = symbolClass + 2*mostRows
)

type steps [classCount]step

const (
	// A burst of bits ends with this chance at each nibble, and a run of wrong symbols at each symbol.
	burstEnds, runEnds = 0.1, 0.25
	// mostRows is the most nibbles in an interleaver block.
	mostRows = 10
	// unforeseen is the chance of an error that a kind has no place for.
	unforeseen = 1e-4
	// firstOnset is the chance that a copy's first damage begins at some nibble, if it has not begun before.
	firstOnset = 1.0 / 60
)

// usualSteps are what a Learner begins with.
var usualSteps = func() *steps {
	all := &steps{burstClass: newBurstStep(0), firstBurstClass: newBurstStep(0.5 / burstEnds), looseClass: newLooseStep(1), headerClass: newLooseStep(unforeseen)}
	all.addSymbols()
	return all
}()

// begin sets the rows in which damage may begin, given how often it begins at this class of nibble with each error,
// and how likely further damage is beside the first.
func (s *step) begin(onsets row, again float32) {
	onsets[0] = 0
	for e, onset := range onsets {
		s.chance[unharmed][e], s.chance[between][e] = onset*firstOnset, onset*firstOnset*again
	}
	s.chance[unharmed][0], s.chance[between][0] = 1-sum(s.chance[unharmed][:]), 1-sum(s.chance[between][:])
}

// newBurstStep takes how many more bursts than usual reach the nibble, having begun before the frame.
func newBurstStep(begunEarlier float32) (s step) {
	var onsets row
	first := burstState(0, 0)
	if begunEarlier > 0 {
		first = burstState(burstAges, 0)
	}
	for e := uint8(1); e < 16; e++ { // in its first nibble a burst leaves the low bits alone, and in its last the high ones
		onsets[e] = begunEarlier/16 + 0.25/float32(int(8)>>bits.TrailingZeros8(e))
		s.next[unharmed][e], s.next[between][e] = first, first
	}
	s.next[between][0] = between
	s.begin(onsets, 0.3)
	for age := range state(burstAges) {
		alive := float32(1) // the chance that the burst goes on
		for clean := range state(cleanRuns) {
			at := burstState(age, clean)
			for e := uint8(1); e < 16; e++ {
				s.chance[at][e] = alive*((1-burstEnds)/16+burstEnds/4/float32(int(1)<<bits.Len8(e))) + s.chance[between][e]
				s.next[at][e] = burstState(age+1, 0)
			}
			s.chance[at][0], s.next[at][0] = 1-sum(s.chance[at][:]), burstState(age+1, clean+1)
			alive = alive * (1 - burstEnds) / 16 / s.chance[at][0]
		}
	}
	return s
}

func newLooseStep(often float64) (s step) {
	var onsets row
	for e := uint8(1); e < 16; e++ {
		onsets[e] = float32(often * 0.25 * math.Pow(0.02, float64(bits.OnesCount8(e)-1)))
		s.next[unharmed][e], s.next[between][e] = between, between
	}
	s.next[between][0] = between
	s.begin(onsets, 1.5)
	return s
}

// wrongSymbols returns the chance of each set of a block's four data symbols being the wrong ones:
// for a run that begins in the block, and for one that had reached the end of the block before.
func wrongSymbols() (begun, carried row) {
	const scattered = 0.05 // of blocks have gaps in their run
	run := func(sets *row, from int, chance float32) {
		for to := from + 1; to <= 4; to++ {
			ends := chance * runEnds
			if to == 4 {
				ends = chance
			}
			sets[1<<to-1<<from] += ends
			chance -= ends
		}
	}
	for from := range 4 {
		run(&begun, from, 0.2)
	}
	run(&begun, 0, 0.2*(1-runEnds)) // from the parity symbol before it
	const goesOn = (1 - runEnds) * (1 - runEnds)
	run(&carried, 0, goesOn)
	carried[0] = 1 - goesOn
	for set := 1; set < 16; set++ {
		begun[set] += scattered / 15
		carried[set] += scattered / 15
	}
	return begun, carried
}

func (all *steps) addSymbols() {
	begun, carried := wrongSymbols()
	// joint gives the weight of each error, together with r nibbles that have shown just the symbols in seen.
	joint := func(sets *row, r int, seen uint8) (chances row, sum float32) {
		for set := range uint8(16) {
			each := float32(math.Exp2(-float64((r + 1) * bits.OnesCount8(set))))
			for e := range uint8(16) {
				if (seen|e)&^set == 0 {
					chances[e] += sets[set] * each
					sum += sets[set] * each
				}
			}
		}
		return chances, sum
	}
	for r := range mostRows {
		for last := range 2 {
			s := &all[symbolClass+2*r+last]
			onsets, _ := joint(&begun, r, 0)
			for e := range onsets {
				onsets[e] = (onsets[e] + unforeseen) * 8 // a block has about 8 nibbles
			}
			s.begin(onsets, 0.25)
			for from := range inBurst + 16 {
				seen := max(from, inBurst) - inBurst
				if sets := &begun; from >= inBurst {
					if seen == 0 {
						sets = &carried
					}
					chances, sum := joint(sets, r, seen)
					for e := range chances {
						s.chance[from][e] = (chances[e]/sum + unforeseen) / (1 + 16*unforeseen)
					}
				}
				for e := range uint8(16) {
					switch wrong := seen | e; {
					case last == 1 && wrong&8 != 0:
						s.next[from][e] = inBurst
					case last == 1 && (wrong != 0 || from != unharmed):
						s.next[from][e] = between
					case wrong != 0:
						s.next[from][e] = inBurst + wrong
					default:
						s.next[from][e] = from
					}
				}
			}
		}
	}
}

// classOf returns that of nibble n of a frame.
func (k kind) classOf(n int, sf uint8) int {
	sf = min(max(sf, frame.MinSF), frame.MaxSF)
	first, rows := int(sf)-frame.MinSF, int(sf)-2*(int(sf)/11) // the low data rates drop two bits of each symbol
	switch r := (n - first) % rows; {
	case k == bitBursts && n == 0:
		return firstBurstClass
	case k == bitBursts:
		return burstClass
	case k == looseBits:
		return looseClass
	case n < first:
		return headerClass
	default:
		return symbolClass + 2*r + (r+1)/rows
	}
}

// A channel is one kind's model of every nibble of a frame and its CRC.
type channel struct {
	steps []*step
	// unharmed has that state's rows. They depend on how much of the frame is left, since some error must come.
	unharmed []row
}

func (c *channel) row(n int, s state) *row {
	if s == unharmed {
		return &c.unharmed[n]
	}
	return &c.steps[n].chance[s]
}

func newChannel(all *steps, k kind, size int, sf uint8) *channel {
	nibbles := 2 * (size + crcLen)
	c := &channel{make([]*step, nibbles), make([]row, nibbles)}
	var left float32
	for n := nibbles - 1; n >= 0; n-- {
		c.steps[n] = &all[k.classOf(n, sf)]
		c.unharmed[n] = c.steps[n].chance[unharmed]
		c.unharmed[n][0] = left
		left = sum(c.unharmed[n][:])
		for e := range c.unharmed[n] {
			c.unharmed[n][e] /= left
		}
	}
	return c
}

// follow calls visit with the chance of each nibble of the damage that turns a into b, given those before it.
func (c *channel) follow(a, b []uint8, visit func(n int, chance float32)) {
	s := unharmed
	for n := range min(len(a), len(b)) {
		e := a[n] ^ b[n]
		visit(n, c.row(n, s)[e])
		s = c.steps[n].next[s][e]
	}
}

// chance returns that of all of the damage.
func (c *channel) chance(a, b []uint8) float64 {
	p := 1.0
	c.follow(a, b, func(_ int, chance float32) { p *= float64(chance) })
	return p
}

// channels keeps those that have lately been needed, under one Lore.
type channels struct {
	lore *Lore
	kept map[[2]int]*[kindCount]*channel
}

func (all *channels) of(lore *Lore, size int, sf uint8) *[kindCount]*channel {
	const mostKept = 64
	key := [2]int{size, int(sf)}
	if all.lore != lore || len(all.kept) == mostKept && all.kept[key] == nil {
		all.lore, all.kept = lore, map[[2]int]*[kindCount]*channel{}
	}
	if all.kept[key] == nil {
		all.kept[key] = new([kindCount]*channel)
		for k := range kindCount {
			all.kept[key][k] = newChannel(&lore.steps, k, size, sf)
		}
	}
	return all.kept[key]
}
