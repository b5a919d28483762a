package predict

import (
	"math/bits"

	"fernmoor.example/reweave/frame"
)

// A guess takes several times as long as a key stream. So before Match guesses for each of many counters, it looks whether
// a cipher text is at all like the last reading under that counter, in the bits that seldom change.
const (
	// Fewer counters than screenedFrom are as a rule the likely ones, which are worth a guess.
	screenedFrom = 4
	// One burst could cover most of fewer steady bits than leastSteady.
	leastSteady = 96
	// A wrong counter passes once in 44 times.
	screenDeviations = 2
)

// screenOf returns a sketch whose sure bits are the steady ones of some rows, or nil if those are too few.
func screenOf(columns []*column, rows []int) *sketch {
	s := &sketch{sure: make([]byte, len(columns))}
	for i, c := range columns {
		var changes [8]int
		for _, r := range rows {
			for changed := c.guessed[asItWas][r] ^ c.values[r]; changed != 0; changed &= changed - 1 {
				changes[bits.TrailingZeros8(changed)]++
			}
		}
		for j, n := range changes {
			if float64(n) < sureError*float64(len(rows)) {
				s.sure[i], s.count = s.sure[i]|1<<j, s.count+1
			}
		}
	}
	if s.count < leastSteady {
		return nil
	}
	return s
}

// rulesOut reports whether no cipher text is worth a guess for a counter. It overwrites scratch, which has a reading's length.
func (m *Model) rulesOut(scratch []byte, v *view, gap int, stream *frame.KeyStream, fcnt uint32, ciphers [][]byte) bool {
	v.ask(gap, m.period)
	screen := m.sketches[sketchFor(v.periods)].screen
	if screen == nil {
		return false
	}
	copy(scratch, v.last())
	stream.XOR(scratch, fcnt)
	for _, cipher := range ciphers {
		if len(cipher) == v.n && screen.likeness(scratch, cipher) >= screenDeviations {
			return false
		}
	}
	return true
}
