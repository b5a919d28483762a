package predict

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

// The likeness of a reading to a model's guess is how much better than chance
// they agree, in standard deviations.
const (
	// Plausible is reached by a wrong meter or counter once in 4,000 tries.
	Plausible = 3.5
	// Certain is reached by a wrong meter or counter once in 30 million tries.
	Certain = 5.4
)

// A sketch is the cheap part of a model, for gaps in one range: a single guess for
// each byte, and the bits that it nearly always gets right.
type sketch struct {
	guesses []guess
	errors  [][8]float32 // how often each bit of each guess is wrong
	sure    []byte
	// guessErrors is errors for guessAt, which leaves a byte with no sure bit as it was.
	guessErrors [][8]float32
	count       int     // of sure bits
	moving      []uint8 // the bytes with sure bits that do not just stay as they were
	screen      *sketch // see screenOf
}

// sketchPeriods is the shortest gap of each sketch, in periods.
var sketchPeriods = [...]int{1, 2, 3, 5, 9}

// sureError is how often a sure bit may be wrong.
const sureError = 0.2

func sketchFor(periods int) (k int) {
	for k+1 < len(sketchPeriods) && sketchPeriods[k+1] <= max(periods, -periods) {
		k++
	}
	return k
}

func (m *Model) fitSketches(rows []row, columns []*column) {
	var groups [len(sketchPeriods)][]int
	for r := range rows {
		k := sketchFor(rows[r].periods)
		groups[k] = append(groups[k], r)
	}
	if len(groups[0]) < leastRows/2 { // the rows are distant ones
		groups[0] = slices.Concat(groups[:]...)
	}
	for k, group := range groups {
		if k > 0 && len(group) < leastRows/2 {
			// Guesses allow for the gap, so a nearer sketch is still mostly right.
			m.sketches[k] = m.sketches[k-1]
			continue
		}
		s := &m.sketches[k]
		for i, c := range columns {
			g, errors := c.steadiest(group)
			var sure byte
			for j, e := range errors {
				if e < sureError {
					sure |= 1 << j
				}
			}
			s.guesses, s.errors, s.sure = append(s.guesses, g), append(s.errors, errors), append(s.sure, sure)
			if sure == 0 {
				errors = [8]float32{0.5, 0.5, 0.5, 0.5, 0.5, 0.5, 0.5, 0.5}
			}
			s.count, s.guessErrors = s.count+bits.OnesCount8(sure), append(s.guessErrors, errors)
			if sure != 0 && g != c.candidates[asItWas].guess {
				s.moving = append(s.moving, uint8(i))
			}
		}
		s.screen = screenOf(columns, group)
	}
}

// steadiest returns the candidate that gets fewest bits wrong in some rows, and
// how often each bit is.
func (c *column) steadiest(rows []int) (_ guess, errors [8]float32) {
	best, least := 0, float32(math.MaxFloat32)
	for k, guessed := range c.guessed {
		wrong := 0
		for _, r := range rows {
			wrong += bits.OnesCount8(guessed[r] ^ c.values[r])
		}
		if cost := float32(wrong) - c.candidates[k].favour/4; cost < least {
			best, least = k, cost
		}
	}
	for _, r := range rows {
		for wrong := c.guessed[best][r] ^ c.values[r]; wrong != 0; wrong &= wrong - 1 {
			errors[bits.TrailingZeros8(wrong)] += 1 / float32(len(rows))
		}
	}
	return c.candidates[best].guess, errors
}

// guessAt writes the sure bits of the guess for a gap to dst, and returns the sketch that made it.
func (m *Model) guessAt(dst []byte, v *view, gap int) *sketch {
	v.ask(gap, m.period)
	s := &m.sketches[sketchFor(v.periods)]
	copy(dst, v.last())
	for _, i := range s.moving {
		dst[i] = s.guesses[i].of(v)
	}
	return s
}

// likeness is that of the whole reading, or of its best start or end: a collision leaves nothing of the rest.
func (s *sketch) likeness(guessed, got []byte) float64 {
	whole := s.wholeLikeness(guessed, got)
	if whole >= Certain {
		return whole
	}
	evidence := max(s.evidenceFrom(0, 1, guessed, got), s.evidenceFrom(len(s.sure)-1, -1, guessed, got)) - 1
	// This is nearly the z that chance passes once in 2^evidence tries.
	if square := 2*math.Ln2*evidence - 4.4; square > 0 {
		return max(whole, math.Sqrt(square))
	}
	return whole
}

// evidenceFrom returns, in bits, the best likelihood ratio of a stretch that begins at one end of the reading. It weighs a
// sure bit's being wrong one time in 16 against chance. As with any such ratio, chance reaches e bits once in 2^e tries at most.
func (s *sketch) evidenceFrom(at, step int, guessed, got []byte) float64 {
	const unit, right, wrong, hopeless = 10, 9, -30, 160 // in tenths of a bit
	sum, best := 0, 0
	for ; uint(at) < uint(len(s.sure)) && sum > best-hopeless; at += step {
		sum += right*bits.OnesCount8(s.sure[at]) + (wrong-right)*bits.OnesCount8((guessed[at]^got[at])&s.sure[at])
		best = max(best, sum)
	}
	return float64(best) / unit
}

func (s *sketch) wholeLikeness(guessed, got []byte) float64 {
	wrong, i, le := 0, 0, binary.LittleEndian
	for ; i+8 <= len(s.sure); i += 8 {
		wrong += bits.OnesCount64((le.Uint64(guessed[i:]) ^ le.Uint64(got[i:])) & le.Uint64(s.sure[i:]))
	}
	for ; i < len(s.sure); i++ {
		wrong += bits.OnesCount8((guessed[i] ^ got[i]) & s.sure[i])
	}
	return float64(s.count-2*wrong) / math.Sqrt(float64(max(s.count, 1)))
}

// Guess writes a cheap guess at the reading numbered fcnt to dst, in about 0.2 µs. It returns how often each
// bit of it is wrong. That is one of a few slices for each model, and never changes.
func (m *Model) Guess(dst []byte, t record.Trace, fcnt uint32) (errors [][8]float32) {
	var space viewSpace
	v := unpack(t, space[:])
	return m.guessAt(dst, &v, t.Gap(fcnt)).guessErrors
}

// Likeness compares a decrypted reading, which may be damaged, with the guess for fcnt.
func (m *Model) Likeness(t record.Trace, fcnt uint32, reading []byte) float64 {
	var space viewSpace
	var guessed [maxLen]byte
	v := unpack(t, space[:])
	return m.guessAt(guessed[:], &v, t.Gap(fcnt)).likeness(guessed[:], reading)
}

// Match returns which of count counters, starting at from, makes one of a
// transmission's cipher texts most like the guess. It stops at one that is Certain.
// It skips the trace's own counter, and cipher texts of other lengths.
func (m *Model) Match(t record.Trace, stream *frame.KeyStream, from uint32, count int, ciphers [][]byte) (fcnt uint32, likeness float64) {
	var space viewSpace
	var room [maxLen]byte
	v := unpack(t, space[:])
	guessed := room[:v.n]
	fcnt = from
	distance, model := nearAhead, m
	for k := range uint32(count) {
		gap := t.Gap(from + k)
		if gap == 0 {
			continue
		}
		if r := distanceOf(t, gap); r != distance {
			distance, model = r, m.within(r, &v)
		}
		if count >= screenedFrom && model.rulesOut(guessed, &v, gap, stream, from+k, ciphers) {
			continue
		}
		s := model.guessAt(guessed, &v, gap)
		stream.XOR(guessed, from+k)
		for _, cipher := range ciphers {
			if len(cipher) != v.n {
				continue
			}
			if l := s.likeness(guessed, cipher); l > likeness {
				fcnt, likeness = from+k, l
			}
		}
		if likeness >= Certain {
			break
		}
	}
	return fcnt, likeness
}
