package shard

import (
	"iter"
	"sync"

	"fernmoor.example/reweave/internal/store/column"
)

// Packing compresses a stretch of one feed's records, without loss. It is safe for concurrent use.
//
// The stored form is a column.Set, so the order of the columns, and what goes
// into each, may change only with the version of feed's packs.
type Packing struct{ packers sync.Pool }

// The packings of the two feeds.
var (
	ReadingPacking = &Packing{sync.Pool{New: func() any { return newPacker(new(readingColumns)) }}}
	VerdictPacking = &Packing{sync.Pool{New: func() any { return newPacker(new(verdictColumns)) }}}
)

// recordColumns hold one feed's records.
type recordColumns interface {
	all() []column.Column
	reset()
	// add reports false for what is no such record. The record must not change until reset.
	add(record []byte) bool
	appendNext(dst []byte) []byte
}

type packer struct {
	recordColumns
	set    *column.Set
	record []byte
}

func newPacker(columns recordColumns) *packer {
	return &packer{recordColumns: columns, set: column.NewSet(columns.all()...)}
}

func (p *Packing) put(packer *packer) {
	packer.reset()
	packer.set.Reset()
	p.packers.Put(packer)
}

// Pack appends the stored form of up to 4 MiB of records. It reports false if any is malformed.
func (p *Packing) Pack(dst []byte, records iter.Seq[[]byte]) ([]byte, bool) {
	packer := p.packers.Get().(*packer)
	defer p.put(packer)
	for record := range records {
		if !packer.add(record) {
			return dst, false
		}
	}
	return packer.set.Append(dst), true
}

// Unpack yields the first count records of what Pack wrote, each valid during the
// call. Damaged data may give wrong records and no error.
func (p *Packing) Unpack(data []byte, count int, yield func(record []byte)) error {
	packer := p.packers.Get().(*packer)
	defer p.put(packer)
	if err := packer.set.Parse(data); err != nil {
		return err
	}
	for range count {
		packer.record = packer.appendNext(packer.record[:0])
		yield(packer.record)
	}
	return nil
}

// identityColumns say which transmission a record is of.
type identityColumns struct{ euis, sessions, fcnts column.Numbers }

const identityBytes = 20 // the EUI, session and counter

func (p *identityColumns) all() []column.Column {
	return []column.Column{&p.euis, &p.sessions, &p.fcnts}
}

func (p *identityColumns) add(identity []byte) {
	p.euis.Add(le.Uint64(identity))
	p.sessions.Add(le.Uint64(identity[8:]))
	p.fcnts.Add(uint64(le.Uint32(identity[16:])))
}

func (p *identityColumns) next() (identity [identityBytes]byte) {
	le.PutUint64(identity[:], p.euis.Next())
	le.PutUint64(identity[8:], p.sessions.Next())
	le.PutUint32(identity[16:], uint32(p.fcnts.Next()))
	return identity
}

// word joins up to 8 bytes.
func word(fields ...byte) (w uint64) {
	for i, b := range fields {
		w |= uint64(b) << (8 * i)
	}
	return w
}

func fieldsOf(w uint64) (fields [8]byte) {
	le.PutUint64(fields[:], w)
	return fields
}
