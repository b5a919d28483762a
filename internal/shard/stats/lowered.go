package stats

import (
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// AfterLowering is for a session whose next counter a put has taken back from was, by giving
// another. The meter has yet to use the counters in between, so none is lost, and none is from before its time.
func AfterLowering(as *Accounts, r table.Row, was, given uint32) {
	m := record.Session(as.sessions.Rows.At(r))
	horizon := as.Horizon(r)
	if _, heard := as.FirstDelivered(r); heard && was > horizon {
		takeLossesBack(as, r, was-1, uint64(was-max(m.Next(), horizon)))
	}
	// Those below the next one that the old horizon hid were never counted, so no reading may take them back.
	if horizon > given && m.Is(record.HeardEarlier) {
		given = m.Next()
	}
	as.Ledgers.SetHorizon(r, min(horizon, given))
	as.Overview.forget(r)
}

// takeLossesBack is takeLossBack for so many counters, up to some last one.
func takeLossesBack(as *Accounts, r table.Row, last uint32, count uint64) {
	m := record.Session(as.sessions.Rows.At(r))
	o := origin{deviceType: as.typeOf(m), day: day(m.LastDay())}
	if n := as.losses.about(m.ID(), last); n != nil {
		o = n.origin()
	} else if b := as.Schedule.of(r); b.isSet() {
		o.station = as.Schedule.stationOf(b.station())
	}
	as.Setbacks.Found(m.ID(), last+1-uint32(count), last+1)
	count = min(count, as.lost.counted-as.lost.back)
	as.lost.back += count
	as.types.takeBack(lostAt, uint64(o.deviceType), o.day, count)
	as.stations.takeBack(lostAt, o.station, o.day, count)
}

// takeBack subtracts from the accounts, which must have that much in all. It prefers the
// owner's first from a day on that has the whole, so that the real losses of other days stay where they are.
func (b *dailyTotals) takeBack(f figure, owner uint64, d day, count uint64) {
	for _, later := range b.days {
		if r, ok := b.lookUp(owner, later); ok && later >= d && account(b.At(r)).get(f) >= count {
			account(b.Edit(r)).sub(f, count)
			return
		}
	}
	for count > 0 {
		a := b.nearest(f, owner, d)
		part := min(count, a.get(f))
		a.sub(f, part)
		count -= part
	}
}
