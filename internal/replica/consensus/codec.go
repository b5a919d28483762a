package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	pb "go.etcd.io/raft/v3/raftpb"
)

// formatVersion opens every message, record and point.
const formatVersion = 1

var (
	errMalformed = errors.New("malformed replication data")
	errVersion   = fmt.Errorf("replication data in an unknown format version: %w", errors.ErrUnsupported)
)

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func bit(on bool) uint64 {
	if on {
		return 1
	}
	return 0
}

// appendEntries leaves out the indexes, which follow from the entry before.
func appendEntries(b []byte, entries []*pb.Entry) []byte {
	b = appendNumbers(b, uint64(len(entries)))
	for _, e := range entries {
		b = appendNumbers(b, e.GetTerm(), uint64(e.GetType()), uint64(len(e.Data)))
		b = append(b, e.Data...)
	}
	return b
}

// newEntry makes an entry and the numbers it points to in one allocation.
func newEntry(id EntryID, kind pb.EntryType, data []byte) *pb.Entry {
	e := &struct {
		pb.Entry
		id   EntryID
		kind pb.EntryType
	}{id: id, kind: kind}
	e.Term, e.Index, e.Type, e.Data = &e.id.Term, &e.id.Index, &e.kind, data
	return &e.Entry
}

// decoder reads fields until one fails, and returns zeros from then on.
type decoder struct {
	rest []byte
	err  error
}

func newDecoder(b []byte) decoder {
	d := decoder{rest: b}
	if v := d.number(); d.err == nil && v != formatVersion {
		d.err = errVersion
	}
	return d
}

func (d *decoder) number() uint64 { return d.atMost(math.MaxUint64) }

func (d *decoder) atMost(limit uint64) uint64 {
	if d.err != nil {
		return 0
	}
	v, n := binary.Uvarint(d.rest)
	if n <= 0 || v > limit {
		d.err = errMalformed
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) id() EntryID { return EntryID{Term: d.number(), Index: d.number()} }

// bytes returns a length-prefixed field that aliases the input.
func (d *decoder) bytes() []byte {
	n := d.number()
	if n > uint64(len(d.rest)) {
		d.err = errMalformed
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) entries(after uint64) []*pb.Entry {
	const smallestEntry = 3
	n := d.atMost(min(uint64(len(d.rest))/smallestEntry, math.MaxUint64-after))
	if n == 0 {
		return nil
	}
	entries := make([]*pb.Entry, n)
	for i := range entries {
		id := EntryID{Term: d.number(), Index: after + 1 + uint64(i)}
		kind := pb.EntryType(d.atMost(uint64(pb.EntryConfChangeV2)))
		entries[i] = newEntry(id, kind, d.bytes())
	}
	return entries
}

func (d *decoder) finish() error {
	if d.err == nil && len(d.rest) > 0 {
		return errMalformed
	}
	return d.err
}
