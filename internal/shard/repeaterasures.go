package shard

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
)

// RepeatErasures takes the steps of registry.EraseMeters for erasures that a backup lacks, oldest first. Each keeps its
// time of day, so its cutoffs cover the reports that stations send again, and none that was heard after it.
// It keeps its epoch too, which shards that are restored one by one could not otherwise agree on.
// There is no limit on their number, which a restore could do nothing about.
func (s Restoring) RepeatErasures(records []*backuppb.ErasureRecord) error {
	if len(records) == 0 {
		return nil
	}
	rows := map[uint64][]*commandpb.SessionRef{}
	for _, record := range records {
		for _, eui := range record.DevEuis {
			rows[eui] = nil
		}
	}
	isErased := func(eui uint64) bool { _, is := rows[eui]; return is && eui != 0 } // as in a row that is free
	for ref := range refsWhere(&s.parts, func(eui uint64, _ bool) bool { return isErased(eui) }) {
		rows[ref.DevEui] = append(rows[ref.DevEui], ref)
	}
	backedUp := s.erased
	for _, record := range records {
		ids := &commandpb.ReadIDs{DevEuis: record.DevEuis, Bearers: record.DevEuis}
		erase := lacking(record, backedUp)
		erase.SparesLater = record.SparesLater
		var sessions commandpb.SessionRefs
		for _, eui := range erase.DevEuis {
			sessions.Refs = append(sessions.Refs, rows[eui]...)
		}
		l := &s.lifecycle
		s.clock, l.nowMs, l.sentMs = s.clock+time.Nanosecond, record.UnixMs, record.UnixMs // a cutoff yields only to a later one
		addresses := erase.Sessions
		if !s.sealed() {
			search := s.cold.Search(s.Range(), cold.Sought{SessionsOf: erase.DevEuis, ErasuresOf: erase.DevEuis, IDs: ids})
			if err := search.Run(); err != nil {
				return err
			}
			search.RecallInto(s.cold, s.clock)
			erase.Sessions = nil
			withhold(l, erase, true)
			s.directory.List(erase.DevEuis, true)
			l.end(&sessions)
			chill{l}.destroyKeys(&commandpb.Meters{DevEuis: erase.DevEuis})
			eraseIDs(&s.parts, ids)
		}
		erase.Sessions = append(sessions.Refs, addresses...)
		withhold(l, erase, true)
	}
	s.accounts.Overview.Settle()
	return nil
}

// lacking leaves out what a backup has after all, as when the record was stored late. Those meters may have returned since.
func lacking(r *backuppb.ErasureRecord, backedUp *erased.List) *commandpb.Erase {
	has := backedUp.Epochs().Enders(record.Epoch(r.Epoch))
	return &commandpb.Erase{
		DevEuis: slices.DeleteFunc(slices.Clone(r.DevEuis), has), AtUnixMs: r.UnixMs, Epoch: r.Epoch, Keys: r.Keys,
		Sessions: slices.DeleteFunc(slices.Clone(r.Addresses), func(ref *commandpb.SessionRef) bool { return has(ref.DevEui) }),
	}
}
