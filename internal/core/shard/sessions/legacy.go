package sessions

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// This file is frozen: it has the rules of earlier levels, by which their logs must be applied for ever.

const firstSessionBytes = record.KindAt

// LegacyStart is Start at the first level, which had no kinds, left a superseded session so, and let keys conflict.
func (s *Store) LegacyStart(r table.Row, meter *api.Meter, keepHeader bool) {
	s.revive(r, meter, keepHeader)
	s.noteConflicts(r)
}

// LegacyEnd is EndSession at the first level, which kept the row for good.
func (s *Store) LegacyEnd(r table.Row) { s.end(r) }

// LegacyFindConflicts marks those in a table of the first level, and visits each
// live session with the ended ones that share its keys.
func (s *Store) LegacyFindConflicts(visit func(r table.Row, ended []table.Row)) {
	for r := range table.Row(s.Rows()) {
		if !s.At(r).Is(record.Ended) {
			visit(r, s.noteConflicts(r))
		}
	}
}

// LegacyRaise takes the sessions from the first level to the second.
func (s *Store) LegacyRaise() { s.rows.StoreAs(shapeOf(record.SessionBytes)) }

// LegacyUpgrade takes them from the second level to the third.
func (s *Store) LegacyUpgrade() { s.anyProfile = true }

// LegacyRaise takes the directory from the first level to the second.
func (s *Directory) LegacyRaise() { s.firstLevel = false }
