// Package column compresses many records of one form, by keeping each field's
// values together. A column is cut into planes, which hold the same byte of
// every value, and each plane is compressed by itself.
//
// Values are read back in the order in which they were added. Past its end, a
// column gives zeros, so a reader of damaged data needs a checksum of its own.
package column

import (
	"encoding/binary"
	"errors"
	"slices"
)

// ErrMalformed reports bytes that no Set wrote.
var ErrMalformed = errors.New("malformed columns")

// Column is one of this package's kinds of column. The zero value of each is empty.
type Column interface {
	reset()
	encode(*coder)
	decode(*coder)
}

// Set is the columns of one form of record. It reuses its memory.
type Set struct {
	columns []Column
	coder   coder
}

// NewSet returns a set that stores the columns in the order given.
func NewSet(columns ...Column) *Set { return &Set{columns: columns} }

// Reset empties the columns.
func (s *Set) Reset() {
	for _, c := range s.columns {
		c.reset()
	}
}

// Append appends the columns' stored form.
func (s *Set) Append(dst []byte) []byte {
	s.coder.data = dst
	for _, c := range s.columns {
		c.encode(&s.coder)
	}
	dst, s.coder.data = s.coder.data, nil
	return dst
}

// Parse fills the columns from what Append wrote.
func (s *Set) Parse(data []byte) error {
	s.Reset()
	s.coder.data, s.coder.failed = data, false
	for _, c := range s.columns {
		c.decode(&s.coder)
	}
	left := len(s.coder.data)
	s.coder.data = nil
	if s.coder.failed || left > 0 {
		return ErrMalformed
	}
	return nil
}

// Numbers is a column of integers, in which the bytes that never change cost nothing.
//
//	| count | first value | a bit set for each that some value has otherwise | a plane for each byte of those |
type Numbers struct {
	values []uint64
	next   int
}

// Add appends a value.
func (n *Numbers) Add(v uint64) { n.values = append(n.values, v) }

// AddSigned appends a value that is usually near 0.
func (n *Numbers) AddSigned(v int64) { n.Add(uint64(v<<1 ^ v>>63)) }

// Len returns the count of values.
func (n *Numbers) Len() int { return len(n.values) }

// Next reads what Add was given.
func (n *Numbers) Next() uint64 {
	if n.next >= len(n.values) {
		return 0
	}
	n.next++
	return n.values[n.next-1]
}

// NextSigned reads what AddSigned was given.
func (n *Numbers) NextSigned() int64 {
	v := n.Next()
	return int64(v>>1) ^ -int64(v&1)
}

func (n *Numbers) reset() { n.values, n.next = n.values[:0], 0 }

func (n *Numbers) encode(c *coder) {
	var first, varying uint64
	if len(n.values) > 0 {
		first = n.values[0]
	}
	for _, v := range n.values {
		varying |= v ^ first
	}
	c.putNumbers(uint64(len(n.values)), first, varying)
	stride := (len(n.values) + 7) &^ 7
	planes := c.scratchPlane(8 * stride)
	split(planes, n.values, stride, varying>>32 != 0)
	for i := range 8 {
		if byte(varying>>(8*i)) != 0 {
			c.putPlane(planes[i*stride:][:len(n.values)])
		}
	}
}

// split writes the values' four low planes, or all eight, a stride apart. It transposes 8 values at a time.
func split(planes []byte, values []uint64, stride int, all bool) {
	var last [8]uint64
	for at := 0; at < len(values); at += 8 {
		v := &last
		if at+8 <= len(values) {
			v = (*[8]uint64)(values[at:])
		} else {
			copy(last[:], values[at:])
		}
		const low = 1<<32 - 1
		put4(planes[at:], stride, v[0]&low|v[4]<<32, v[1]&low|v[5]<<32, v[2]&low|v[6]<<32, v[3]&low|v[7]<<32)
		if all {
			put4(planes[at+4*stride:], stride, v[0]>>32|v[4]&^low, v[1]>>32|v[5]&^low, v[2]>>32|v[6]&^low, v[3]>>32|v[7]&^low)
		}
	}
}

// put4 transposes the two squares of 4 by 4 bytes that the words' halves make, and writes the rows a stride apart.
func put4(dst []byte, stride int, a, b, c, d uint64) {
	const pairs, singles = 0x0000ffff0000ffff, 0x00ff00ff00ff00ff
	a, c = a&pairs|c&pairs<<16, a>>16&pairs|c&^pairs
	b, d = b&pairs|d&pairs<<16, b>>16&pairs|d&^pairs
	binary.LittleEndian.PutUint64(dst, a&singles|b&singles<<8)
	binary.LittleEndian.PutUint64(dst[stride:], a>>8&singles|b&^singles)
	binary.LittleEndian.PutUint64(dst[2*stride:], c&singles|d&singles<<8)
	binary.LittleEndian.PutUint64(dst[3*stride:], c>>8&singles|d&^singles)
}

func (n *Numbers) decode(c *coder) {
	count, first, varying := c.count(), c.number(), c.number()
	for shift := 0; shift < 64; shift += 8 {
		if byte(varying>>shift) != 0 {
			first &^= 0xff << shift
		}
	}
	values := slices.Grow(n.values, count)[:count]
	for i := range values {
		values[i] = first
	}
	plane := c.scratchPlane(count)[:len(values)]
	for shift := uint(0); shift < 64; shift += 8 {
		if byte(varying>>shift) == 0 {
			continue
		}
		c.plane(plane)
		for i, b := range plane {
			values[i] |= uint64(b) << shift
		}
	}
	n.values = values
}

// Raw is a column of bytes that will not compress, such as encrypted ones. Their lengths are not kept.
//
//	| size | bytes |
type Raw struct {
	data []byte
	next int
}

// Add appends bytes.
func (r *Raw) Add(data []byte) { r.data = append(r.data, data...) }

// AddByte appends one.
func (r *Raw) AddByte(b byte) { r.data = append(r.data, b) }

// Next returns n bytes, which are valid until the column is reset.
func (r *Raw) Next(n int) []byte {
	if n > len(r.data)-r.next {
		return make([]byte, n)
	}
	r.next += n
	return r.data[r.next-n : r.next]
}

func (r *Raw) reset() { r.data, r.next = r.data[:0], 0 }

func (r *Raw) encode(c *coder) {
	c.putNumbers(uint64(len(r.data)))
	c.data = append(c.data, r.data...)
}

func (r *Raw) decode(c *coder) { r.Add(c.take(c.number())) }

// Rows is a column of up to 255 bytes at a time, which are alike place by place. Their lengths are not kept.
type Rows struct {
	words [32]Numbers
}

// Add appends a row.
func (r *Rows) Add(row []byte) {
	i := 0
	for ; len(row) >= 8; i, row = i+1, row[8:] {
		r.words[i].Add(binary.LittleEndian.Uint64(row))
	}
	if len(row) > 0 {
		var last [8]byte
		copy(last[:], row)
		r.words[i].Add(binary.LittleEndian.Uint64(last[:]))
	}
}

// AppendNext appends the next row, which has n bytes.
func (r *Rows) AppendNext(dst []byte, n byte) []byte {
	end := len(dst) + int(n)
	for i := 0; len(dst) < end; i++ {
		dst = binary.LittleEndian.AppendUint64(dst, r.words[i].Next())
	}
	return dst[:end]
}

func (r *Rows) reset() {
	for i := range r.words {
		r.words[i].reset()
	}
}

func (r *Rows) encode(c *coder) {
	for i := range r.words {
		r.words[i].encode(c)
	}
}

func (r *Rows) decode(c *coder) {
	for i := range r.words {
		r.words[i].decode(c)
	}
}
