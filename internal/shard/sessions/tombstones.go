package sessions

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/store/archive"
)

// Tombstone keeps the counters of an address and network key closed for good, whichever meter they are given to.
//
//	| address (4) | key print (6) | next counter (4) | short id of the last session (31 bits), highest counter used (1 bit) |
type Tombstone []byte

const lastUsedBit = ^record.ShortIDBits

func (t Tombstone) print() keyPrint { return keyPrint(t[4:]) }
func (t Tombstone) shortID() uint32 { return le.Uint32(t[14:]) &^ lastUsedBit }

// Next returns the counter below which all are closed.
func (t Tombstone) Next() uint32 { return le.Uint32(t[10:]) }

// LastUsed reports whether the highest of all is closed too.
func (t Tombstone) LastUsed() bool { return le.Uint32(t[14:])&lastUsedBit != 0 }

// IsOf reports whether a session was the last to have its address and key. The nil one is of none.
func (t Tombstone) IsOf(session uint64) bool {
	return t != nil && t.shortID() == record.ShortID(session)
}

// absorb closes the counters that another tombstone of its address and key has closed.
func (t Tombstone) absorb(other Tombstone) {
	le.PutUint32(t[10:], max(t.Next(), other.Next()))
	le.PutUint32(t[14:], le.Uint32(t[14:])|le.Uint32(other[14:])&lastUsedBit)
}

// keyPrint tells the network keys at one address apart, and does not give them away.
type keyPrint [6]byte

func printOf(addr frame.DevAddr, nwkSKey []byte) keyPrint {
	var buf [4 + len(frame.Key{})]byte
	le.PutUint32(buf[:], uint32(addr))
	copy(buf[4:], nwkSKey)
	sum := sha256.Sum256(buf[:])
	return keyPrint(sum[:])
}

func (p keyPrint) number() uint64 { return codec.Join(p[:]...) }

// PrintOfKey returns a network key's print, as a number.
func PrintOfKey(addr frame.DevAddr, nwkSKey []byte) uint64 { return printOf(addr, nwkSKey).number() }

// PrintOf returns that of a session's, whether or not it has ended.
func PrintOf(m record.Session) uint64 {
	if m.Is(record.Ended) {
		return keyPrint(m[keyPrintAt:]).number()
	}
	return PrintOfKey(m.Addr(), m.NwkSKey())
}

// Tombstones is a table of them, with at most one for each address and key.
//
// They are for good, so they cannot all stay in memory. Every replica moves them to its archive, at
// the same entry. Apply never reads that. The leader does, before it takes a command that asks about
// tombstones, and puts what it finds in the command. Later ones are still in memory,
// unless a batch has been archived in between, and then the command is Stale.
type Tombstones struct {
	rows *table.Table
	// Batches counts those that have been archived.
	Batches uint64
}

// Archive takes batches of tombstones, and keeps them.
type Archive interface{ Add([]archive.Record) }

// Stale is the very result of a command that did nothing, and needs a new Inquiry.
var Stale = commandpb.Failure(codes.Unavailable, "ended sessions were archived during this call: try again")

// NewTombstones returns an empty table.
func NewTombstones() *Tombstones {
	return &Tombstones{rows: table.New(archive.RecordBytes, table.First4Bytes)}
}

// FromArchive returns those that a leader found for a command.
func FromArchive(found *commandpb.Exhumed) *Tombstones {
	ts := NewTombstones()
	for t := range slices.Chunk(found.GetTombstones(), archive.RecordBytes) {
		if len(t) == archive.RecordBytes && !table.IsFree(t) {
			ts.rows.Add(t)
		}
	}
	return ts
}

// Table returns the one that an image holds.
func (ts *Tombstones) Table() *table.Table { return ts.rows }

// Count returns how many are in memory.
func (ts *Tombstones) Count() int { return ts.rows.Used() }

// Of returns the tombstone of a meter's address and network key, or nil.
func (ts *Tombstones) Of(m *api.Meter) (Tombstone, table.Row) {
	for r := range ts.rows.Find(uint64(m.DevAddr)) {
		if t := Tombstone(ts.rows.At(r)); t.print() == printOf(frame.DevAddr(m.DevAddr), m.NwkSKey) {
			return t, r
		}
	}
	return nil, 0
}

// AnyAt reports whether some address has one.
func (ts *Tombstones) AnyAt(addr uint32) bool { return table.Has(ts.rows, uint64(addr)) }

// Has reports whether one is of a session.
func (ts *Tombstones) Has(ref *commandpb.SessionRef) bool {
	for r := range ts.rows.Find(uint64(ref.DevAddr)) {
		if Tombstone(ts.rows.At(r)).shortID() == ref.ShortId {
			return true
		}
	}
	return false
}

// Remove drops one whose counters a session has taken over.
func (ts *Tombstones) Remove(r table.Row) { ts.rows.Remove(r) }

func (ts *Tombstones) add(m record.Session, handedOver bool) {
	last := record.ShortID(m.ID())
	if m.Is(record.LastUsed) {
		last |= lastUsedBit
	}
	var space [archive.RecordBytes]byte
	name := append(le.AppendUint32(space[:0], uint32(m.Addr())), m[keyPrintAt:freeAt]...)
	fresh := Tombstone(le.AppendUint32(le.AppendUint32(name, m.Next()), last))
	for r := range ts.rows.Find(uint64(m.Addr())) {
		if earlier := Tombstone(ts.rows.At(r)); bytes.HasPrefix(earlier, name) {
			if handedOver {
				fresh, earlier = slices.Clone(earlier), fresh
			}
			fresh.absorb(earlier)
			ts.rows.Remove(r)
			break
		}
	}
	ts.rows.Add(fresh)
}

// MoveTo archives all of them as one batch.
func (ts *Tombstones) MoveTo(a Archive) {
	records := make([]archive.Record, 0, ts.Count())
	for r := range table.Row(ts.rows.Rows()) {
		if t := ts.rows.At(r); !table.IsFree(t) {
			records = append(records, slices.Clone(t))
			ts.rows.Remove(r)
		}
	}
	a.Add(records)
	ts.Batches++
}
