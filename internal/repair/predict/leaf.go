package predict

import (
	"math/bits"
	"slices"
)

// A leaf is a byte's distribution in one kind of case: offsets from a main guess,
// up to two rival guesses that are either right or wrong, and a floor.
type leaf struct {
	main   guess
	mode   byte // the likeliest offset
	rivals []rival
	// The offsets that have a chance above the floor, and those chances, in order.
	has   [4]uint64
	below [4]uint8 // how many of them earlier words hold
	mass  []uint16 // of massUnit
	floor float32  // the chance that is spread over all 256 values
	// ones[1<<j+g] is the mass of the offsets that set bit j, if the guess's bits up to j are g, which is below 1<<j. ones[0]
	// is all of the mass. It is nil where the masses are few, or decimal.
	ones *[256]uint16
}

// A rival has its chance only when it disagrees with the main guess.
type rival struct {
	guess
	chance float32
}

const (
	maxRivals = 2
	massUnit  = 1<<16 - 1
	// leastFloor is the chance of what no sample has shown, such as a first alarm.
	leastFloor = 0.001
	// A leak shows in bytes that vary anyway, and in the higher bytes beside them. Such
	// readings matter most, so those bytes allow for more than the sample shows: any
	// value, or one up to maxJump higher than expected.
	livelyFloor, jumpChance, maxJump = 0.015, 0.015, 16
	// rivalBits is what a rival must save.
	rivalBits = 6
)

func (l *leaf) massAt(offset byte) uint16 {
	word, bit := l.has[offset/64], uint64(1)<<(offset%64)
	if word&bit == 0 {
		return 0
	}
	return l.mass[int(l.below[offset/64])+bits.OnesCount64(word&(bit-1))]
}

// A column is one byte of all a layout's rows, and what each candidate made of it.
type column struct {
	values     []byte
	candidates []candidate
	guessed    [][]byte // by candidate, then row
	offsets    [][]byte
}

func newColumn(rows []row, i int, list []candidate) *column {
	c := &column{values: make([]byte, len(rows)), candidates: list}
	for r := range rows {
		c.values[r] = rows[r].reading[i]
	}
	for k := range list {
		guessed, offsets := make([]byte, len(rows)), make([]byte, len(rows))
		for r := range rows {
			guessed[r] = list[k].of(&rows[r].view)
			offsets[r] = offset(guessed[r], c.values[r], list[k].decimal)
		}
		c.guessed, c.offsets = append(c.guessed, guessed), append(c.offsets, offsets)
	}
	return c
}

// A draft is a leaf in the making, fitted to some of a column's rows.
type draft struct {
	main    int
	mode    byte
	rivals  []int
	chances []float32
	offsets histogram // of the rows that no rival got right
	bits    float32
}

func (c *column) draft(rows []uint16) *draft {
	var d *draft
	for k, offsets := range c.offsets {
		var h histogram
		for _, r := range rows {
			h[offsets[r]]++
		}
		if bits := h.smooth().bits - c.candidates[k].favour; d == nil || bits < d.bits {
			d = &draft{main: k, mode: h.mode(), offsets: h, bits: bits}
		}
	}
	for len(d.rivals) < maxRivals && d.bits > rivalBits {
		if !c.addRival(d, rows) {
			break
		}
	}
	return d
}

// addRival adds the rival that saves most, if any saves enough.
func (c *column) addRival(d *draft, rows []uint16) bool {
	offsets, decimal := c.offsets[d.main], c.candidates[d.main].decimal
	open, expected := make([]uint16, 0, len(rows)), make([]byte, 0, len(rows))
	for _, r := range rows {
		if c.rightRival(d, r) < 0 {
			open, expected = append(open, r), append(expected, displace(c.guessed[d.main][r], d.mode, decimal))
		}
	}
	before := d.offsets.smooth().bits
	best, bestSaving, bestChance, bestRest := -1, float32(rivalBits), float32(0), histogram{}
	for k, guessed := range c.guessed {
		if k == d.main {
			continue
		}
		rest := d.offsets
		var right, differs int32
		for j, r := range open {
			if guessed[r] != expected[j] {
				differs++
				if guessed[r] == c.values[r] {
					right++
					rest[offsets[r]]--
				}
			}
		}
		if right < 2 {
			continue
		}
		if saving := before - rest.smooth().bits - choiceBits(right, differs); saving > bestSaving {
			best, bestSaving, bestChance, bestRest = k, saving, float32(right)/float32(differs+1), rest
		}
	}
	if best < 0 {
		return false
	}
	d.rivals, d.chances = append(d.rivals, best), append(d.chances, bestChance)
	d.offsets, d.bits = bestRest, d.bits-bestSaving+rivalBits
	return true
}

// rightRival returns which of d's rivals got row r right when the main guess did not, or -1.
func (c *column) rightRival(d *draft, r uint16) int {
	if c.offsets[d.main][r] != d.mode {
		for j, k := range d.rivals {
			if c.guessed[k][r] == c.values[r] {
				return j
			}
		}
	}
	return -1
}

// agree reports whether candidate k always guessed what d expects.
func (c *column) agree(d *draft, k int, rows []uint16) bool {
	return !slices.ContainsFunc(rows, func(r uint16) bool {
		return c.guessed[k][r] != displace(c.guessed[d.main][r], d.mode, c.candidates[d.main].decimal)
	})
}

func (c *column) leaf(d *draft, rows []uint16, lively bool) *leaf {
	l := &leaf{main: c.candidates[d.main].guess, mode: d.mode}
	for j, k := range d.rivals {
		l.rivals = append(l.rivals, rival{c.candidates[k].guess, d.chances[j]})
	}
	// A sample may never show the main guess apart from the byte as it was, as
	// with the top of a total that is always 0 so far. Either may then be right.
	if d.main != asItWas && len(d.rivals) == 0 && c.agree(d, asItWas, rows) {
		l.rivals = append(l.rivals, rival{c.candidates[asItWas].guess, 0.3})
	}
	s := d.offsets.smooth()
	floor, jump := float32(leastFloor), float32(0)
	if lively {
		floor, jump = livelyFloor, jumpChance
	}
	share, kept := 1-floor-jump-0.25/(s.total+1), 0
	for v := range 256 {
		if v%64 == 0 {
			l.below[v/64] = uint8(len(l.mass))
		}
		chance := share * s.chance(&d.offsets, byte(v), 0)
		if byte(v)-d.mode-1 < maxJump {
			chance += jump / maxJump
		}
		mass := int(chance * massUnit)
		if mass < 4 || l.main.decimal && (int8(v) < -50 || int8(v) >= 50) {
			continue
		}
		l.has[v/64] |= 1 << (v % 64)
		l.mass = append(l.mass, uint16(mass))
		kept += mass
	}
	if l.floor = float32(massUnit-kept) / massUnit; len(l.mass) > fewMasses && !l.main.decimal {
		l.sumOnes()
	}
	return l
}

const fewMasses = 4

func (l *leaf) sumOnes() {
	var folded [256]uint16 // by the offset's bits up to j
	l.ones = new([256]uint16)
	for offset := range folded {
		folded[offset] = l.massAt(byte(offset))
	}
	for bit := 128; bit > 0; bit /= 2 {
		var sum uint16
		for _, mass := range folded[bit : 2*bit] {
			sum += mass
		}
		for g := range bit {
			l.ones[bit+g], sum = sum, sum+folded[bit-1-g]-folded[2*bit-1-g]
		}
		for offset := range bit {
			folded[offset] += folded[bit+offset]
		}
	}
	l.ones[0] = folded[0]
}
