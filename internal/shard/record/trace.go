package record

import (
	"encoding/binary"
	"math/bits"

	"fernmoor.example/reweave/frame"
)

// A ReadingKind is the readings that share a set of models. Type may be empty.
type ReadingKind struct {
	Type string
	Len  int
	Port uint8
}

// A Trace is what is kept of one meter's readings of one length. All zeros means
// that there has been none. It depends on no model, so it can be stored and sent.
//
//	counter   2       the low bits of the last reading's counter, little-endian
//	gap       1       counters between the last two readings, at most 255
//	pushes    1       1, 2, 3, and then round and round from 4 to 7
//	last      n       the last reading
//	changed   ⌈n/8⌉   a bit for each byte that differs from the reading before
//	earlier   ⌈n/8⌉   the same for the one to four readings before that
//	steps     ⌈n/4⌉   by how much the first changed bytes did, and (a third) the last
type Trace []byte

const (
	gapAt, pushesAt, lastAt = 2, 3, 4

	// LateCounters is how far back a counter is taken for a late arrival. One
	// that seems further back has jumped ahead.
	LateCounters = 4096
)

// TraceSize returns the size of a trace for readings of n bytes.
func TraceSize(n int) int { return lastAt + n + 2*planeSize(n) + (n+3)/4 }

func planeSize(n int) int { return (n + 7) / 8 }

// readingLens inverts TraceSize.
var readingLens = func() (lens [2 * frame.MaxReadingLen]uint8) {
	for n := 1; n <= frame.MaxReadingLen; n++ {
		lens[TraceSize(n)] = uint8(n)
	}
	return lens
}()

func (t Trace) parts() (last, changed, earlier, steps []byte) {
	n := int(readingLens[len(t)])
	rest, plane := t[lastAt+n:], planeSize(n)
	return t[lastAt : lastAt+n], rest[:plane], rest[plane : 2*plane], rest[2*plane:]
}

// Known reports whether the trace holds a reading.
func (t Trace) Known() bool { return len(t) > pushesAt && t[pushesAt] != 0 }

// Settled reports whether it has had two readings. It then has bits in all its parts but earlier.
func (t Trace) Settled() bool { return t.Known() && t[pushesAt] >= 2 }

// Sound is Known for bytes from elsewhere, which may have any length.
func (t Trace) Sound() bool { return t.Known() && len(t) < len(readingLens) && readingLens[len(t)] > 0 }

// Renumber gives the last reading another counter.
func (t Trace) Renumber(fcnt uint32) { binary.LittleEndian.PutUint16(t, uint16(fcnt)) }

// Last returns the last reading. It points into the trace.
func (t Trace) Last() []byte { return t[lastAt : lastAt+int(readingLens[len(t)])] }

// Gap returns how many counters after the last reading fcnt comes. It is not
// positive for that reading or an older one.
func (t Trace) Gap(fcnt uint32) int {
	return int(uint16(fcnt)-binary.LittleEndian.Uint16(t)+LateCounters) - LateCounters
}

// LastGap returns how many counters lay between the last two readings, up to 255.
func (t Trace) LastGap() byte { return t[gapAt] }

// Changes returns the trace's planes of bits, and fills step with the steps that it has, by byte of the reading.
func (t Trace) Changes(step []byte) (changed, earlier []byte) {
	_, changed, earlier, steps := t.parts()
	clear(step)
	var set byteSet
	for k, bits := range changed {
		set.add(k, bits)
	}
	var places stepSpace
	for slot, i := range set.stepPlaces(places[:len(steps)]) {
		if int(i) < len(step) {
			step[i] = steps[slot]
		}
	}
	return changed, earlier
}

// Push records a delivered reading. It changes nothing, and returns false, if
// the trace holds a later one or is for another length.
func (t Trace) Push(fcnt uint32, reading []byte) bool {
	if len(t) != TraceSize(len(reading)) || t.Known() && t.Gap(fcnt) <= 0 {
		return false
	}
	last, changed, earlier, steps := t.parts()
	if t.Known() {
		t[gapAt] = byte(min(t.Gap(fcnt), 255))
		if t[pushesAt] >= 7 {
			clear(earlier)
		}
		var set byteSet
		for k := range changed {
			differ := differing(last[8*k:], reading[8*k:])
			earlier[k], changed[k] = earlier[k]|changed[k], differ
			set.add(k, differ)
		}
		var space stepSpace
		places := set.stepPlaces(space[:len(steps)])
		for slot, i := range places {
			steps[slot] = reading[i] - last[i]
		}
		for slot := len(places); slot < len(steps); slot++ {
			steps[slot] = 0
		}
	}
	if t[pushesAt] >= 7 {
		t[pushesAt] = 3
	}
	t[pushesAt]++
	binary.LittleEndian.PutUint16(t, uint16(fcnt))
	copy(last, reading)
	return true
}

// Age sets the bits that a few more readings would, if they changed as the last one did. The trace is then only fit to be measured.
// It reports false, and does nothing, before the second reading.
func (t Trace) Age() bool {
	if !t.Sound() || !t.Settled() {
		return false
	}
	_, changed, earlier, _ := t.parts()
	for k := range earlier {
		earlier[k] |= changed[k]
	}
	t[pushesAt] ^= 7
	t.Renumber(uint32(binary.LittleEndian.Uint16(t)) + 4)
	return true
}

// differing returns a bit for each of the first 8 bytes in which a and b differ.
func differing(a, b []byte) (set byte) {
	if len(a) < 8 {
		for i := range a {
			if a[i] != b[i] {
				set |= 1 << i
			}
		}
		return set
	}
	const low7 = 0x7f7f7f7f7f7f7f7f
	x := binary.LittleEndian.Uint64(a) ^ binary.LittleEndian.Uint64(b)
	tops := (x&low7 + low7 | x) &^ low7
	return byte(tops >> 7 * 0x0102040810204080 >> 56)
}

// A byteSet has a bit for each byte of a reading.
type byteSet [(frame.MaxReadingLen + 63) / 64]uint64

// add takes the kth byte of a plane.
func (s *byteSet) add(k int, bits byte) { s[k>>3] |= uint64(bits) << (k & 7 * 8) }

// stepSpace has room for the slots of any trace's steps.
type stepSpace [(frame.MaxReadingLen + 3) / 4]uint8

// stepPlaces fills some of the slots with the changed bytes whose steps are kept.
// Clocks and totals lie at one end of a reading or the other, seldom in the middle.
// With few changes, a byte may be named twice.
func (s *byteSet) stepPlaces(slots []uint8) []uint8 {
	slot, first := 0, len(slots)-len(slots)/3
	for w := 0; w < len(s) && slot < first; w++ {
		for set := s[w]; set != 0 && slot < first; set, slot = set&(set-1), slot+1 {
			slots[slot] = uint8(64*w + bits.TrailingZeros64(set))
		}
	}
	for w := len(s) - 1; w >= 0; w-- {
		for set := s[w]; set != 0 && slot < len(slots); slot++ {
			top := bits.Len64(set) - 1
			slots[slot], set = uint8(64*w+top), set&^(1<<(top&63))
		}
	}
	return slots[:slot]
}
