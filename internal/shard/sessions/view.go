// Package sessions has a shard's sessions: their keys, settings and lifetimes, the
// tombstones that outlive them, and the directory that lists each meter's.
//
// A session is live, then perhaps superseded, and then ended. Its row outlives it, without its
// keys, and a tombstone outlives the row, so that adding it again cannot reopen a counter. Unless it was
// removed, its keys go to package cold, from where it can thaw.
//
// The log names a session by its row. So every replica gives it the same one, and only
// the leader, which knows what proofs are on their way, asks for a row to be freed.
//
// Meters of one kind send much the same bytes, so their traces and listings lie in memory without the bits that nearly
// all of them share. Each replica finds those bits for itself, and stores whole rows. See journal/packed-rows.md.
//
// A session's row takes about 90 bytes, and a shard holds at most 16,777,215 rows. When a session ends, its keys go
// cold, or are erased if it was removed, and its row is freed 72 hours later. The files that were written before that
// go within a day. A removed meter's row stays for seven days if it has unused counters, unless the meter is erased. An
// 18-byte tombstone on disk then keeps its counters closed for good, except for the unused ones, which go cold too.
package sessions

import (
	"encoding/binary"
	"iter"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

var le = binary.LittleEndian

// View reads a shard's sessions.
type View struct {
	format     *frame.Format
	rows       *table.Table
	kinds      kinds
	lapses     Lapses
	formerKeys FormerKeys
	witness    Witness // may be nil
	readsEarly bool    // see ReadEarlyFrames

	// These follow from the rows.
	live      uint64
	prefixes  record.Prefixes
	inUse     []int              // the prefixes that have any, in order
	conflicts map[table.Row]bool // those with record.KeyConflict
}

// Table returns the rows, which packages counters and stats have parts of.
func (s *Store) Table() *table.Table { return s.rows }

// Rows returns how many rows there are, the free ones included.
func (v *View) Rows() int { return v.rows.Rows() }

// Used returns how many are not free.
func (v *View) Used() int { return v.rows.Used() }

// End returns the row after the last that is in use.
func (v *View) End() int { return v.rows.End() }

// Live returns how many sessions have not ended.
func (v *View) Live() uint64 { return v.live }

// Prefixes returns how many of those have each address prefix.
func (v *View) Prefixes() *record.Prefixes { return &v.prefixes }

// PrefixesInUse returns those that any has, which are far fewer to go through.
func (v *View) PrefixesInUse() []int { return v.inUse }

// At returns a row, which is valid until the next command.
func (v *View) At(r table.Row) record.Session { return v.rows.At(r) }

// Find yields the rows at an address. Their order may differ between replicas.
func (v *View) Find(addr frame.DevAddr) iter.Seq[table.Row] { return v.rows.Find(uint64(addr)) }

// FindNwkAddr yields the rows at an address under every prefix in use.
func (v *View) FindNwkAddr(addr frame.NwkAddr) iter.Seq[table.Row] {
	return func(yield func(table.Row) bool) {
		for _, prefix := range v.inUse {
			for r := range v.Find(addr.WithPrefix(prefix)) {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// AnyAt reports whether Find yields a row.
func (v *View) AnyAt(addr frame.DevAddr) bool {
	for range v.Find(addr) {
		return true
	}
	return false
}

// AnyAtNwkAddr reports whether FindNwkAddr yields a row.
func (v *View) AnyAtNwkAddr(addr frame.NwkAddr) bool {
	for range v.FindNwkAddr(addr) {
		return true
	}
	return false
}

// Warm brings the rows at some addresses into the cache.
func (v *View) Warm(addrs []uint64) { v.rows.Warm(addrs) }

// RowOf returns the row of a session, live or ended.
func (v *View) RowOf(o record.Origin) (table.Row, bool) {
	for r := range v.Find(o.Addr) {
		if m := v.At(r); m.ID() == o.Session && m.EUI() == o.EUI {
			return r, true
		}
	}
	return 0, false
}

// LookUp is RowOf for a reference from the directory.
func (v *View) LookUp(ref *commandpb.SessionRef) (table.Row, bool) {
	for r := range v.Find(frame.DevAddr(ref.DevAddr)) {
		if m := v.At(r); m.EUI() == ref.DevEui && record.ShortID(m.ID()) == ref.ShortId {
			return r, true
		}
	}
	return 0, false
}

// Present returns the row that a session has now, if it has moved from r.
func (v *View) Present(r table.Row) table.Row {
	for int(r) < v.Rows() && v.At(r).Is(record.Moved) {
		r = table.Row(le.Uint32(v.At(r)[movedToAt:]))
	}
	return r
}

// Holds reports whether a row, which may be gone, still has a session.
func (v *View) Holds(r table.Row, id uint64) bool { return int(r) < v.Rows() && v.At(r).ID() == id }

// TypeOf returns a session's device type.
func (v *View) TypeOf(m record.Session) string { return v.kindOf(m).deviceType }

// Info describes a session.
func (v *View) Info(m record.Session) *api.SessionInfo {
	header := m.Usual().Header()
	info := &api.SessionInfo{
		Session: m.ID(), DevAddr: uint32(m.Addr()), Profile: record.APIProfile(m.Profile()), NextFcnt: m.Next(),
		State: api.SessionState_SESSION_STATE_CURRENT, CounterReset: m.Is(record.Reset), Suspended: m.Suspended(),
		Fport: uint32(header.Port), Confirmed: header.Confirmed, Adr: header.ADR,
	}
	v.kindOf(m).describe(info)
	if m.Version() > 1 {
		info.FrameVersion = uint32(m.Version())
	}
	if heard, known := m.HeardIn(); known {
		info.Sends = record.APIProfile(heard)
	}
	if m.Is(record.Ended) {
		info.State = api.SessionState_SESSION_STATE_ENDED
	} else if m.Is(record.Superseded) {
		info.State = api.SessionState_SESSION_STATE_SUPERSEDED
	}
	return info
}
