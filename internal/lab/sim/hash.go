package sim

import (
	"encoding/binary"
	"math/bits"
)

// A stream names one use of a seed, so that no two uses are correlated.
type stream uint64

const (
	streamArrivals stream = iota + 1
	streamReception
	streamRegion
	streamOrder
	streamRadio
	streamFirstCounter
	streamLastCounter
	streamAddress
	streamKeys
	streamHeader
	streamReading
	streamNoise
	streamSource
	streamMeter
	streamMissed
	streamSurprise
	streamDevice
	streamHousehold
	streamMidnight
	streamUses
	streamLeak
	streamAlarm
)

// draw is a random value that depends only on its arguments. Deriving each fact
// this way, and not from a running generator, lets any machine work out any
// meter or transmission without the ones before it.
func (s stream) draw(seed, item uint64) uint64 {
	return mix(mix(mix(seed)+uint64(s)) ^ item)
}

// fill sets b to random bytes that depend only on seed and item.
func (s stream) fill(b []byte, seed, item uint64) {
	var word [8]byte
	for state := s.draw(seed, item); len(b) > 0; state += golden {
		binary.LittleEndian.PutUint64(word[:], mix(state))
		b = b[copy(b, word[:]):]
	}
}

// append is fill for n new bytes at the end of dst.
func (s stream) append(dst []byte, n int, seed, item uint64) []byte {
	dst = append(dst, make([]byte, n)...)
	s.fill(dst[len(dst)-n:], seed, item)
	return dst
}

// dice draw several values in turn from one that a stream gave.
type dice uint64

func (d *dice) next() uint64 {
	*d += golden
	return mix(uint64(*d))
}

func (d *dice) below(n int) int { return int(d.next() >> 32 * uint64(n) >> 32) }

// unit is in [0, 1).
func (d *dice) unit() float64 { return float64(d.next()>>11) / (1 << 53) }

// digestOf extends a digest by some bytes.
func digestOf(digest uint64, data []byte) uint64 {
	for _, b := range data {
		digest = mix(digest ^ uint64(b))
	}
	return mix(digest)
}

const golden = 0x9e3779b97f4a7c15

// mix is the output function of the SplitMix64 generator.
func mix(x uint64) uint64 {
	x += golden
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// A shuffle is a seeded permutation of [0, n) that needs no table.
type shuffle struct {
	n, key uint64
	half   int // bits in each half of the Feistel network
}

func newShuffle(n, key uint64) shuffle {
	return shuffle{n: n, key: key, half: (bits.Len64(n-1) + 1) / 2}
}

const shuffleRounds = 4

func (s shuffle) round(i int, x uint64) uint64 {
	return mix(s.key+uint64(i)<<32+x) & (1<<s.half - 1)
}

// at maps i < n to its place. The network permutes a range up to four times too
// large, so it is applied until the value is back inside.
func (s shuffle) at(i uint64) uint64 {
	for {
		left, right := i>>s.half, i&(1<<s.half-1)
		for r := range shuffleRounds {
			left, right = right, left^s.round(r, right)
		}
		i = left<<s.half | right
		if i < s.n {
			return i
		}
	}
}

// placeOf is the reverse of at.
func (s shuffle) placeOf(i uint64) uint64 {
	for {
		left, right := i>>s.half, i&(1<<s.half-1)
		for r := shuffleRounds - 1; r >= 0; r-- {
			left, right = right^s.round(r, left), left
		}
		i = left<<s.half | right
		if i < s.n {
			return i
		}
	}
}
