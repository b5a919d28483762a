package stats

import (
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// CountWitnessed must come before a restore closes an open counter that has had a reading since the backup.
// It counts the reading, and the gap that this shows, or the loss that it takes back.
func (as *Accounts) CountWitnessed(r table.Row, fcnt uint32) {
	m := record.Session(as.sessions.Rows.At(r))
	as.Overview.forget(r)
	o := origin{deviceType: as.typeOf(m)}
	if days := as.types.days; len(days) > 0 {
		o.day = days[len(days)-1]
	}
	as.Schedule.belated.add(o, deliveredAt, 1)
	if as.Ledgers.isLongBefore(r, m, fcnt) {
		return
	}
	if _, inWindow := m.LowestDelivered(); fcnt >= m.Next() || !inWindow {
		as.CountPassed(r, fcnt, 0)
		return
	}
	as.countGap(r, m, fcnt, o)
}
