package counters

import (
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// At level 6, a session's row counts about how many of its latest readings had to be rebuilt.
// Nothing reads that, but replicas of release 0.7 store it, so all must.

func (w window) recoveries() *byte { return &w.Session[record.RescuesAt] }

// TakeBackRecovery says that a reading which was rebuilt has come clean after all.
func (s *Sets) TakeBackRecovery(r table.Row) {
	if !s.endedRecoveries && *s.at(r).recoveries() > 0 {
		*s.edit(r).recoveries()--
	}
}

// EndRecoveries clears the counts, and leaves their bytes to package stats.
func EndRecoveries(s *Sets) {
	s.endedRecoveries = true
	for r := range table.Row(s.rows.Rows()) {
		if *s.at(r).recoveries() > 0 {
			*s.edit(r).recoveries() = 0
		}
	}
}
