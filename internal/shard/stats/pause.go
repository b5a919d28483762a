package stats

import (
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// endPause is beforeScheduled, and returns the silence whose readings that has counted as unheard, if any. The reading must
// carry it, since the beat moves on, and the meter may get another interval, or may have been out of service for a part of the time.
func (s *Schedule) endPause(r table.Row, m record.Session, fcnt uint32, first record.Report, intervalMs int64) record.Pause {
	was, unheard := [beatBytes]byte{}, s.unheard
	copy(was[:], s.of(r))
	s.beforeScheduled(r, m, fcnt, first, intervalMs)
	if s.unheard <= unheard {
		return nil
	}
	return record.NewPause(beat(was[:]).unixMs(first.UnixMs()), intervalMs)
}
