package frame

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// maxField is how many bits one unaligned word holds.
const maxField = 56

// bitString holds a field, with room to read a word at any bit.
type bitString [MaxSize + 8]byte

// word returns at least maxField bits from bit at.
func (b *bitString) word(at uint) uint64 {
	return binary.LittleEndian.Uint64(b[at/8:]) >> (at & 7)
}

// A selection is the bits of a frame that make up one field. Its methods need a frame of the right length.
type selection []piece

// A piece is the bits of a field that lie among maxField bits of a frame, of which the first is its own.
type piece struct {
	// They begin shift bits into the word at frameByte, which lies wholly in the frame.
	frameByte, shift uint
	fieldAt, width   uint
	mask             uint64
	// wide says that the gaps add up to over 3 bits, as they do only in Spread, Full and very short frames.
	wide bool
	// moves[i] is the bits that go down by 2^i to close the gaps, once the
	// earlier moves are made.
	moves [6]uint64
}

func selectField(fields []Field, want Field) (s selection) {
	var fieldAt uint
	for from := 0; from < len(fields); from++ {
		if fields[from] != want {
			continue
		}
		frameByte := min(from, len(fields)-64) / 8
		p := piece{frameByte: uint(frameByte), shift: uint(from - 8*frameByte), fieldAt: fieldAt}
		for at, field := range fields[from:min(from+maxField, len(fields))] {
			if field != want {
				continue
			}
			gap := at - bits.OnesCount64(p.mask)
			for i := range p.moves {
				p.moves[i] |= uint64(gap>>i&1) << (at - gap%(1<<i))
			}
			p.mask, p.width, p.wide = p.mask|1<<at, p.width+1, gap > 3
		}
		s, fieldAt, from = append(s, p), fieldAt+p.width, from+maxField-1
	}
	return s
}

// get returns the piece's bits of a frame, side by side.
func (p *piece) get(frame []byte) uint64 {
	x := binary.LittleEndian.Uint64(frame[p.frameByte:]) >> (p.shift & 63) & p.mask
	x = x&^p.moves[0] | x&p.moves[0]>>1
	x = x&^p.moves[1] | x&p.moves[1]>>2
	if !p.wide {
		return x
	}
	x = x&^p.moves[2] | x&p.moves[2]>>4
	x = x&^p.moves[3] | x&p.moves[3]>>8
	x = x&^p.moves[4] | x&p.moves[4]>>16
	return x&^p.moves[5] | x&p.moves[5]>>32
}

// put is the reverse of get. It ignores the bits of x beyond the piece's.
func (p *piece) put(frame []byte, x uint64) {
	if p.wide {
		x = x&^p.moves[5] | x<<32&p.moves[5]
		x = x&^p.moves[4] | x<<16&p.moves[4]
		x = x&^p.moves[3] | x<<8&p.moves[3]
		x = x&^p.moves[2] | x<<4&p.moves[2]
	}
	x = x&^p.moves[1] | x<<2&p.moves[1]
	x = (x&^p.moves[0] | x<<1&p.moves[0]) & p.mask
	rest := frame[p.frameByte:]
	binary.LittleEndian.PutUint64(rest, binary.LittleEndian.Uint64(rest)&^(p.mask<<p.shift)|x<<p.shift)
}

// gather appends the field to dst.
func (s selection) gather(dst, frame []byte) []byte {
	if !nativeExtract || len(s) == 0 {
		return s.gatherPortably(dst, frame)
	}
	last := &s[len(s)-1]
	start, size := len(dst), int(last.fieldAt+last.width+7)/8
	dst = slices.Grow(dst, size)[:start+size]
	_ = frame[last.frameByte+7]
	extractBytes(s, &frame[0], &dst[start])
	return dst
}

func (s selection) gatherPortably(dst, frame []byte) []byte {
	var word uint64
	var filled uint
	for i := range s {
		x, width := s[i].get(frame), s[i].width
		word, filled = word|x<<(filled&63), filled+width
		if filled >= 64 {
			filled -= 64
			dst, word = binary.LittleEndian.AppendUint64(dst, word), x>>((width-filled)&63)
		}
	}
	for range (filled + 7) / 8 {
		dst, word = append(dst, byte(word)), word>>8
	}
	return dst
}

// scatter is the reverse of gather.
func (s selection) scatter(frame []byte, field *bitString) {
	for i := range s {
		s[i].put(frame, field.word(s[i].fieldAt))
	}
}

// number returns a field of at most 64 bits.
func (s selection) number(frame []byte) uint64 {
	if !nativeExtract || len(s) == 0 {
		return s.numberPortably(frame)
	}
	_ = frame[s[len(s)-1].frameByte+7]
	return extractNumber(s, &frame[0])
}

func (s selection) numberPortably(frame []byte) (value uint64) {
	for i := range s {
		value |= s[i].get(frame) << s[i].fieldAt
	}
	return value
}

// putNumber is the reverse of number.
func (s selection) putNumber(frame []byte, value uint64) {
	for i := range s {
		s[i].put(frame, value>>s[i].fieldAt)
	}
}
