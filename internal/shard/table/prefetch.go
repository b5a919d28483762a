package table

import (
	"slices"
	"unsafe"

	"fernmoor.example/reweave/internal/base/prefetch"
)

// Most of a shard's time would go in waiting for memory: a session's row, a
// recent frame and a held copy each lie at random in megabytes. So before a run
// of work, the places that it will need are read in tight loops, where the
// misses overlap. Nothing here decides anything.

// WarmBatch is how many reports or operations are prefetched at once.
const WarmBatch = 64

const lineBytes = 64

// Prefetch gathers places, and brings them into the cache together. With nothing else between the reads, far more of them overlap.
type Prefetch struct {
	count uint
	sum   byte // keeps the compiler from dropping a sweep
	at    [8 * WarmBatch]prefetch.Line
}

func (p *Prefetch) add(place prefetch.Line) {
	if p.count >= uint(len(p.at)) {
		p.Read()
	}
	p.at[p.count%uint(len(p.at))] = place
	p.count++
}

// Read asks for all that has been added.
func (p *Prefetch) Read() {
	prefetch.All(p.at[:p.count])
	p.count = 0
}

// AddBytes adds each cache line that some bytes lie in. It goes by their count alone, since no processor could foresee how they are aligned.
func (p *Prefetch) AddBytes(data []byte) {
	if len(data) == 0 {
		return
	}
	for at := 0; at < len(data)-1; at += lineBytes {
		p.add(prefetch.LineOf(&data[at]))
	}
	p.add(prefetch.LineOf(&data[len(data)-1]))
}

// AddValue adds the line in which a variable begins.
func AddValue[T any](p *Prefetch, v *T) { p.add(prefetch.LineOf(v)) }

// AddWhole adds all of a variable's.
func AddWhole[T any](p *Prefetch, v *T) {
	p.AddBytes(unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)))
}

// AddRow adds a row, if there is one.
func (p *Prefetch) AddRow(t *Table, r Row) {
	if int64(r) < int64(t.rows) {
		p.AddBytes(lying(t, r))
	}
}

// AddKey adds the cell of a table's index at which the search for a key begins.
func (p *Prefetch) AddKey(t *Table, key uint64) {
	if t.rows > 0 {
		cell, _ := t.probe(key)
		AddValue(p, &t.index[cell])
	}
}

// AddRowsOf adds the start of the rows that may have a key, once its cell has been read.
func (p *Prefetch) AddRowsOf(t *Table, key uint64) {
	if t.rows == 0 {
		return
	}
	cell, tag := t.probe(key)
	for _, entry := range t.index[cell:] {
		if entry == 0 {
			return
		}
		if entry&^t.rowMask == tag {
			AddValue(p, &lying(t, Row(entry&t.rowMask-1))[0])
		}
	}
}

// Sweep reads all of an array. For a small one that is quicker than a few dozen misses, one after another.
func Sweep(p *Prefetch, array []byte) {
	var sum byte
	for at := 0; at < len(array); at += lineBytes {
		sum += array[at]
	}
	p.sum += sum
}

// Warm reads the index's cells for each key, and then the start of the rows that they name.
func (t *Table) Warm(keys []uint64) {
	var ahead Prefetch
	for some := range slices.Chunk(keys, 3*WarmBatch) {
		for _, key := range some {
			ahead.AddKey(t, key)
		}
		ahead.Read()
		for _, key := range some {
			ahead.AddRowsOf(t, key)
		}
		ahead.Read()
	}
}

// WarmAhead is for a loop that looks items up in a table, and has come to the i-th.
func WarmAhead[Item any](t *Table, items []Item, i int, key func(Item) uint64) {
	if i%WarmBatch != 0 {
		return
	}
	keys := make([]uint64, 0, WarmBatch)
	for _, item := range items[i:min(i+WarmBatch, len(items))] {
		keys = append(keys, key(item))
	}
	t.Warm(keys)
}
