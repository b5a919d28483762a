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
	"math/bits"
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
	rest := n.values
	for ; len(rest) >= 4; rest = rest[4:] {
		varying |= (rest[0] ^ first) | (rest[1] ^ first) | (rest[2] ^ first) | (rest[3] ^ first)
	}
	for _, v := range rest {
		varying |= v ^ first
	}
	c.putNumbers(uint64(len(n.values)), first, varying)
	if varying == 0 {
		return
	}
	stride := (len(n.values) + 7) &^ 7
	planes := c.scratchPlane(8 * stride)
	split(planes, n.values, stride, varying>>32 != 0)
	for i := range 8 {
		if byte(varying>>(8*i)) != 0 {
			c.putPlane(planes[i*stride:][:len(n.values)])
		}
	}
}

func (n *Numbers) decode(c *coder) {
	count, first, varying := c.count(), c.number(), c.number()
	stride := (count + 7) &^ 7
	n.values = slices.Grow(n.values, stride)[:count]
	if varying == 0 {
		for i := range n.values {
			n.values[i] = first
		}
		return
	}
	planes := c.scratchPlane(8 * stride)
	for i := range 8 {
		if plane := planes[i*stride:][:count]; byte(varying>>(8*i)) != 0 {
			c.plane(plane)
		} else {
			fill(plane, byte(first>>(8*i)))
		}
	}
	join(n.values[:stride], planes)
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

// AddChosen appends those of up to 64 bytes that have a bit in chosen.
func (r *Raw) AddChosen(data []byte, chosen uint64) {
	had, count := len(r.data), bits.OnesCount64(chosen)
	r.data = slices.Grow(r.data, count)[:had+count]
	for i, added := 0, r.data[had:]; i < len(added); i, chosen = i+1, chosen&(chosen-1) {
		added[i] = data[bits.TrailingZeros64(chosen)]
	}
}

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
		r.words[i].Add(wordOf(row))
	}
}

// AddEvery appends the rows of some width that begin a stride apart in data. It takes a word of all at a time.
func (r *Rows) AddEvery(data []byte, width, stride int) {
	count := (len(data)-width)/stride + 1
	for i := range (width + 7) / 8 {
		column := &r.words[i]
		had := len(column.values)
		column.values = slices.Grow(column.values, count)[:had+count]
		mask, at := ^uint64(0)>>(8*max(0, 8*i+8-width)), 8*i
		for j, values := 0, column.values[had:]; j < len(values); j, at = j+1, at+stride {
			if at+8 <= len(data) {
				values[j] = binary.LittleEndian.Uint64(data[at:]) & mask
			} else {
				values[j] = wordOf(data[at:]) & mask
			}
		}
	}
}

func wordOf(short []byte) uint64 {
	var word [8]byte
	copy(word[:], short)
	return binary.LittleEndian.Uint64(word[:])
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
