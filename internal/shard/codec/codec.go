// Package codec has what all of a shard's stored formats are made of. Integers are little-endian.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

var le = binary.LittleEndian

// ErrMalformed reports stored or passed bytes that do not parse.
var ErrMalformed = errors.New("malformed record")

// Cursor reads fields off the front of some bytes. Past their end it returns
// zeros and sets Short, so a decoder checks once, when it has read them all.
type Cursor struct {
	Data  []byte
	Short bool
}

var zeros [512]byte

// Zeros returns up to 512 bytes that must not be changed.
func Zeros(n int) []byte { return zeros[:n:n] }

// Fail says that the bytes are malformed.
func (c *Cursor) Fail() { c.Data, c.Short = nil, true }

// Err returns ErrMalformed if some field was missing.
func (c *Cursor) Err() error {
	if c.Short {
		return ErrMalformed
	}
	return nil
}

// Take returns the next n bytes, of at most 512.
func (c *Cursor) Take(n int) []byte {
	if n > len(c.Data) {
		c.Fail()
		return Zeros(n)
	}
	field := c.Data[:n:n]
	c.Data = c.Data[n:]
	return field
}

// U8 reads a byte.
func (c *Cursor) U8() uint8 {
	if len(c.Data) == 0 {
		c.Short = true
		return 0
	}
	b := c.Data[0]
	c.Data = c.Data[1:]
	return b
}

// U32 reads 4 bytes.
func (c *Cursor) U32() uint32 { return le.Uint32(c.Take(4)) }

// U64 reads 8 bytes.
func (c *Cursor) U64() uint64 { return le.Uint64(c.Take(8)) }

// Uvarint reads what binary.AppendUvarint wrote.
func (c *Cursor) Uvarint() uint64 {
	if len(c.Data) > 0 && c.Data[0] < 0x80 {
		return uint64(c.U8())
	}
	v, size := binary.Uvarint(c.Data)
	if size <= 0 {
		c.Fail()
		return 0
	}
	c.Data = c.Data[size:]
	return v
}

// Uvarints reads some of them, for less than a call for each.
func (c *Cursor) Uvarints(into []uint64) {
	data, at := c.Data, 0
	for i := range into {
		if at+3 <= len(data) {
			switch b := (*[3]byte)(data[at:]); {
			case b[0] < 0x80:
				into[i], at = uint64(b[0]), at+1
				continue
			case b[1] < 0x80:
				into[i], at = uint64(b[0]&0x7f)|uint64(b[1])<<7, at+2
				continue
			case b[2] < 0x80:
				into[i], at = uint64(b[0]&0x7f)|uint64(b[1]&0x7f)<<7|uint64(b[2])<<14, at+3
				continue
			}
		}
		c.Data = data[at:]
		into[i] = c.Uvarint()
		data, at = c.Data, 0
	}
	c.Data = data[at:]
}

// Signed turns what Uvarint has read into what binary.AppendVarint was given.
func Signed(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }

// Counted reads a count (8), and calls read that often.
func (c *Cursor) Counted(read func()) {
	for n := c.U64(); n > 0 && !c.Short; n-- {
		read()
	}
}

// Words reads what AppendWords wrote.
func (c *Cursor) Words(words ...*uint64) {
	for _, word := range words {
		*word = c.U64()
	}
}

// Small reads what AppendSmall wrote.
func (c *Cursor) Small() []byte { return c.Take(int(c.U8())) }

// Large reads what AppendLarge wrote.
func (c *Cursor) Large() []byte {
	n := c.U32()
	if uint64(n) > uint64(len(c.Data)) {
		c.Fail()
		return nil
	}
	field := c.Data[:n:n]
	c.Data = c.Data[n:]
	return field
}

// AppendSmall appends up to 255 bytes, after their length.
func AppendSmall(dst, field []byte) []byte { return append(append(dst, byte(len(field))), field...) }

// AppendLarge appends bytes after their length as 4 bytes.
func AppendLarge(dst, field []byte) []byte {
	return append(le.AppendUint32(dst, uint32(len(field))), field...)
}

// AppendWords appends 8 bytes for each.
func AppendWords(dst []byte, words ...uint64) []byte {
	for _, word := range words {
		dst = le.AppendUint64(dst, word)
	}
	return dst
}

// AppendFields is AppendWords for the list that Cursor.Words takes.
func AppendFields(dst []byte, fields ...*uint64) []byte {
	for _, field := range fields {
		dst = le.AppendUint64(dst, *field)
	}
	return dst
}

// Join makes a word of up to 8 bytes.
func Join(fields ...byte) (w uint64) {
	for i, b := range fields {
		w |= uint64(b) << (8 * i)
	}
	return w
}

// Split undoes Join.
func Split(w uint64) (fields [8]byte) {
	le.PutUint64(fields[:], w)
	return fields
}

// Mix is SplitMix64's finaliser. It decides where stored data lies, so it is
// part of the disk format.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Spread maps a key evenly onto 0 to n-1.
func Spread[N int | int64](key uint64, n N) N {
	index, _ := bits.Mul64(Mix(key), uint64(n))
	return N(index)
}
