package counters

import "math/bits"

// ringCode is a ring's short form, in memory and in images. It is a string of bits, lowest first:
//
//	| edges (1) | count (10) | each place's low bits | each place's high bits | first time (8) | step (8) | ten strays |
//
// The places are those of the ring's set bits, or with edges those where a bit differs from the one before, which
// suits an outage. They are in the code of Elias and Fano: the i-th sets bit i plus its high bits in a row of zeros.
// A meter passes its blocks at a steady pace, so each further time is given by how far it strays from one step after the last.
// That is folded so that its sign is its lowest bit, and then has a one for each of its bits, a zero, and all of them but the highest.
type ringCode struct{}

const (
	ringBits  = ringBlocks * blockCounters
	countBits = 10
)

// bitString has room for the longest short form, and for what any bytes make Expand read.
type bitString struct {
	words [64]uint64
	at    uint
}

func (s *bitString) put(value uint64, size uint) {
	s.words[s.at/64] |= value << (s.at % 64)
	s.words[s.at/64+1] |= value >> 1 >> (63 - s.at%64)
	s.at += size
}

func (s *bitString) peek() uint64 {
	return s.words[s.at/64]>>(s.at%64) | s.words[s.at/64+1]<<1<<(63-s.at%64)
}

func (s *bitString) take(size uint) uint64 {
	value := s.peek() & (1<<size - 1)
	s.at += size
	return value
}

// placeBits returns the size of each of so many places' low bits, and that of all their high bits.
func placeBits(count uint) (low, highs uint) {
	if count == 0 {
		return 0, 0
	}
	low = uint(bits.Len(max(ringBits/count, 1)) - 1)
	return low, count + (ringBits-1)>>low
}

func (ringCode) Shorten(dst, row []byte) []byte {
	var forms [2][ringBlocks]uint64 // as they are, and their edges
	var counts [2]uint
	var carry, form uint64
	for i := range ringBlocks {
		word := le.Uint64(row[8*i:])
		forms[0][i], forms[1][i], carry = word, word^(word<<1|carry), word>>63
		counts[0], counts[1] = counts[0]+uint(bits.OnesCount64(word)), counts[1]+uint(bits.OnesCount64(forms[1][i]))
	}
	if counts[1] < counts[0] {
		form = 1
	}
	var s bitString
	s.put(form|uint64(counts[form])<<1, 1+countBits)
	low, highs := placeBits(counts[form])
	high := s.at + counts[form]*low
	for i, word := range &forms[form] {
		for ; word != 0; word, high = word&(word-1), high+1 {
			place := uint(64*i + bits.TrailingZeros64(word))
			s.put(uint64(place&(1<<low-1)), low)
			s.words[(high+place>>low)/64] |= 1 << ((high + place>>low) % 64)
		}
	}
	s.at += highs
	s.putTimes(row[8*ringBlocks:])
	for _, word := range s.words[:(s.at+63)/64] {
		dst = le.AppendUint64(dst, word)
	}
	return dst
}

func (s *bitString) putTimes(times []byte) {
	a, b, c := times[1]-times[0], times[2]-times[1], times[3]-times[2]
	step := max(min(a, b), min(max(a, b), c)) // one of the three may go from the newest time to the oldest
	s.put(uint64(times[0])|uint64(step)<<8, 16)
	for i, time := range times[1:] {
		stray := int8(time - times[i] - step)
		folded := uint64(byte(stray<<1 ^ stray>>7))
		size := uint(bits.Len64(folded))
		if s.put(1<<size-1, size+1); size > 0 {
			s.put(folded&^(1<<(size-1)), size-1)
		}
	}
}

func (ringCode) Expand(row, short []byte) {
	var s bitString
	for i, b := range short {
		s.words[i/8] |= uint64(b) << (8 * (i % 8))
	}
	edges, count := s.take(1) == 1, uint(s.take(countBits))
	low, highs := placeBits(count)
	first := s.at + count*low
	var words [ringBlocks]uint64
	for i, at := uint(0), first; i < count && at < first+highs; {
		rest := s.words[at/64] >> (at % 64)
		if rest == 0 {
			at += 64 - at%64
			continue
		}
		at += uint(bits.TrailingZeros64(rest))
		place := min((at-first-i)<<low|uint(s.take(low)), ringBits-1)
		words[place/64] |= 1 << (place % 64)
		i, at = i+1, at+1
	}
	var carry uint64
	for i, word := range &words {
		if edges {
			for shift := 1; shift < 64; shift *= 2 {
				word ^= word << shift
			}
			word ^= -carry
			carry = word >> 63
		}
		le.PutUint64(row[8*i:], word)
	}
	s.at = first + highs
	s.takeTimes(row[8*ringBlocks:])
}

func (s *bitString) takeTimes(times []byte) {
	times[0] = byte(s.take(8))
	step := byte(s.take(8))
	for i := range times[1:] {
		size := uint(min(bits.TrailingZeros64(^s.peek()), 8))
		var folded byte
		if s.at += size + 1; size > 0 {
			folded = byte(1<<(size-1) | s.take(size-1))
		}
		times[i+1] = times[i] + step + (folded>>1 ^ -(folded & 1))
	}
}
