package shard

import (
	"time"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/cold"
)

// RepeatErasures takes the steps of registry.EraseMeters for erasures that a backup lacks, oldest first. Each keeps its
// time of day, so its marks cover the reports that stations send again, and none that was heard after it.
// It keeps its epoch too, which shards that are restored one by one could not otherwise agree on.
// There is no limit on their number, which a restore could do nothing about.
func (s Restoring) RepeatErasures(records []*control.ErasureRecord) error {
	if len(records) == 0 {
		return nil
	}
	s.raiseTo(levels.Level(levels.ScheduledBackups)) // which the topology had
	rows := map[uint64][]*control.SessionRef{}
	for _, record := range records {
		for _, eui := range record.DevEuis {
			rows[eui] = nil
		}
	}
	isErased := func(eui uint64) bool { _, is := rows[eui]; return is && eui != 0 } // as in a row that is free
	for ref := range refsWhere(&s.parts, func(eui uint64, _ bool) bool { return isErased(eui) }) {
		rows[ref.DevEui] = append(rows[ref.DevEui], ref)
	}
	for _, record := range records {
		var sessions control.SessionRefs
		for _, eui := range record.DevEuis {
			sessions.Refs = append(sessions.Refs, rows[eui]...)
		}
		l := &s.lifecycle
		s.clock, l.nowMs = s.clock+time.Nanosecond, record.UnixMs // a mark yields only to a later one
		if !s.sealed() {
			ids := &control.ReadIDs{DevEuis: record.DevEuis, Bearers: record.DevEuis}
			search := s.cold.Search(s.Range(), cold.Sought{SessionsOf: record.DevEuis, IDs: ids})
			if err := search.Run(); err != nil {
				return err
			}
			search.RecallInto(s.cold, s.clock)
			withhold(l, &control.Erase{DevEuis: record.DevEuis, Epoch: record.Epoch})
			s.directory.List(record.DevEuis, true)
			l.end(&sessions)
			chill{l}.destroyKeys(&control.Meters{DevEuis: record.DevEuis})
			eraseIDs(&s.parts, ids)
		}
		withhold(l, &control.Erase{DevEuis: record.DevEuis, Epoch: record.Epoch, Sessions: append(sessions.Refs, record.Addresses...)})
	}
	s.accounts.Overview.Settle()
	return nil
}
