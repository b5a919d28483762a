package sessions

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// This file is frozen: it has the rules of earlier levels, by which their logs must be applied for ever.

// Legacy has those of a Store.
type Legacy struct{ *Store }

// Legacy returns them.
func (s *Store) Legacy() Legacy { return Legacy{s} }

const firstSessionBytes = record.KindAt

// Start is Store.Start at the first level, which had no kinds, left a superseded session so, and let keys conflict.
func (s Legacy) Start(r table.Row, meter *api.Meter, keepHeader bool) {
	if s.revive(r, meter); !keepHeader {
		setHeader(s.edit(r), meter)
	}
	s.noteConflicts(r)
}

// End is EndSession at the first level, which kept the row for good.
func (s Legacy) End(r table.Row) { s.end(r) }

// FindConflicts marks those in a table of the first level, and visits each
// live session with the ended ones that share its keys.
func (s Legacy) FindConflicts(visit func(r table.Row, ended []table.Row)) {
	for r := range table.Row(s.Rows()) {
		if !s.At(r).Is(record.Ended) {
			visit(r, s.noteConflicts(r))
		}
	}
}

// Raise takes the sessions from the first level to the second.
func (s Legacy) Raise() { s.rows.StoreAs(shapeOf(record.SessionBytes)) }

// Upgrade takes them from the second level to the third.
func (s Legacy) Upgrade() { s.anyProfile = true }

// LegacyRaise takes the directory from the first level to the second.
func (s *Directory) LegacyRaise() { s.firstLevel = false }

// Up to the third level a replaced session ended after a day, whether or not it was in use. A suspension
// did not note the other key, and any successor ended it.
const legacyGrace = 24 * time.Hour

// LegacyMostStruck is how many struck listings the third level left to a meter that was added again.
const LegacyMostStruck = 4

// Supersede is Store.Supersede up to the third level. It reports whether it ends a suspension.
func (s Legacy) Supersede(r table.Row, clock time.Duration) (resumed bool) {
	if resumed = IsCurrent(s.At(r)) && s.At(r).Suspended(); resumed {
		s.Doubts().settle(r)
	}
	s.Store.Supersede(r, clock+legacyGrace-Grace)
	return resumed
}

// Suspend is Doubts.Suspend at the third level.
func (s Legacy) Suspend(r table.Row) {
	if IsCurrent(s.At(r)) {
		s.edit(r).SetSuspended(true)
	}
}

// Prolong takes the sessions from the third level to the fourth.
func (s Legacy) Prolong() {
	for i := range s.expiries {
		s.expiries[i].at += Grace - legacyGrace
	}
}

// LegacyKeepStruck takes the directory from the third level to the fourth.
func (s *Directory) LegacyKeepStruck() { s.keepsStruck = true }

func legacyStruck(struck []listing) []listing { return struck[max(0, len(struck)-LegacyMostStruck):] }
