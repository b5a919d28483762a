// Package pack compresses the records of a shard's feeds, and gives the keys by which they are searched.
package pack

import (
	"encoding/binary"
	"iter"

	"fernmoor.example/reweave/internal/base/scratch"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/column"
)

var le = binary.LittleEndian

// Packing compresses a stretch of one feed's records, without loss. It is safe for concurrent use.
//
// The stored form is a column.Set, so the order of the columns, and what goes
// into each, may change only with the version of feed's packs.
type Packing struct{ packers scratch.Pool[packer] }

// The packings of the two feeds.
var (
	ReadingPacking = &Packing{scratch.Pool[packer]{New: func() *packer { return newPacker(new(readingColumns)) }}}
	VerdictPacking = &Packing{scratch.Pool[packer]{New: func() *packer { return newPacker(new(verdictColumns)) }}}
)

// recordColumns hold one feed's records.
type recordColumns interface {
	all() []column.Column
	reset()
	// add reports false for what is no such record. The record must not change until reset.
	add(stored []byte) bool
	appendNext(dst []byte) []byte
}

type packer struct {
	recordColumns
	set    *column.Set
	stored []byte
}

func newPacker(columns recordColumns) *packer {
	return &packer{recordColumns: columns, set: column.NewSet(columns.all()...)}
}

// get empties the packer only now, which brings its indexes into the cache.
func (p *Packing) get() *packer {
	packer := p.packers.Get()
	packer.reset()
	packer.set.Reset()
	return packer
}

// Pack appends the stored form of up to 4 MiB of records. It reports false if any is malformed.
func (p *Packing) Pack(dst []byte, records iter.Seq[[]byte]) ([]byte, bool) {
	packer := p.get()
	defer p.packers.Put(packer)
	for stored := range records {
		if !packer.add(stored) {
			return dst, false
		}
	}
	return packer.set.Append(dst), true
}

// Unpack yields the first count records of what Pack wrote, each valid during the
// call. Damaged data may give wrong records and no error.
func (p *Packing) Unpack(data []byte, count int, yield func(stored []byte)) error {
	packer := p.get()
	defer p.packers.Put(packer)
	if err := packer.set.Parse(data); err != nil {
		return err
	}
	for range count {
		packer.stored = packer.appendNext(packer.stored[:0])
		yield(packer.stored)
	}
	return nil
}

// identityColumns say which transmission a record is of.
type identityColumns struct{ euis, sessions, fcnts column.Numbers }

func (p *identityColumns) all() []column.Column {
	return []column.Column{&p.euis, &p.sessions, &p.fcnts}
}

func (p *identityColumns) add(identity []byte) {
	p.euis.Add(le.Uint64(identity))
	p.sessions.Add(le.Uint64(identity[8:]))
	p.fcnts.Add(uint64(le.Uint32(identity[16:])))
}

func (p *identityColumns) Next() (identity [record.IdentityBytes]byte) {
	le.PutUint64(identity[:], p.euis.Next())
	le.PutUint64(identity[8:], p.sessions.Next())
	le.PutUint32(identity[16:], uint32(p.fcnts.Next()))
	return identity
}
