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
func (l *Layout) Syndrome(frame []byte) Syndrome { return Syndrome{l.lo.sum(frame), l.hi.sum(frame)} }

// wordTable gives one word of a frame's syndrome: that of a frame of zeros, XOR an entry for each
// nibble. Entries for whole bytes would halve the look-ups, but no longer fit the first-level cache.
type wordTable struct {
	ofZeros uint64
	bytes   []byteTable
	columns [][8]uint64 // by byte; only for sumColumns
}

type byteTable [2][16]uint64

func (t *byteTable) of(b byte) uint64 { return t[0][b&15] ^ t[1][b>>4] }

func (w *wordTable) sum(frame []byte) uint64 {
	if nativeSum {
		return w.ofZeros ^ sumColumns(w.columns[:len(frame)], frame)
	}
	return w.sumPortably(frame)
}

func (w *wordTable) sumPortably(frame []byte) uint64 {
	sum, tables := w.ofZeros, w.bytes[:len(frame)]
	for ; len(frame) >= 8; frame, tables = frame[8:], tables[8:] {
		t, b := (*[8]byteTable)(tables), (*[8]byte)(frame)
		sum ^= t[0].of(b[0]) ^ t[1].of(b[1]) ^ t[2].of(b[2]) ^ t[3].of(b[3])
		sum ^= t[4].of(b[4]) ^ t[5].of(b[5]) ^ t[6].of(b[6]) ^ t[7].of(b[7])
	}
	for i, b := range frame {
		sum ^= tables[i].of(b)
	}
	return sum
}

// newWordTable takes the word of each frame bit's column.
func newWordTable(ofZeros uint64, size int, column func(bit int) uint64) wordTable {
	w := wordTable{ofZeros: ofZeros, bytes: make([]byteTable, size)}
	if nativeSum {
		w.columns = make([][8]uint64, size)
		for bit := range 8 * size {
			w.columns[bit/8][bit%8] = column(bit)
		}
	}
	for i := range 2 * size {
		nibble := &w.bytes[i/2][i%2]
		for v := uint(1); v < 16; v++ {
			nibble[v] = nibble[v&(v-1)] ^ column(4*i+bits.TrailingZeros(v))
		}
	}
	return w
}

// Column returns what flipping frame bit i does to the syndrome.
func (l *Layout) Column(i int) Syndrome { return l.ByteColumn(i/8, 1<<(i%8)) }

// ByteColumn returns what XORing frame byte i with flips does to the syndrome.
func (l *Layout) ByteColumn(i int, flips byte) Syndrome {
	return Syndrome{l.lo.bytes[i].of(flips), l.hi.bytes[i].of(flips)}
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
	columns, zeroFrame := make([]Syndrome, 8*l.size), Syndrome{}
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
	foldCRC.addTo(columns, &zeroFrame, bodyAt[:counterAt], folded)
	carry(bodyAt[counterAt:checksumAt], span(syndromeCounterAt, counterBits))
	carry(bodyAt[prefixAt:], span(SyndromePrefixAt, PrefixBits))

	width := l.spec.ChunkCheckBits
	checksum := span(l.spec.Chunks*width, l.spec.ChecksumBits())
	covered := slices.Concat(bodyAt[:checksumAt], bodyAt[prefixAt:])
	checksumCRC(len(checksum)).addTo(columns, &zeroFrame, covered, checksum)
	carry(bodyAt[checksumAt:prefixAt], checksum)

	for k := range l.spec.Chunks {
		from, to := l.Chunk(k)
		check := span(k*width, width)
		crc{width, Syndrome{Lo: chunkPolys[width]}}.addTo(columns, &zeroFrame, span(8*from, 8*(to-from)-width), check)
		carry(span(8*to-width, width), check)
	}

	l.tabulate(columns, zeroFrame)
}

// tabulate makes the tables from each frame bit's column, and the syndrome of a frame of zeros.
func (l *Layout) tabulate(columns []Syndrome, zeroFrame Syndrome) {
	l.checks = lowBits(l.spec.CheckBits())
	l.lo = newWordTable(zeroFrame.Lo, l.size, func(bit int) uint64 { return columns[bit].Lo })
	l.hi = newWordTable(zeroFrame.Hi, l.size, func(bit int) uint64 { return columns[bit].Hi })
}

// span returns the n numbers that start at from.
func span(from, n int) []int {
	s := make([]int, n)
	for i := range s {
		s[i] = from + i
	}
	return s
}
