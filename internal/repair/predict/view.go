package predict

import (
	"encoding/binary"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

const maxLen = frame.MaxReadingLen

// A view is a trace unpacked, and the counter that is asked about, as a row of
// one-byte features.
type view struct {
	n       int
	gap     int // counters since the last reading; negative for an earlier one
	periods int // the same in readings of this kind, which may not use every counter
	x       []byte
}

// The features: three for each byte of the reading, and then a few for the whole.
const (
	lastOf     = iota // the byte
	stepOf            // by how much it last changed, if that is known
	activityOf        // 2 if it last changed, plus 1 if it did shortly before
	perByte
)

const (
	periodsFeature = iota
	lastGapFeature // 0 after a single reading
	perReading
)

func featureCount(n int) int { return perByte*n + perReading }

// viewSpace is room for any view's features.
type viewSpace [perByte*maxLen + perReading]byte

// unpack returns t's view, with its features in space.
func unpack(t record.Trace, space []byte) view {
	v := glance(t, space)
	v.addChanges(t)
	return v
}

// glance is unpack, but leaves out the steps and the activity.
func glance(t record.Trace, space []byte) view {
	last := t.Last()
	v := view{n: len(last), x: space[:featureCount(len(last))]}
	copy(v.x, last)
	v.x[perByte*v.n+lastGapFeature] = t.LastGap()
	return v
}

// addChanges completes a glance at t.
func (v *view) addChanges(t record.Trace) {
	n, activity := v.n, v.activity()
	changed, earlier := t.Changes(v.steps())
	for k := range n / 8 {
		binary.LittleEndian.PutUint64(activity[8*k:], bytesOf(changed[k])<<1|bytesOf(earlier[k]))
	}
	for i := n &^ 7; i < n; i++ {
		activity[i] = changed[i/8]>>(i%8)&1<<1 | earlier[i/8]>>(i%8)&1
	}
}

// bytesOf returns a word with each bit of b in a byte of its own.
func bytesOf(b byte) uint64 {
	const ones = 0x0101010101010101
	return (uint64(b)*ones&0x8040201008040201 + 0x7f*ones) >> 7 & ones
}

// ask sets the gap. A period is the usual gap between readings of this kind.
func (v *view) ask(gap, period int) {
	v.gap = max(gap, -gap, 1)
	v.periods = v.gap
	if period > 1 {
		v.periods = max((v.gap+period/2)/period, 1)
	}
	v.x[perByte*v.n+periodsFeature] = byte(min(v.periods, 255))
	if gap < 0 {
		v.gap, v.periods = gap, -v.periods
	}
}

func (v *view) last() []byte     { return v.x[:v.n] }
func (v *view) steps() []byte    { return v.x[stepOf*v.n:][:v.n] }
func (v *view) activity() []byte { return v.x[activityOf*v.n:][:v.n] }
func (v *view) lastGap() int     { return int(v.x[perByte*v.n+lastGapFeature]) }

// A row is a view and the reading that really came.
type row struct {
	view
	reading   []byte
	meter     uint32
	overtaken bool
}
