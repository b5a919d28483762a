package predict

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A mask names the bits of a cipher text that make a fingerprint. Each mask in use
// costs every look-up a cache miss, so layouts share them where they can.
type mask struct {
	n     int // the length of the reading
	bytes []maskByte
	count int // of bits
	seed  uint64
	words []maskWord // the same bits as bytes
}

// A maskWord lies within the reading, unless that is shorter than a word.
type maskWord struct {
	at   int
	bits uint64
}

var le = binary.LittleEndian

type maskByte struct{ at, bits byte }

const (
	// maskBits keeps chance matches among 54 million fingerprints under one in a thousand.
	maskBits = 36
	// leastMaskBits serves a fleet of thousands.
	leastMaskBits = 18
	// maxMasks is how many masks the models of one length may use.
	maxMasks = 24
	// maskSlack is how much more often a mask that is in use may miss than the best.
	maskSlack = 0.08
	// uselessMask is how often a mask must miss to be not worth its entries.
	uselessMask = 0.8
)

func newMask(n int, chosen []int) *mask {
	slices.Sort(chosen)
	m := &mask{n: n, count: len(chosen), seed: uint64(n)}
	for _, bit := range chosen {
		if len(m.bytes) == 0 || m.bytes[len(m.bytes)-1].at != byte(bit/8) {
			m.bytes = append(m.bytes, maskByte{at: byte(bit / 8)})
		}
		m.bytes[len(m.bytes)-1].bits |= 1 << (bit % 8)
		m.seed = mix(m.seed + uint64(bit))
	}
	for _, b := range m.bytes {
		if last := len(m.words) - 1; last < 0 || int(b.at) >= m.words[last].at+8 {
			m.words = append(m.words, maskWord{at: min(int(b.at), max(n-8, 0))})
		}
		w := &m.words[len(m.words)-1]
		w.bits |= uint64(b.bits) << (8 * (int(b.at) - w.at))
	}
	return m
}

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func absorb(h, word uint64) uint64 {
	hi, lo := bits.Mul64(h^word, 0x9e3779b97f4a7c15)
	return hi ^ lo
}

// fingerprint hashes a cipher text's masked bits.
func (m *mask) fingerprint(cipher []byte) uint64 {
	var padded [8]byte
	if len(cipher) < len(padded) {
		copy(padded[:], cipher)
		cipher = padded[:]
	}
	h := m.seed
	for _, w := range m.words {
		h = absorb(h, le.Uint64(cipher[w.at:])&w.bits)
	}
	return mix(h)
}

func (m *mask) span() (from, to int) { return int(m.bytes[0].at), int(m.bytes[len(m.bytes)-1].at) + 1 }

// misses estimates how often a mask fails to find a sender whose address was
// damaged, when the other mask, if any, has failed.
func (m *mask) misses(s *sketch, other *mask) float64 {
	hit := 1.0
	for _, b := range m.bytes {
		var worst float32 // a byte's bits mostly go wrong together
		for set := b.bits; set != 0; set &= set - 1 {
			worst = max(worst, s.errors[b.at][bits.TrailingZeros8(set)])
		}
		hit *= 1 - float64(worst)
	}
	from, to := m.span()
	hit *= 1 - 0.6*math.Exp(-float64(from)/8)        // the burst on the address goes on
	hit *= math.Pow(0.99, float64(to-from))          // another burst comes
	hit *= math.Pow(0.97, float64(maskBits-m.count)) // the fleet outgrows the mask
	if other != nil {
		otherFrom, otherTo := other.span()
		apart := max(otherFrom-to, from-otherTo) // negative if they overlap
		hit *= 1 - min(1, 0.3*math.Exp(-float64(apart)/4))
	}
	return 1 - hit
}

// possibleMasks returns the surest bits of each of many stretches of the reading.
func (s *sketch) possibleMasks() (all []*mask) {
	n := len(s.sure)
	for to := n; to > 0; to-- {
		for _, width := range []int{5, 6, 8, 10, 13, 16, 24, 40} {
			var sure []int
			for bit := 8*to - 1; bit >= 8*max(to-width, 0); bit-- {
				if s.sure[bit/8]>>(bit%8)&1 == 1 {
					sure = append(sure, bit)
				}
			}
			// Bits that are about as sure stay together.
			grade := func(bit int) int { return int(200 * s.errors[bit/8][bit%8]) }
			slices.SortStableFunc(sure, func(a, b int) int { return cmp.Compare(grade(a), grade(b)) })
			if len(sure) >= leastMaskBits {
				all = append(all, newMask(n, sure[:min(len(sure), maskBits)]))
			}
		}
	}
	return all
}

// chooseMasks gives m up to two masks. Entries made with a mask are looked for
// hours later, so it keeps those that its kind had if they are nearly the best,
// and next prefers those that other kinds use. It returns used, with any new ones.
func (m *Model) chooseMasks(had, used []*mask) []*mask {
	s := &m.sketches[0]
	possible := s.possibleMasks()
	var first *mask
	for range 2 {
		var best *mask
		least := uselessMask
		consider := func(masks []*mask, handicap float64) {
			for _, candidate := range masks {
				if misses := candidate.misses(s, first) + handicap; misses < least {
					best, least = candidate, misses
				}
			}
		}
		consider(had, 0)
		consider(used, maskSlack/2)
		if len(used) < maxMasks {
			consider(possible, maskSlack*(1+float64(len(used))/8))
		}
		if best == nil {
			break
		}
		if !slices.ContainsFunc(used, best.equal) {
			used = append(used, best)
		}
		m.masks, first = append(m.masks, best), best
	}
	m.chooseProbes()
	m.writeRecipes()
	return used
}

func (m *mask) equal(other *mask) bool { return m.seed == other.seed }
