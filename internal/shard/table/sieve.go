package table

import "math/bits"

// sieve keeps the bits in which a chunk's rows differ, and drops those that nearly all of them share.
// It knows nothing of what the rows mean. The slot that it makes of a row is
//
//	| kind (2 bits) | the row's varying bits, lowest first | zeros, up to a whole byte |
type sieve struct {
	words     []sieveWord
	bits      uint64 // that vary
	slotBytes int
}

// slotKind says what the rest of a slot holds.
type slotKind byte

const (
	emptySlot   slotKind = iota // nothing: the row is zeros
	siftedSlot                  // the varying bits
	spilledSlot                 // from its second byte on, where the row lies whole

	kindBits, kindMask = 2, 1<<2 - 1
	leastSlotBytes     = 4
)

func kindOf(slot []byte) slotKind { return slotKind(slot[0] & kindMask) }

// sieveWord is for 64 bits of a row.
type sieveWord struct {
	varying, usual uint64 // usual has the values of the other bits
	// The varying bits begin in the slot's word that is at this byte, after shift others.
	at, shift uint64
	// moves[i] has the bits that go down by 2^i places, as the varying ones are gathered in six steps.
	moves [6]uint64
}

// add takes the next 64 bits of the rows.
func (s *sieve) add(varying, usual uint64) {
	first := kindBits + s.bits
	w := sieveWord{varying: varying, usual: usual &^ varying, at: first / 64 * 8, shift: first % 64}
	for left, to := varying, 0; left != 0; left, to = left&(left-1), to+1 {
		at := bits.TrailingZeros64(left)
		for step, down := 0, at-to; step < len(w.moves); step++ {
			if by := down & (1 << step); by != 0 {
				w.moves[step] |= 1 << at
				at -= by
			}
		}
	}
	s.words, s.bits = append(s.words, w), s.bits+uint64(bits.OnesCount64(varying))
	s.slotBytes = max(leastSlotBytes, int(kindBits+s.bits+7)/8)
}

func (w *sieveWord) gather(x uint64) uint64 {
	x &= w.varying
	x = x&^w.moves[0] | x&w.moves[0]>>1
	x = x&^w.moves[1] | x&w.moves[1]>>2
	x = x&^w.moves[2] | x&w.moves[2]>>4
	x = x&^w.moves[3] | x&w.moves[3]>>8
	x = x&^w.moves[4] | x&w.moves[4]>>16
	return x&^w.moves[5] | x&w.moves[5]>>32
}

// scatter undoes gather. It ignores the bits of x above those.
func (w *sieveWord) scatter(x uint64) uint64 {
	x = x&^w.moves[5] | x<<32&w.moves[5]
	x = x&^w.moves[4] | x<<16&w.moves[4]
	x = x&^w.moves[3] | x<<8&w.moves[3]
	x = x&^w.moves[2] | x<<4&w.moves[2]
	x = x&^w.moves[1] | x<<2&w.moves[1]
	x = x&^w.moves[0] | x<<1&w.moves[0]
	return x&w.varying | w.usual
}

// padded is a row or a slot, followed by room to read and write whole words past its end. After a row that room holds zeros.
type padded []byte

func paddedBytes(width int) int { return (width+7)/8*8 + 16 }

func newPadded(width int) padded { return make(padded, paddedBytes(width)) }

// sift fills a slot. It reports false if the row differs from the usual in a bit that would be dropped.
func (s *sieve) sift(slot, row padded) (fits bool) {
	le.PutUint64(slot, uint64(siftedSlot))
	if native {
		return siftNative(s.words, &slot[0], &row[0]) == 0
	}
	var odd uint64
	for i := range s.words {
		w, x := &s.words[i], le.Uint64(row[8*i:])
		odd |= x&^w.varying ^ w.usual
		x, to := w.gather(x), slot[w.at:][:16]
		le.PutUint64(to, le.Uint64(to)|x<<w.shift)
		le.PutUint64(to[8:], x>>(64-w.shift))
	}
	return odd == 0
}

// restore undoes sift.
func (s *sieve) restore(row, slot padded) {
	if native {
		restoreNative(s.words, &row[0], &slot[0])
		return
	}
	for i := range s.words {
		w := &s.words[i]
		from := slot[w.at:][:16]
		le.PutUint64(row[8*i:], w.scatter(le.Uint64(from)>>w.shift|le.Uint64(from[8:])<<(64-w.shift)))
	}
}

// census counts the set bits in a sample of rows.
type census struct {
	rows, empty int
	ones        []int // by bit
}

func newCensus(width int) census { return census{ones: make([]int, (width+7)/8*64)} }

func (c *census) add(row padded) {
	c.rows++
	var set uint64
	for i := range len(c.ones) / 64 {
		word := le.Uint64(row[8*i:])
		for set |= word; word != 0; word &= word - 1 {
			c.ones[64*i+bits.TrailingZeros64(word)]++
		}
	}
	if set == 0 {
		c.empty++
	}
}

// addAsMany adds another sample, each row of it so often that it weighs about as much. A few rows say too little for that.
func (c *census) addAsMany(other *census) {
	const mostTimes = 16
	times := min(c.rows/max(other.rows, 1), mostTimes)
	for bit, ones := range other.ones {
		c.ones[bit] += times * ones
	}
	c.rows, c.empty = c.rows+times*other.rows, c.empty+times*other.empty
}

// sieve drops a bit if the rows that differ in it take less room whole than that bit would in all. It also
// returns the room of a row on average, or more, since a row that is odd in two bits counts twice.
func (c *census) sieve(width int) (s *sieve, rowBytes float64) {
	s = new(sieve)
	spilled := 0
	for i := range len(c.ones) / 64 {
		var varying, usual uint64
		for bit, ones := range c.ones[64*i:][:64] {
			odd := min(ones, c.rows-c.empty-ones)
			if odd < ones {
				usual |= 1 << bit
			}
			if odd*8*width > c.rows {
				varying |= 1 << bit
			} else {
				spilled += odd
			}
		}
		s.add(varying, usual)
	}
	return s, float64(s.slotBytes) + float64(spilled*width)/float64(c.rows)
}
