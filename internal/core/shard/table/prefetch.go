package table

import "unsafe"

// Most of a shard's time would go in waiting for memory: a session's row, a
// recent frame and a held copy each lie at random in megabytes. So before a run
// of work, the places that it will need are read in tight loops, where the
// misses overlap. Nothing here decides anything.

// WarmBatch is how many reports or operations are prefetched at once.
const WarmBatch = 64

const lineBytes = 64

// places gathers what is to be read. With nothing else between the reads, far more of them overlap.
type places[T byte | uint64] struct {
	at    [2 * WarmBatch]*T
	count uint
	sum   T // keeps the compiler from dropping the reads
}

func (p *places[T]) add(place *T) {
	if p.count >= uint(len(p.at)) {
		p.read()
	}
	p.at[p.count] = place
	p.count++
}

func (p *places[T]) read() {
	sum := p.sum
	for _, place := range p.at[:p.count] {
		sum += *place
	}
	p.count, p.sum = 0, sum
}

// Prefetch gathers places, and brings them into the cache together.
type Prefetch struct {
	bytes places[byte]
	words places[uint64]
}

// AddBytes adds each cache line that some bytes lie in.
func (p *Prefetch) AddBytes(data []byte) {
	for at := 0; at < len(data)-1; at += lineBytes {
		p.bytes.add(&data[at])
	}
	p.bytes.add(&data[len(data)-1])
}

// AddWord adds a word.
func (p *Prefetch) AddWord(word *uint64) { p.words.add(word) }

// AddRow adds a row, if there is one.
func (p *Prefetch) AddRow(t *Table, r Row) {
	if int64(r) < int64(t.rows) {
		p.AddBytes(lying(t, r))
	}
}

// Sweep reads all of an array. For a small one that is quicker than a few dozen misses, one after another.
func Sweep[T byte | uint64](p *Prefetch, array []T) {
	var sum T
	for at := 0; at < len(array); at += lineBytes / int(unsafe.Sizeof(sum)) {
		sum += array[at]
	}
	p.bytes.sum += byte(sum)
}

// Read reads all that has been added.
func (p *Prefetch) Read() {
	p.bytes.read()
	p.words.read()
}

// Warm reads the index's cells for each key, and then the start of the rows that they name.
func (t *Table) Warm(keys []uint64) {
	if t.rows == 0 {
		return
	}
	var rows places[byte]
	var cells, tags [2 * WarmBatch]uint32
	for len(keys) > 0 {
		some := keys[:min(len(keys), len(cells))]
		keys = keys[len(some):]
		for i, key := range some {
			cell, tag := t.probe(key)
			cells[i], tags[i] = uint32(cell), tag
		}
		index, mask, sum := t.index, t.rowMask, uint32(0)
		for _, cell := range cells[:len(some)] {
			sum += index[cell]
		}
		for i, first := range cells[:len(some)] {
			for _, entry := range index[first:] {
				if entry == 0 {
					break
				}
				if entry&^mask == tags[i] {
					rows.add(&lying(t, Row(entry&mask-1))[0])
				}
			}
		}
		rows.read()
		t.warmed += sum + uint32(rows.sum)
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
