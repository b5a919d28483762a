package column

import "math/bits"

// Index numbers distinct keys from 0, in the order in which they first come.
type Index struct {
	keys  []uint64
	cells []uint32 // open-addressed: a number plus one, or 0
}

// Reset forgets all keys.
func (x *Index) Reset() {
	x.keys = x.keys[:0]
	clear(x.cells)
}

// Number returns a key's number, and whether it had one already.
func (x *Index) Number(key uint64) (number int, known bool) {
	if 4*len(x.keys) >= len(x.cells) {
		x.cells = make([]uint32, max(1024, 2*len(x.cells)))
		for i, k := range x.keys {
			*x.cell(k) = uint32(i + 1)
		}
	}
	cell := x.cell(key)
	if *cell != 0 {
		return int(*cell - 1), true
	}
	x.keys = append(x.keys, key)
	*cell = uint32(len(x.keys))
	return len(x.keys) - 1, false
}

// Warm reads the whole index in order, if that is quicker than the cache misses of so many look-ups.
func (x *Index) Warm(lookUps int) (sum byte) {
	const cellsInLine, keysInLine, linesForAMiss = 16, 8, 16
	if len(x.cells) > lookUps*cellsInLine*linesForAMiss {
		return 0
	}
	for i := 0; i < len(x.cells); i += cellsInLine {
		sum += byte(x.cells[i])
	}
	for i := 0; i < len(x.keys); i += keysInLine {
		sum += byte(x.keys[i])
	}
	return sum
}

func hash(key uint64) uint64 {
	high, low := bits.Mul64(key, 0x9e3779b97f4a7c15)
	return high ^ low>>32
}

func (x *Index) cell(key uint64) *uint32 {
	for at := hash(key); ; at++ {
		if cell := &x.cells[at&uint64(len(x.cells)-1)]; *cell == 0 || x.keys[*cell-1] == key {
			return cell
		}
	}
}

// Dictionary is a column of integers that recur.
//
//	| Numbers: each value's number | Numbers: the values that are new |
type Dictionary struct {
	index          Index
	numbers, fresh Numbers
	known          int
}

// Add appends a value. It returns the value's number, and whether it came before.
func (d *Dictionary) Add(v uint64) (number int, known bool) {
	// Most values are in their first cell.
	if x := &d.index; len(x.cells) > 0 {
		if cell := x.cells[hash(v)&uint64(len(x.cells)-1)]; cell != 0 && x.keys[cell-1] == v {
			d.numbers.Add(uint64(cell - 1))
			return int(cell - 1), true
		}
	}
	number, known = d.index.Number(v)
	d.numbers.Add(uint64(number))
	if !known {
		d.fresh.Add(v)
	}
	return number, known
}

// Next returns what Add was given, and what it returned.
func (d *Dictionary) Next() (v uint64, number int, known bool) {
	number = int(min(d.numbers.Next(), uint64(d.known)))
	known = number < d.known
	if !known {
		d.known++
	}
	if number < len(d.fresh.values) {
		v = d.fresh.values[number]
	}
	return v, number, known
}

func (d *Dictionary) reset() {
	d.index.Reset()
	d.numbers.reset()
	d.fresh.reset()
	d.known = 0
}

func (d *Dictionary) encode(c *coder) {
	d.numbers.encode(c)
	d.fresh.encode(c)
}

func (d *Dictionary) decode(c *coder) {
	d.numbers.decode(c)
	d.fresh.decode(c)
}
