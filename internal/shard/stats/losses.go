package stats

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// FirstDelivered returns a counter from which on a session's open ones are lost, or false if it has had no reading.
func (as *Accounts) FirstDelivered(r table.Row) (fcnt uint32, found bool) {
	m := record.Session(as.sessions.Rows.At(r))
	if m.Is(record.HeardEarlier) {
		return as.Ledgers.of(r).first(), true
	}
	return m.LowestDelivered()
}

// Join is for a session that takes over another's counters, which join does. The gaps among those have been counted.
func (as *Accounts) Join(r, other table.Row, join func()) {
	first, found := as.FirstDelivered(r)
	if others, ok := as.FirstDelivered(other); ok && (!found || others < first) {
		first, found = others, true
	}
	if theirs := slices.Clone(as.Ledgers.of(other)); theirs.horizon() > 0 && as.Ledgers.of(r).met() == 0 {
		copy(as.Ledgers.edit(r)[horizonAt:], theirs[horizonAt:])
	}
	join()
	as.Overview.forget(r)
	if lowest, inWindow := record.Session(as.sessions.Rows.At(r)).LowestDelivered(); found && (!inWindow || first < lowest) {
		as.noteHeardEarlier(r, first)
	}
}

// BeforeTake must come before an open counter is taken. It counts the gap that this shows, or the loss that it takes back.
func (as *Accounts) BeforeTake(r table.Row, fcnt uint32, first record.Report) (ended record.Pause) {
	m := record.Session(as.sessions.Rows.At(r))
	if fcnt != m.Next() {
		as.Overview.mayWorsen(r)
	}
	if fcnt < m.Next() && fcnt < as.Horizon(r) {
		beforeBelowHorizon(&as.Schedule, r, m, first)
	}
	if as.Ledgers.isLongBefore(r, m, fcnt) {
		return nil
	}
	lo, hi := m.Window()
	if lo|hi == 0 && !isBelowWindow(m, fcnt) {
		as.Ledgers.meet(r, first)
	}
	if as.Schedule.arrears.Used() > 0 {
		as.Schedule.Arrears().beforeTake(r, m, fcnt, first)
	}
	if m.Is(record.Superseded) {
		as.Schedule.beforeReplaced(r, m, fcnt, first)
		as.Bequests.Outdate(r)
	}
	intervalMs, b := as.sessions.IntervalMs(m), as.Schedule.of(r)
	onBeat, exact := intervalMs > 0 && !m.Is(record.Superseded), b.isSet() && b.is(beatExact)
	if hearings := as.Schedule.Hearings(); onBeat && (!exact || as.Schedule.unpassed[r]) {
		onBeat = !hearings.isOffBeat(r, first)
		hearings.notePending(r, m, fcnt, first)
	}
	if onBeat {
		ended = as.Schedule.endPause(r, m, fcnt, first, intervalMs)
	} else if fcnt != m.Next() {
		if fcnt < m.Next() { // it may have been expected when its first reading came
			lowest, _ := as.FirstDelivered(r)
			as.Schedule.takeEarlyBack(r, m, max(lowest, fcnt)-fcnt, first, intervalMs)
		}
		as.countGap(r, m, fcnt, as.originOf(m, first))
	}
	if !exact {
		as.Schedule.Hearings().afterInexact(r, m, first)
	}
	if lo|hi == 0 && m.Is(record.CounterUnknown) && !m.Is(record.HeardEarlier) {
		as.Ledgers.SetHorizon(r, max(as.Ledgers.of(r).horizon(), fcnt-min(fcnt, uint32(as.Ledgers.of(r).early())))) // which its put could not give
	}
	as.BeforeSlide(r, fcnt+1)
	return ended
}

func (as *Accounts) countGap(r table.Row, m record.Session, fcnt uint32, o origin) {
	lowest, inWindow := m.LowestDelivered()
	switch earlier := m.Is(record.HeardEarlier); {
	case fcnt == m.Next():
	case !inWindow && !earlier:
		if fcnt < m.Next() && m.Next()-fcnt > record.WindowBits {
			as.noteHeardEarlier(r, fcnt)
		}
		if fcnt < m.Next() { // a put has passed it
			as.lose(r, fcnt+1, m.Next(), o)
		}
	case fcnt > m.Next():
		as.lose(r, m.Next(), fcnt, o)
	case !earlier && fcnt < lowest:
		as.lose(r, fcnt+1, lowest, o)
		if m.Next()-fcnt > record.WindowBits {
			as.noteHeardEarlier(r, fcnt)
		}
	case earlier && fcnt < as.Ledgers.of(r).first():
		as.lose(r, fcnt+1, as.Ledgers.of(r).first(), o)
		as.Ledgers.edit(r).setFirst(fcnt)
	case fcnt >= as.Horizon(r):
		as.takeLossBack(m, fcnt, o)
	}
}

// CountPassed must come before a session's next counter is raised with no reading, as by a put.
func (as *Accounts) CountPassed(r table.Row, next uint32, nowMs int64) {
	m := record.Session(as.sessions.Rows.At(r))
	if _, inWindow := m.LowestDelivered(); inWindow || m.Is(record.HeardEarlier) {
		o := origin{deviceType: as.typeOf(m)}
		if days := as.types.days; len(days) > 0 {
			o.day = days[len(days)-1]
		}
		if as.Schedule.of(r).isSet() && next > m.Next() && nowMs > 0 {
			o = as.Schedule.passedOrigin(r, m, next-m.Next(), nowMs)
		}
		as.lose(r, m.Next(), next, o)
		if next > m.Next() {
			as.Schedule.Arrears().pass(r, next-m.Next())
		}
	}
}

// BeforeSlide must come before a session's next counter is raised for any reason.
func (as *Accounts) BeforeSlide(r table.Row, next uint32) {
	m := record.Session(as.sessions.Rows.At(r))
	if Rescued(as).moveToLedger(r, m, Rescued(as).leaving(m, next)); !m.Is(record.HeardEarlier) && next > m.Next() {
		if lowest, found := m.LowestDelivered(); found && next-lowest > record.WindowBits {
			as.noteHeardEarlier(r, lowest)
		}
	}
}

func (as *Accounts) noteHeardEarlier(r table.Row, lowest uint32) {
	m := record.Session(as.sessions.Rows.EditVolatile(r))
	m.Set(record.HeardEarlier, true)
	as.Schedule.arrears.drop(r, beforeJoin)
	if lowest > 0 && !as.sessions.IsOpen(r, lowest-1) {
		lowest = 0
	}
	if lowest != as.Ledgers.of(r).first() {
		as.Ledgers.edit(r).setFirst(lowest)
	}
}

func (as *Accounts) lose(r table.Row, from, to uint32, o origin) {
	m := record.Session(as.sessions.Rows.At(r))
	if from < m.Next() { // no horizon lies above that
		from = max(from, as.Horizon(r))
	}
	if to <= from {
		return
	}
	as.Setbacks.Lost(as.lost.counted, m.ID(), from, to)
	as.lost.counted += uint64(to - from)
	as.enter(o, lostAt, uint64(to-from))
	as.losses.add(m.ID(), from, to-1, o)
}

func (as *Accounts) takeLossBack(m record.Session, fcnt uint32, o origin) {
	if as.lost.back == as.lost.counted { // the gap is from before the accounts began
		return
	}
	scheduled := o.ownDay
	if n, own := as.losses.about(m.ID(), fcnt), o; n != nil {
		if o = n.origin(); own.ownDay {
			o.day = own.day
		}
	}
	as.lost.back++
	as.Setbacks.Found(m.ID(), fcnt, fcnt+1)
	find := (*dailyTotals).find
	if scheduled { // a gap above a late reading is counted on that one's day
		find = (*dailyTotals).nearest
	}
	find(&as.types, lostAt, uint64(o.deviceType), o.day).sub(lostAt, 1)
	find(&as.stations, lostAt, o.station, o.day).sub(lostAt, 1)
}

// enter adds to a figure of an origin's accounts, and shares it out over days if the origin has times.
func (as *Accounts) enter(o origin, f figure, n uint64) {
	o.shareOut(n, func(d day, part uint64) {
		o.day = d
		for _, a := range as.open(o) {
			a.add(f, part)
		}
	})
}

func (o origin) shareOut(n uint64, add func(d day, part uint64)) {
	for dueMs := o.firstMs; n > 0; {
		part := n
		if o.stepMs > 0 {
			o.day, part = dayOf(dueMs), min(n, uint64((api.DayMs-1-max(dueMs, 0)%api.DayMs)/o.stepMs+1))
			dueMs += int64(part) * o.stepMs
		}
		add(o.day, part)
		n -= part
	}
}

// Setbacks hears of each loss, and of those that are taken back.
type Setbacks interface {
	// Lost notes a session's counters from first up to end. The shard had counted so many losses before them.
	Lost(before, session uint64, first, end uint32)
	// Found takes back a session's lost counters from first up to end.
	Found(session uint64, first, end uint32)
}
