package frame

import (
	"math/bits"
	"slices"
)

// Syndrome is everything that can be checked of a lean or strong frame without
// a key, as a 128-bit number with the low word first:
//
//	chunk checks | checksum | zeros | address prefix 7 | counter 8
//
// Each check is the XOR of the value sent and the value computed, so it is zero
// in an intact frame. The prefix and counter are their values with the fold
// removed. Flipping frame bit i always XORs the syndrome with Layout.Column(i),
// which is what lets damage be solved for.
type Syndrome struct{ Lo, Hi uint64 }

const (
	// SyndromePrefixAt is the bit of a Syndrome at which the address prefix starts.
	SyndromePrefixAt  = syndromeCounterAt - PrefixBits
	syndromeCounterAt = 128 - counterBits
)

// Xor returns the sum of s and t over GF(2).
func (s Syndrome) Xor(t Syndrome) Syndrome { return Syndrome{s.Lo ^ t.Lo, s.Hi ^ t.Hi} }

// And returns the bits that s and t share.
func (s Syndrome) And(t Syndrome) Syndrome { return Syndrome{s.Lo & t.Lo, s.Hi & t.Hi} }

// IsZero reports whether no bit is set.
func (s Syndrome) IsZero() bool { return s.Lo|s.Hi == 0 }

// Bit returns bit i.
func (s Syndrome) Bit(i int) uint64 {
	if i < 64 {
		return s.Lo >> (i & 63) & 1
	}
	return s.Hi >> (i & 63) & 1
}

// SyndromeField returns the syndrome that holds value from bit at upwards.
func SyndromeField(value uint64, at int) Syndrome {
	if at >= 64 {
		return Syndrome{Hi: value << (at - 64)}
	}
	return Syndrome{value << at, value >> (64 - at)}
}

func (s Syndrome) prefix() DevAddr {
	return DevAddr(s.Hi>>(SyndromePrefixAt-64)) << nwkAddrBits
}

func (s Syndrome) counter() uint32 { return uint32(s.Hi >> (syndromeCounterAt - 64)) }

// Syndrome returns the syndrome of a lean or strong frame of the right length.
func (l *Layout) Syndrome(frame []byte) Syndrome {
	s := l.zeroFrame
	table := l.table[:len(frame)]
	for i, b := range frame {
		s = s.Xor(table[i][0][b&15].Xor(table[i][1][b>>4]))
	}
	return s
}

// Column returns what flipping frame bit i does to the syndrome.
func (l *Layout) Column(i int) Syndrome { return l.ByteColumn(i/8, 1<<(i%8)) }

// ByteColumn returns what XORing frame byte i with flips does to the syndrome.
func (l *Layout) ByteColumn(i int, flips byte) Syndrome {
	return l.table[i][0][flips&15].Xor(l.table[i][1][flips>>4])
}

// CheckMask returns the syndrome bits that are zero for an intact frame.
func (l *Layout) CheckMask() Syndrome { return l.checks }

// crc is a CRC that takes bits least significant first and shifts right. Its
// register starts at 1, so that a frame of zeros is not intact.
type crc struct {
	width int
	poly  Syndrome // bit i is the coefficient of x^(width-1-i)
}

var (
	// chunkPolys has a primitive polynomial for each length of chunk check.
	chunkPolys = [...]uint64{0, 0x1, 0x3, 0x6, 0xc}
	foldCRC    = crc{16, Syndrome{Lo: 0xa6bc}}
)

// checksumCRC takes its polynomial from the fraction of pi. Solving needs the
// checksum to behave like a random code on every shape of damage, which dense
// taps give and sparse ones do not.
func checksumCRC(width int) crc {
	taps := Syndrome{0x243f6a8885a308d3, 0x13198a2e03707344}
	return crc{width, taps.And(lowBits(width - 1)).Xor(SyndromeField(1, width-1))}
}

func lowBits(n int) Syndrome {
	if n > 64 {
		return Syndrome{^uint64(0), 1<<(n-64) - 1}
	}
	return Syndrome{Lo: 1<<n - 1}
}

// addTo adds one CRC to the layout's equations: the CRC of the frame bits
// listed in covered, whose bit j goes to syndrome bit outputs[j].
func (c crc) addTo(columns []Syndrome, zeroFrame *Syndrome, covered, outputs []int) {
	place := func(register Syndrome) (s Syndrome) {
		for j, at := range outputs {
			s = s.Xor(SyndromeField(register.Bit(j), at))
		}
		return s
	}
	// A set input bit acts like a register of 1, shifted once for itself and
	// once for each bit after it.
	register := Syndrome{Lo: 1}
	for i := len(covered) - 1; i >= 0; i-- {
		carry := register.Lo&1 == 1
		register = Syndrome{register.Lo>>1 | register.Hi<<63, register.Hi >> 1}
		if carry {
			register = register.Xor(c.poly)
		}
		columns[covered[i]] = columns[covered[i]].Xor(place(register))
	}
	*zeroFrame = zeroFrame.Xor(place(register))
}

// encoderStep says that frame bit frameBit is chosen to fix one syndrome bit.
type encoderStep struct{ frameBit, syndromeBit int }

// buildCode derives the syndrome table and the encoder's steps from the Spec.
func (l *Layout) buildCode() {
	bodyAt := l.bodyBits()
	columns := make([]Syndrome, 8*l.size)
	carry := func(frameBits, syndromeBits []int) {
		for j, bit := range frameBits {
			columns[bit] = columns[bit].Xor(SyndromeField(1, syndromeBits[j]))
			l.steps = append(l.steps, encoderStep{bit, syndromeBits[j]})
		}
	}

	counterAt := nwkAddrBits + 8*l.readingLen + l.spec.TagBits
	checksumAt, prefixAt := counterAt+counterBits, len(bodyAt)-PrefixBits

	folded := span(SyndromePrefixAt, l.spec.FoldedAddrBits)
	if l.spec.FoldedCounter {
		folded = append(span(syndromeCounterAt, counterBits), folded...)
	}
	foldCRC.addTo(columns, &l.zeroFrame, bodyAt[:counterAt], folded)
	carry(bodyAt[counterAt:checksumAt], span(syndromeCounterAt, counterBits))
	carry(bodyAt[prefixAt:], span(SyndromePrefixAt, PrefixBits))

	width := l.spec.ChunkCheckBits
	checksum := span(l.spec.Chunks*width, l.spec.ChecksumBits())
	covered := slices.Concat(bodyAt[:checksumAt], bodyAt[prefixAt:])
	checksumCRC(len(checksum)).addTo(columns, &l.zeroFrame, covered, checksum)
	carry(bodyAt[checksumAt:prefixAt], checksum)

	for k := range l.spec.Chunks {
		from, to := l.Chunk(k)
		check := span(k*width, width)
		crc{width, Syndrome{Lo: chunkPolys[width]}}.addTo(columns, &l.zeroFrame, span(8*from, 8*(to-from)-width), check)
		carry(span(8*to-width, width), check)
	}

	l.tabulate(columns)
}

// tabulate makes the syndrome table from each frame bit's column.
func (l *Layout) tabulate(columns []Syndrome) {
	l.checks = lowBits(l.spec.CheckBits())
	l.table = make([][2][16]Syndrome, l.size)
	for i := range 2 * l.size {
		nibble := &l.table[i/2][i%2]
		for v := uint(1); v < 16; v++ {
			nibble[v] = nibble[v&(v-1)].Xor(columns[4*i+bits.TrailingZeros(v)])
		}
	}
}

// span returns the n numbers that start at from.
func span(from, n int) []int {
	s := make([]int, n)
	for i := range s {
		s[i] = from + i
	}
	return s
}
