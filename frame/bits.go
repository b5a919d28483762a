package frame

import (
	"encoding/binary"
	"math/bits"
)

// maxField is how many bits one unaligned word holds.
const maxField = 56

// bitString holds a frame or one of its fields, with room to read a word at any bit.
type bitString [MaxSize + 8]byte

// word returns at least maxField bits from bit at.
func (b *bitString) word(at int) uint64 {
	return binary.LittleEndian.Uint64(b[uint(at)/8:]) >> (at & 7)
}

// fill writes value at bit at. Every bit from there on must be zero so far.
func (b *bitString) fill(at int, value uint64) {
	rest := b[uint(at)/8:]
	binary.LittleEndian.PutUint64(rest, uint64(rest[0])|value<<(at&7))
}

// A selection is the bits of a frame that make up one field.
type selection []piece

// A piece is the bits of a field that lie in the maxField bits from a frame byte.
type piece struct {
	frameByte, fieldAt int
	mask               uint64
	// moves[i] is the bits that go down by 2^i to close the gaps, once the
	// earlier moves are made.
	moves [6]uint64
}

func selectField(fields []Field, want Field) (s selection) {
	for from, fieldAt := 0, 0; from < len(fields); from += maxField {
		p := piece{frameByte: from / 8, fieldAt: fieldAt}
		for at, field := range fields[from:min(from+maxField, len(fields))] {
			if field != want {
				continue
			}
			gap := at - bits.OnesCount64(p.mask)
			for i := range p.moves {
				p.moves[i] |= uint64(gap>>i&1) << (at - gap%(1<<i))
			}
			p.mask |= 1 << at
			fieldAt++
		}
		if p.mask != 0 {
			s = append(s, p)
		}
	}
	return s
}

// compress returns the piece's bits of a word of the frame, side by side.
func (p *piece) compress(x uint64) uint64 {
	x &= p.mask
	x = x&^p.moves[0] | x&p.moves[0]>>1
	x = x&^p.moves[1] | x&p.moves[1]>>2
	x = x&^p.moves[2] | x&p.moves[2]>>4
	x = x&^p.moves[3] | x&p.moves[3]>>8
	x = x&^p.moves[4] | x&p.moves[4]>>16
	return x&^p.moves[5] | x&p.moves[5]>>32
}

// expand is the reverse of compress. It ignores bits beyond the piece's.
func (p *piece) expand(x uint64) uint64 {
	x = x&^p.moves[5] | x<<32&p.moves[5]
	x = x&^p.moves[4] | x<<16&p.moves[4]
	x = x&^p.moves[3] | x<<8&p.moves[3]
	x = x&^p.moves[2] | x<<4&p.moves[2]
	x = x&^p.moves[1] | x<<2&p.moves[1]
	return (x&^p.moves[0] | x<<1&p.moves[0]) & p.mask
}

// put replaces the piece's bits of frame with the low bits of value.
func (p *piece) put(frame *bitString, value uint64) {
	rest := frame[p.frameByte:]
	binary.LittleEndian.PutUint64(rest, binary.LittleEndian.Uint64(rest)&^p.mask|p.expand(value))
}

// gather copies the field from frame to an empty bitString.
func (s selection) gather(field, frame *bitString) {
	for i := range s {
		field.fill(s[i].fieldAt, s[i].compress(frame.word(8*s[i].frameByte)))
	}
}

// scatter is the reverse of gather.
func (s selection) scatter(frame, field *bitString) {
	for i := range s {
		s[i].put(frame, field.word(s[i].fieldAt))
	}
}

// number returns a field of at most 64 bits.
func (s selection) number(frame *bitString) (value uint64) {
	for i := range s {
		value |= s[i].compress(frame.word(8*s[i].frameByte)) << s[i].fieldAt
	}
	return value
}

// putNumber is the reverse of number.
func (s selection) putNumber(frame *bitString, value uint64) {
	for i := range s {
		s[i].put(frame, value>>s[i].fieldAt)
	}
}
