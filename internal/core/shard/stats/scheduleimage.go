package stats

import (
	"fmt"

	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// Beats returns the table that images hold from the third level on.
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

func (s *Schedule) mayOwe(r table.Row) bool {
	if int(r) >= s.sessions.Rows.Rows() {
		return false
	}
	m := record.Session(s.sessions.Rows.At(r))
	return m.Live() && !m.Is(record.Superseded) && s.sessions.IntervalMs(m) > 0
}

func (s *Schedule) check() error {
	for r := range table.Row(s.beats.Rows()) {
		if s.of(r).isSet() && !s.mayOwe(r) {
			return fmt.Errorf("row %d owes readings, and has no current session with an interval", r)
		}
	}
	return nil
}
