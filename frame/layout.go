package frame

// A lean or strong frame is a body of bits, cut into chunks that each end in
// their own check. Bits are counted from the least significant of each byte.
//
//	body:   NwkAddr 25 | encrypted reading | tag | counter 8 | checksum | prefix 7
//	frame:  body bits, chunk check | body bits, chunk check | ...
//
// The counter and the lowest bits of the address prefix are sent XORed with
// the fold, a CRC of the NwkAddr, reading and tag. The service knows roughly
// what both should be, so they check the whole frame at no cost in airtime.
//
// The rest of the prefix tells the fleet's frames from noise. It is at the far
// end from the NwkAddr so that one burst cannot spoil both.

import (
	"errors"
	"math/bits"
)

const (
	leanOverhead   = 15
	strongOverhead = 24

	counterBits = 8

	// MaxChunks is the number of chunks that Marks can name.
	MaxChunks = 16
)

// Spec says how a profile spends the bytes around the reading. The checksum
// takes the bits that are left.
type Spec struct {
	Overhead       int // bytes beyond the reading
	Chunks         int
	ChunkCheckBits int // for each chunk
	TagBits        int
	FoldedAddrBits int  // how many bits of the address prefix carry the fold
	FoldedCounter  bool // whether the counter does
}

// LeanSpec returns the split of the lean profile.
func LeanSpec() Spec {
	return Spec{Overhead: leanOverhead, Chunks: 4, ChunkCheckBits: 1, TagBits: 52, FoldedAddrBits: 4, FoldedCounter: true}
}

// StrongSpec returns the split of the strong profile.
func StrongSpec() Spec {
	return Spec{Overhead: strongOverhead, Chunks: 8, ChunkCheckBits: 3, TagBits: 52, FoldedAddrBits: 4, FoldedCounter: true}
}

// CheckBits returns the number of chunk check and checksum bits together.
func (s Spec) CheckBits() int {
	return 8*s.Overhead - nwkAddrBits - PrefixBits - counterBits - s.TagBits
}

// ChecksumBits returns the length of the checksum.
func (s Spec) ChecksumBits() int { return s.CheckBits() - s.Chunks*s.ChunkCheckBits }

// Marks has bit k set if chunk k fails its check. An unmarked chunk may still
// be damaged.
type Marks uint16

// Has reports whether chunk k is marked.
func (m Marks) Has(k int) bool { return m>>k&1 == 1 }

// Count returns the number of marked chunks.
func (m Marks) Count() int { return bits.OnesCount16(uint16(m)) }

// Layout is one profile at one reading length. Its methods accept any bytes,
// and treat a frame of the wrong length as not intact.
type Layout struct {
	profile    Profile
	spec       Spec
	size       int
	readingLen int

	code   *Layout // of the profile that a station takes its frames for
	format *Format
	twin   *Layout // of a full layout: that of the other versions
	early  bool

	fields                 []Field // of each frame bit
	addr, reading, tagBits selection
	readingBits            []uint16

	// The syndrome's two words are summed apart, since most callers need only one.
	lo, hi wordTable
	checks Syndrome // the bits that are zero for an intact frame
	// steps lists the frame bits that the encoder computes, in an order in
	// which none disturbs the syndrome bit of an earlier one.
	steps  []encoderStep
	parity []parityBit // what Spread and Full have in their place
}

func newLayout(p Profile, spec Spec, readingLen int) (*Layout, error) {
	l := &Layout{profile: p, spec: spec, size: readingLen + spec.Overhead, readingLen: readingLen}
	switch {
	case l.size < 8 || l.size > MaxSize || spec.Chunks < 1 || spec.Chunks > min(MaxChunks, l.size),
		spec.ChunkCheckBits < 0 || spec.ChunkCheckBits >= len(chunkPolys) || spec.Chunks*spec.ChunkCheckBits > 64,
		spec.TagBits < 1 || spec.TagBits > maxField,
		spec.FoldedAddrBits < 0 || spec.FoldedAddrBits > PrefixBits,
		spec.ChecksumBits() < 1 || spec.CheckBits() > SyndromePrefixAt:
		return nil, errors.New("the split of bits does not fit the frame")
	}
	l.code = l
	l.layFields()
	l.buildCode()
	return l, nil
}

// Profile returns the profile that l describes.
func (l *Layout) Profile() Profile { return l.profile }

// ReadingLen returns the length of the reading.
func (l *Layout) ReadingLen() int { return l.readingLen }

// Format returns the format that l is part of.
func (l *Layout) Format() *Format { return l.format }

// Code returns the layout that l's frames are taken for by anyone who does not
// know their session: Lean's of the same size for Spread and Full, Plain's for Conformant, and otherwise l.
// The two agree on sizes, chunks, marks, addresses and counters. They agree on
// syndromes too, but for the check bytes of Full.
func (l *Layout) Code() *Layout { return l.code }

// Spec returns the split of bits. For Plain, only TagBits is set.
func (l *Layout) Spec() Spec { return l.spec }

// Size returns the length of a frame as a station reports it. Plain frames
// vary: this is the length of one with a reading and no FOpts.
func (l *Layout) Size() int { return l.size }

// OnAirSize is Size with the radio CRC, if the profile has it on.
func (l *Layout) OnAirSize() int {
	if l.HasRadioCRC() {
		return l.size + radioCRCLen
	}
	return l.size
}

// TagBits returns the length of the tag, which for Plain is the MIC.
func (l *Layout) TagBits() int { return l.spec.TagBits }

// CounterBits returns how many of the frame counter's low bits are sent.
func (l *Layout) CounterBits() int {
	if l.IsStandard() {
		return 16
	}
	return counterBits
}

// Chunks returns the number of chunks, which is 0 for Plain.
func (l *Layout) Chunks() int { return l.spec.Chunks }

// Chunk returns the bounds of chunk k, in bytes. The chunks tile the frame.
func (l *Layout) Chunk(k int) (from, to int) {
	return k * l.size / l.spec.Chunks, (k + 1) * l.size / l.spec.Chunks
}
