package sessions

import (
	"fmt"
	"maps"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// addrKey is what routes a row that begins with an address.
func addrKey(row []byte) uint64 { return uint64(frame.DevAddr(le.Uint32(row)).NwkAddr()) }

// Sort says where a split of a range takes each session. A row that only points to another
// goes nowhere: it is for proofs in the parent's log, and the children begin logs of their own.
func (s *Store) Sort(whole codec.Range, workers table.Workers) table.Division {
	return s.rows.Sort(workers, func(row []byte) (codec.Side, bool) {
		return whole.SideOf(addrKey(row)), !record.Session(row).Is(record.Moved)
	})
}

// Split moves the sessions into two new stores.
func (s *Store) Split(d table.Division, lower, upper *Store) {
	halves := [2]*Store{lower, upper}
	d.Split(s.rows, lower.rows, upper.rows)
	for _, e := range s.expiries {
		side, to, _ := d.Of(e.session)
		halves[side].expiries = append(halves[side].expiries, expiry{to, e.at})
	}
	table.SplitMap(s.doubts, d, lower.doubts, upper.doubts)
	table.SplitMap(s.lapses, d, lower.lapses, upper.lapses)
	table.SplitMap(s.formerKeys, d, lower.formerKeys, upper.formerKeys)
	s.reimports.split(d, &lower.reimports, &upper.reimports)
	for _, half := range halves {
		half.kinds = kinds{byNumber: slices.Clone(s.kinds.byNumber), numbers: maps.Clone(s.kinds.numbers)}
	}
	d.Do(lower.Loaded, upper.Loaded)
	s.expiries, s.kinds = nil, newKinds()
	s.Loaded()
}

func splitByKey(t *table.Table, whole codec.Range, key func([]byte) uint64, lower, upper *table.Table) {
	t.Sort(nil, func(row []byte) (codec.Side, bool) { return whole.SideOf(key(row)), true }).Split(t, lower, upper)
}

// Split moves the listings into two new directories, by their meters' EUIs. Each meter's keep their order.
func (s *Directory) Split(whole codec.Range, lower, upper *Directory) {
	splitByKey(s.rows.Table, whole, table.First8Bytes, lower.rows.Table, upper.rows.Table)
}

// Split moves those in memory into two new tables. Each child must be given the whole archive.
func (ts *Tombstones) Split(whole codec.Range, lower, upper *Tombstones) {
	splitByKey(ts.rows, whole, addrKey, lower.rows, upper.rows)
	lower.Batches, upper.Batches, ts.Batches = ts.Batches, ts.Batches, 0
}

// IsTombstoneOf reports whether a record of the archive, which has a key, belongs to a range.
func IsTombstoneOf(own codec.Range, key uint32) bool {
	return own.Has(uint64(frame.DevAddr(key).NwkAddr()))
}

// rowReader is a table, packed or not.
type rowReader interface {
	Rows() int
	At(table.Row) []byte
}

func checkRange(what string, t rowReader, own codec.Range, key func([]byte) uint64) error {
	for r := range table.Row(t.Rows()) {
		if row := t.At(r); !table.IsFree(row) && !own.Has(key(row)) {
			return fmt.Errorf("the %s in row %d, of %x, is not in part %d of %d", what, r, key(row), own.Part, own.Of)
		}
	}
	return nil
}

// CheckRange returns an error if some session belongs to another shard.
func (s *Store) CheckRange(own codec.Range) error { return checkRange("session", s.rows, own, addrKey) }

// CheckRange returns an error if some listing does.
func (s *Directory) CheckRange(own codec.Range) error {
	return checkRange("listing", s.rows, own, table.First8Bytes)
}

// CheckRange returns an error if some tombstone in memory does.
func (ts *Tombstones) CheckRange(own codec.Range) error {
	return checkRange("tombstone", ts.rows, own, addrKey)
}
