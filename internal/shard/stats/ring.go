package stats

import (
	"iter"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/table"
)

// ring is a table in which each new row takes the place of the oldest. Every copy of every reading asks a ring for its key, and most in vain.
// So its index is chains from newer rows to older, from which nothing is ever removed, and whose heads rule out most keys at one visit to memory.
type ring struct {
	*table.Table
	added uint64
	size  uint64 // a power of two, and at most a quarter of what a name can count
	keyOf func(row []byte) ringKey

	// These are soft, and empty until the first row.
	heads []head
	older []name // by row
}

// A name is the low bits of what added became with a row. An old one may stand for a later row, which only lengthens a walk.
type name uint16

type head struct {
	newest name
	keys   uint16 // has the bits of every key in the chain
}

// A ringKey is the hash by which rows are found.
type ringKey uint64

func keyOf(session uint64, fcnt uint32) ringKey { return ringKey(codec.Mix(session + uint64(fcnt))) }

func (k ringKey) bits() uint16 { return 1<<(k>>60) | 1<<(k>>56&15) }

func newRing(width int, size uint64, keyOf func(row []byte) ringKey) ring {
	return ring{Table: table.New(width, nil), size: size, keyOf: keyOf}
}

func (g *ring) rowOf(number uint64) table.Row { return table.Row(number & (g.size - 1)) }

func (g *ring) headOf(key ringKey) *head { return &g.heads[int(key)&(len(g.heads)-1)] }

// age returns how many rows have come since a named one, and whether it is still there.
func (g *ring) age(n name) (_ uint64, present bool) {
	age := uint64(name(g.added) - n)
	return age, age < min(g.added, g.size)
}

// push adds a row, and returns it for editing. Its key must not change.
func (g *ring) push(fresh []byte) []byte {
	r := g.rowOf(g.added)
	g.Extend(int(r) + 1)
	row := g.Edit(r)
	copy(row, fresh)
	g.link(g.keyOf(row))
	return row
}

// link counts the next row, and makes it the head of its chain.
func (g *ring) link(key ringKey) {
	if g.heads == nil {
		g.heads, g.older = make([]head, 2*g.size), make([]name, g.size)
	}
	h := g.headOf(key)
	if _, present := g.age(h.newest); !present {
		h.keys = 0
	}
	g.older[g.rowOf(g.added)] = h.newest
	g.added++
	h.newest, h.keys = name(g.added), h.keys|key.bits()
}

// newest returns the row at which the search for a key begins, unless it is plain that none has the key.
func (g *ring) newest(key ringKey) (r table.Row, age uint64, found bool) {
	if g.heads == nil {
		return 0, 0, false
	}
	h := *g.headOf(key)
	age, present := g.age(h.newest)
	return g.rowOf(g.added - 1 - age), age, present && h.keys&key.bits() == key.bits()
}

// candidates yields the rows that have a key, newest first, among some others.
func (g *ring) candidates(key ringKey) iter.Seq[table.Row] {
	return func(yield func(table.Row) bool) {
		for r, age, more := g.newest(key); more && yield(r); {
			older, present := g.age(g.older[r])
			// Ages must rise, or an old name could close a circle.
			r, age, more = g.rowOf(g.added-1-older), older, present && older > age
		}
	}
}

// prefetchHead adds what the search for a key reads first.
func (g *ring) prefetchHead(p *table.Prefetch, key ringKey) {
	if g.heads != nil {
		table.AddValue(p, g.headOf(key))
	}
}

// prefetchRow adds what it reads next, if anything.
func (g *ring) prefetchRow(p *table.Prefetch, key ringKey) {
	if r, _, found := g.newest(key); found {
		p.AddRow(g.Table, r)
	}
}

// prefetchPush adds what a push will write to, after so many others.
func (g *ring) prefetchPush(p *table.Prefetch, key ringKey, after uint64) {
	g.prefetchHead(p, key)
	p.AddRow(g.Table, g.rowOf(g.added+after))
}

// reindex follows a load. If the rows are not those of added, which no release writes, it drops them and reports false.
func (g *ring) reindex() bool {
	rows := min(g.added, g.size)
	if g.heads, g.older = nil, nil; uint64(g.Rows()) != rows {
		g.clear()
		return false
	}
	g.added -= rows
	for range rows {
		g.link(g.keyOf(g.At(g.rowOf(g.added))))
	}
	return true
}

func (g *ring) clear() {
	for r := range table.Row(g.Rows()) {
		clear(g.Edit(r))
	}
	g.Truncate(0)
	g.added, g.heads, g.older = 0, nil, nil
}
