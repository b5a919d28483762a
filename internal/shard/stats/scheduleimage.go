package stats

import (
	"fmt"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Beats returns the table that images hold.
func (s *Schedule) Beats() *table.Table { return s.beats }

// AppendHead appends the count of unheard readings (8), and a counted list of the beats' stations (8 each).
func (s *Schedule) AppendHead(head []byte) []byte {
	return codec.AppendWords(codec.AppendWords(head, s.unheard, uint64(len(s.stations))), s.stations...)
}

// ReadHead reads what AppendHead wrote.
func (s *Schedule) ReadHead(c *codec.Cursor) {
	s.unheard = c.U64()
	c.Counted(func() { s.numberOf(c.U64()) })
}

func (s *Schedule) hasInterval(r table.Row, replaced bool) bool {
	if int(r) >= s.sessions.Rows.Rows() {
		return false
	}
	m := record.Session(s.sessions.Rows.At(r))
	return replaced && m.Is(record.Ended) || m.Live() && m.Is(record.Superseded) == replaced && s.sessions.IntervalMs(m) > 0
}

func (s *Schedule) check() error {
	for r := range table.Row(s.beats.Rows()) {
		if b := s.of(r); (b.isSet() || b.isRetired()) && !s.hasInterval(r, b.isRetired()) {
			return fmt.Errorf("row %d has a beat that does not fit its session", r)
		}
	}
	for at := range table.Row(s.arrears.Rows()) {
		if a := s.arrears.At(at); !table.IsFree(a) && (int(le.Uint32(a)) >= s.sessions.Rows.Rows() || table.IsFree(s.sessions.Rows.At(table.Row(le.Uint32(a))))) {
			return fmt.Errorf("row %d has arrears, and no session", le.Uint32(a))
		}
	}
	return s.arrears.Check()
}
