// Package repeats knows which of a restored shard's new readings the lost cluster may have delivered too, and to whom.
//
// A reading that a restore finds in a forwarder's store, and that some other consumer may lack, keeps its
// counter open, so that a station can bring it again. Invariants:
//
//  1. Such a reading is listed here until it has been delivered again, or its counter has been closed. So its store never gets it twice.
//  2. A sweep closes those that no station has brought within OpenFor. That runs from when the shard was last said to be shut.
package repeats

import (
	"encoding/binary"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

var le = binary.LittleEndian

const (
	// OpenFor is less than a session that is not heard keeps its row.
	OpenFor = 48 * time.Hour
	// sweptAtOnce rows are looked at in one entry.
	sweptAtOnce = 1024
)

// Witnessed is a reading that some stores have.
type Witnessed struct {
	record.Origin
	FCnt uint32
	By   record.Stores
}

// Watch is a shard's. Its table has: | address (4) | counter (4) | session (8) | EUI (8) | stores (1) |.
type Watch struct {
	rows *table.Table
	// appKeys has the fingerprints of the listed readings that the backup's AppSKeys may not decrypt.
	appKeys map[listing]frame.Fingerprint
	// allNoted says that every other listed reading had the backup's.
	allNoted bool
	// untilMs is the last time of day at which a lost cluster may have heard anything, or 0 if there has been none.
	untilMs uint64
	// From closesAt on, the rows from swept on are closed. It is on the shard's clock, and 0 after the sweep.
	closesAt, swept uint64
}

const euiAt, storesAt = 16, 24

// New returns that of a shard which has never been restored.
func New() *Watch {
	return &Watch{rows: table.New(storesAt+1, table.First8Bytes), appKeys: map[listing]frame.Fingerprint{}}
}

// Table is the part of an image that the head lacks.
func (w *Watch) Table() *table.Table { return w.rows }

// Begin is for a restore.
func (w *Watch) Begin(untilMs int64, clock time.Duration) {
	w.untilMs, w.closesAt, w.swept = max(w.untilMs, uint64(untilMs)), uint64(clock+OpenFor), 0
}

// Prolong is for a shard that is still shut, so that no station has had its chance. A sweep that has begun goes on.
func (w *Watch) Prolong(clock time.Duration) {
	if w.closesAt > uint64(clock) {
		w.closesAt = uint64(clock + OpenFor)
	}
}

// Begun reports whether the shard, or one that it descends from, has been restored.
func (w *Watch) Begun() bool { return w.untilMs != 0 }

func keyOf(addr frame.DevAddr, fcnt uint32) uint64 { return uint64(addr) | uint64(fcnt)<<32 }

// At returns a listed reading.
func (w *Watch) At(r table.Row) Witnessed {
	c := codec.Cursor{Data: w.rows.At(r)}
	addr, fcnt, session, eui := c.U32(), c.U32(), c.U64(), c.U64()
	return Witnessed{record.Origin{EUI: eui, Session: session, Addr: frame.DevAddr(addr)}, fcnt, record.Stores(c.U8())}
}

// Add lists a reading that at least one store has, or adds to its stores, and reports whether it is new.
func (w *Watch) Add(reading Witnessed) (_ table.Row, isNew bool) {
	key := keyOf(reading.Addr, reading.FCnt)
	for r := range w.rows.Find(key) {
		if w.At(r).Origin == reading.Origin {
			w.rows.Edit(r)[storesAt] |= byte(reading.By)
			return r, false
		}
	}
	var row [storesAt + 1]byte
	le.PutUint64(row[:], key)
	le.PutUint64(row[8:], reading.Session)
	le.PutUint64(row[euiAt:], reading.EUI)
	row[storesAt] = byte(reading.By)
	return w.rows.Add(row[:]), true
}

// Remove is for a reading whose counter has been closed.
func (w *Watch) Remove(r table.Row) {
	delete(w.appKeys, w.At(r).listing())
	w.rows.Remove(r)
}

// IsOf reports whether a reading is of a session's keys. The meter's EUI may have been corrected, before or after.
func (reading Witnessed) IsOf(m record.Session) bool {
	return reading.Session == m.ID() || m.Live() && reading.Session == record.SessionID(&api.Meter{DevEui: reading.EUI, DevAddr: uint32(reading.Addr), NwkSKey: m.NwkSKey()})
}

// Judge is for each new reading, and takes it off the list.
func (w *Watch) Judge(m record.Session, fcnt uint32, reports []byte) (doubt record.Doubt) {
	if !w.Begun() {
		return doubt
	}
	if w.rows.Used() > 0 {
		found := slices.AppendSeq(make([]table.Row, 0, 2), w.rows.Find(keyOf(m.Addr(), fcnt)))
		for _, r := range found {
			if reading := w.At(r); reading.IsOf(m) {
				doubt = record.Doubt{Is: true, StoredBy: doubt.StoredBy | reading.By}
				w.Remove(r)
			}
		}
	}
	for r := range record.Reports(reports) {
		// A gateway that reboots in years to come is no reason for doubt.
		doubt.Is = doubt.Is || r.UnixMs() <= int64(w.untilMs) || r.TimeUncertain() && w.closesAt != 0
	}
	return doubt
}

// Sweep takes a step, if one is due. A reading whose counter shut cannot close, since its session has no row,
// stays listed. It loses its EUI, which must not outlast an erased meter's row. Sweep reports whether the step was the last.
func (w *Watch) Sweep(clock time.Duration, shut func(Witnessed) bool) (ended bool) {
	if w.closesAt == 0 || uint64(clock) < w.closesAt {
		return false
	}
	for end := min(w.swept+sweptAtOnce, uint64(w.rows.Rows())); w.swept < end; w.swept++ {
		switch r := table.Row(w.swept); {
		case table.IsFree(w.rows.At(r)):
		case shut(w.At(r)):
			w.rows.Remove(r)
		default:
			clear(w.rows.Edit(r)[euiAt:storesAt])
		}
	}
	if w.swept >= uint64(w.rows.Rows()) {
		w.closesAt, w.swept, w.allNoted = 0, 0, false
		clear(w.appKeys)
		w.Shrink()
	}
	return w.closesAt == 0
}

// Shrink drops the free rows at the end.
func (w *Watch) Shrink() { w.rows.Truncate(w.rows.End()) }

// Split gives each reading to the child that has its address.
func (w *Watch) Split(whole codec.Range, lower, upper *Watch) {
	w.rows.Sort(nil, func(row []byte) (codec.Side, bool) {
		return whole.SideOf(uint64(frame.DevAddr(le.Uint32(row)).NwkAddr())), true
	}).Split(w.rows, lower.rows, upper.rows)
	for l, appKey := range w.appKeys {
		[2]*Watch{lower, upper}[whole.SideOf(uint64(frame.DevAddr(l.key).NwkAddr()))].appKeys[l] = appKey
	}
	clear(w.appKeys)
	lower.allNoted, upper.allNoted = w.allNoted, w.allNoted
	lower.untilMs, lower.closesAt, upper.untilMs, upper.closesAt = w.untilMs, w.closesAt, w.untilMs, w.closesAt
}

func (w *Watch) fields() []*uint64 { return []*uint64{&w.untilMs, &w.closesAt, &w.swept} }

// AppendHead appends three words, once it has begun.
func (w *Watch) AppendHead(head []byte) []byte {
	if !w.Begun() {
		return head
	}
	return codec.AppendFields(head, w.fields()...)
}

// ReadHead reads what AppendHead wrote.
func (w *Watch) ReadHead(c *codec.Cursor) { c.Words(w.fields()...) }
