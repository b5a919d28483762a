package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// Record begins with its key (4), which many may share. It is never all zeros. The empty one comes before all others.
type Record []byte

// Key returns what a Find asks for.
func (r Record) Key() uint32 {
	if len(r) == 0 {
		return 0
	}
	return le.Uint32(r)
}

// Compare gives the order in which records are stored.
func (r Record) Compare(other Record) int {
	if order := cmp.Compare(r.Key(), other.Key()); order != 0 {
		return order
	}
	return bytes.Compare(r, other)
}

// Format says what an archive's records are.
type Format uint8

const (
	// Set has records of RecordBytes each, which stay for good.
	Set Format = iota
	// Map has one value for each name, which is that of the last batch to give it any. An empty value deletes the name.
	//
	//	| name, which begins with the key (13) | complement of the batch's number, big-endian (4) | value, after its length (2) |
	Map
)

// RecordBytes is the size of a Set's record. The others are for a Map.
const (
	RecordBytes    = 18
	NameBytes      = 13
	MostValueBytes = sumAt - valueAt

	lengthAt = NameBytes + 4
	valueAt  = lengthAt + 2
)

// Name is that of a Map's record.
type Name [NameBytes]byte

// Named returns a Map's record.
func Named(name Name, batch uint64, value []byte) Record {
	return AppendNamed(make([]byte, 0, valueAt+len(value)), name, batch, value)
}

// AppendNamed appends one.
func AppendNamed(data []byte, name Name, batch uint64, value []byte) []byte {
	data = binary.BigEndian.AppendUint32(append(data, name[:]...), ^uint32(batch))
	return append(le.AppendUint16(data, uint16(len(value))), value...)
}

// Name is for a Map's record.
func (r Record) Name() Name { return Name(r) }

// Batch is for a Map's record.
func (r Record) Batch() uint64 { return uint64(^binary.BigEndian.Uint32(r[NameBytes:])) }

// Value is for a Map's record.
func (r Record) Value() []byte { return r[valueAt:] }

// unit is the size, in bytes, of what extents and pages count.
func (f Format) unit() int {
	if f == Set {
		return RecordBytes
	}
	return 1
}

// first returns the record that data begins with, or nil if that is cut short or is only padding.
func (f Format) first(data []byte) Record {
	size := RecordBytes
	if f == Map {
		if size = valueAt; len(data) >= size {
			size += int(le.Uint16(data[lengthAt:]))
		}
	}
	if size > min(len(data), sumAt) || !slices.ContainsFunc(data[:size], func(b byte) bool { return b != 0 }) {
		return nil
	}
	return data[:size:size]
}

// Records yields those that lie end to end in data, up to any padding.
func (f Format) Records(data []byte) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for r := f.first(data); r != nil && yield(r); r = f.first(data) {
			data = data[len(r):]
		}
	}
}

// hides reports whether a record makes one that follows it worthless.
func (f Format) hides(r, later Record) bool {
	return f == Map && len(r) > 0 && r.Name() == later.Name()
}

func (f Format) deletes(r Record) bool { return f == Map && len(r.Value()) == 0 }
