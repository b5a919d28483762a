package stats

import (
	"maps"
	"math/bits"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A sealed shard keeps the accounts of its readings, and a cluster's are the sum over all shards, sealed or live.
// But a rescue, a loss or an unheard reading may yet be taken back, and only the child with its
// session hears of that. So those move to the children, account by account. No sum changes, and no figure falls below 0.

// Split gives two new Accounts their parts. It must come before the sessions are moved. present follows a session that has changed its row.
func (as *Accounts) Split(sessions table.Division, present func(table.Row) table.Row, lower, upper *Accounts) {
	halves := [2]*Accounts{lower, upper}
	for _, half := range halves {
		half.types.copyEmpty(&as.types)
		half.stations.copyEmpty(&as.stations)
		half.rescues.copyAll(&as.rescues)
		half.losses.copyAll(&as.losses) // a child asks only about its own sessions
		half.unheard.copyAll(&as.unheard)
		half.counted, half.rebuiltMs = as.counted, as.rebuiltMs
		half.Schedule.Present = as.Schedule.Present
		half.Schedule.stations, half.Schedule.numbers = slices.Clone(as.Schedule.stations), maps.Clone(as.Schedule.numbers)
	}
	parent{as}.splitRescues(sessions, present, halves)
	parent{as}.splitLosses(sessions, halves)
	parent{as}.splitUnheard(sessions, halves)
	lower.typeNames, upper.typeNames = slices.Clone(as.typeNames), slices.Clone(as.typeNames)
	sessions.Split(as.Schedule.beats, lower.Schedule.beats, upper.Schedule.beats)
	sessions.SplitOwned(as.Schedule.arrears.Table, 0, lower.Schedule.arrears.Table, upper.Schedule.arrears.Table)
	sessions.SplitSparse(as.Ledgers.Sparse, lower.Ledgers.Sparse, upper.Ledgers.Sparse)
	table.SplitMap(as.Bequests.outdated, sessions, lower.Bequests.outdated, upper.Bequests.outdated)
	parent{as}.splitOlderRescues(parent{as}.olderInRows(sessions, present), halves)
	for _, ns := range []*notes{&as.rescues, &as.losses, &as.unheard} {
		ns.clear()
	}
	as.counted = 0
	as.Retries.seal()
	for _, each := range []*Accounts{as, lower, upper} {
		each.Loaded()
	}
}

// parent is the accounts of a shard that is being split.
type parent struct{ *Accounts }

// copyEmpty opens another table's accounts, with no figures, so that both have the same days.
func (b *dailyTotals) copyEmpty(of *dailyTotals) {
	b.merged = of.merged
	of.between(0, 0, func(a account) { b.Add(a[:deliveredAt]) })
}

func (ns *notes) copyAll(of *notes) {
	ns.added = of.added
	for r := range table.Row(of.Rows()) {
		copy(ns.Edit(ns.Grow()), of.At(r))
	}
}

// give moves some of a figure to the same account in a child's table.
func give(from account, f figure, n uint64, to *dailyTotals) {
	from.sub(f, n)
	to.open(from.owner(), from.day()).add(f, n)
}

// giveNear moves so much of a figure, from the accounts in which it would be taken back. There must be that much.
func (as parent) giveNear(o origin, f figure, n uint64, to *Accounts) {
	move := func(from, to *dailyTotals, owner uint64) {
		for left := n; left > 0; {
			a := from.nearest(f, owner, o.day)
			part := min(left, a.get(f))
			give(a, f, part, to)
			left -= part
		}
	}
	move(&as.types, &to.types, uint64(o.deviceType))
	move(&as.stations, &to.stations, o.station)
}

// nearest is find, but also looks at the owner's earlier days, on which the readings before a gap may have been due.
func (b *dailyTotals) nearest(f figure, owner uint64, d day) account {
	const daysBack = 8
	for back := range min(d, daysBack) {
		if r, ok := b.lookUp(owner, d-back); ok && account(b.At(r)).get(f) > 0 {
			return b.Edit(r)
		}
	}
	return b.find(f, owner, d)
}

// splitRescues leaves each note open in one child. That of a session whose row has gone stays open in the lower one, to be counted.
func (as parent) splitRescues(sessions table.Division, present func(table.Row) table.Row, halves [2]*Accounts) {
	for r := range table.Row(as.rescues.Rows()) {
		n := note(as.rescues.At(r))
		side, to, _ := sessions.Of(present(n.session()))
		heir := halves[side]
		note(heir.rescues.Edit(r)).setRescue(to, n.airtime(), n.clock())
		halves[1-side].rescues.Edit(r)[noteStateAt] = noteTakenBack
		if n[noteStateAt] != noteCounted || as.rescued.counted == as.rescued.back {
			continue
		}
		from, airtime := findRescue(as.Accounts, n.origin(), n.airtime())
		as.rescued.counted, heir.rescued.counted = as.rescued.counted-1, heir.rescued.counted+1
		as.retryAirtime, heir.retryAirtime = as.retryAirtime-airtime, heir.retryAirtime+airtime
		for i, totals := range []*dailyTotals{&heir.types, &heir.stations} {
			give(from[i], rescuedAt, 1, totals)
			give(from[i], airtimeWithoutAt, airtime, totals)
		}
	}
}

// claims counts what each child's sessions may take back. An ended session may have
// the same counters as a live one, so its claims come second.
type claims struct{ live, ended [2]uint64 }

func (c *claims) of(m record.Session) *[2]uint64 {
	if m.Is(record.Ended) {
		return &c.ended
	}
	return &c.live
}

// divide shares out a count so that each child has at least its claims, if that can be.
func (c *claims) divide(count uint64) [2]uint64 {
	var lower uint64
	left := count
	for _, claimed := range [][2]uint64{c.live, c.ended} {
		met := min(left, claimed[0]+claimed[1])
		lower, left = lower+scale(claimed[0], met, claimed[0]+claimed[1]), left-met
	}
	lower += left / 2
	return [2]uint64{lower, count - lower}
}

// scale returns n * part / whole, rounded down. part is at most whole.
func scale(n, part, whole uint64) uint64 {
	hi, lo := bits.Mul64(n, part)
	scaled, _ := bits.Div64(hi, lo, max(whole, 1))
	return scaled
}

// giveEvenly moves so much of a figure, from every account by its size. There must be that much.
func (as parent) giveEvenly(f figure, n uint64, heir *Accounts) {
	move := func(from, to *dailyTotals) {
		var whole, seen, given uint64
		from.between(0, 0, func(a account) { whole += a.get(f) })
		for r := range table.Row(from.Rows()) {
			seen += account(from.At(r)).get(f)
			if part := scale(seen, n, whole) - given; part > 0 {
				give(from.Edit(r), f, part, to)
				given += part
			}
		}
	}
	move(&as.types, &heir.types)
	move(&as.stations, &heir.stations)
}

// olderInRows counts the rescues that each side's rows have beyond the notes.
func (as parent) olderInRows(sessions table.Division, present func(table.Row) table.Row) (older [2]uint64) {
	for r, side := range sessions.All() {
		older[side] += uint64(bits.OnesCount8(Rescued(as.Accounts).latest(as.sessions.Rows.At(r))))
	}
	for at := range table.Row(as.rescues.Rows()) {
		n := note(as.rescues.At(at))
		if side, _, goes := sessions.Of(present(n.session())); goes && older[side] > 0 && n[noteStateAt] != noteTakenBack {
			if m := record.Session(as.sessions.Rows.At(present(n.session()))); m.ID() == n.id() && isIn(Rescued(as.Accounts).latest(m), m, n.first()) {
				older[side]--
			}
		}
	}
	return older
}

// splitOlderRescues gives a child as many rescues as its sessions' rows and ledgers have beyond its notes.
func (as parent) splitOlderRescues(inRows [2]uint64, halves [2]*Accounts) {
	for side, heir := range halves {
		older := inRows[side]
		for r := range table.Row(heir.Ledgers.Rows()) {
			older += uint64(heir.Ledgers.of(r).rescuedFrom(0))
		}
		for r := range table.Row(heir.rescues.Rows()) {
			if n := note(heir.rescues.At(r)); older > 0 && n[noteStateAt] != noteTakenBack && heir.Ledgers.of(n.session()).isRescued(n.first()) {
				older--
			}
		}
		standing := as.rescued.counted - as.rescued.back
		older = min(older, standing)
		airtime := scale(as.retryAirtime, older, standing)
		as.giveEvenly(rescuedAt, older, heir)
		as.giveEvenly(airtimeWithoutAt, airtime, heir)
		as.rescued.counted, heir.rescued.counted = as.rescued.counted-older, heir.rescued.counted+older
		as.retryAirtime, heir.retryAirtime = as.retryAirtime-airtime, heir.retryAirtime+airtime
	}
}

// splitLosses gives a child all the losses that its sessions may take back, from the accounts that notes name if there are any, and half of the rest.
func (as parent) splitLosses(sessions table.Division, halves [2]*Accounts) {
	left := as.lost.counted - as.lost.back
	var unnoted claims
	for r, side := range sessions.All() {
		if left == 0 {
			break
		}
		m, open := record.Session(as.sessions.Rows.At(r)), as.openLosses(r)
		for _, at := range as.losses.of(m.ID()) {
			n := note(as.losses.At(at))
			lost := min(as.stillLost(r, n), left, open)
			as.giveNear(n.origin(), lostAt, lost, halves[side])
			halves[side].lost.counted, left, open = halves[side].lost.counted+lost, left-lost, open-lost
		}
		unnoted.of(m)[side] += open
	}
	as.lost.counted = as.lost.back
	for side, lost := range unnoted.divide(left) {
		as.giveEvenly(lostAt, lost, halves[side])
		halves[side].lost.counted += lost
	}
}

// openLosses counts a session's lost counters that may yet be delivered.
func (as parent) openLosses(r table.Row) uint64 {
	if first, found := as.FirstDelivered(r); found {
		return as.sessions.OpenFrom(r, max(first, as.Horizon(r)))
	}
	return 0
}

// stillLost returns how many of a note's counters may yet be delivered. Of a long run it takes all to be.
func (as parent) stillLost(r table.Row, n note) (open uint64) {
	const mostLooks = 512
	count := uint64(n.last()-n.first()) + 1
	if count > mostLooks {
		return count
	}
	for i := range uint32(count) {
		if as.sessions.IsOpen(r, n.first()+i) {
			open++
		}
	}
	return open
}

// splitUnheard gives a child the unheard readings that its meters may still send.
func (as parent) splitUnheard(sessions table.Division, halves [2]*Accounts) {
	s := &as.Schedule
	if s.unheard == 0 {
		return
	}
	// After an outage that is every meter, so they are first added up by a word: side, station's number, type and day.
	owed, latelyMs := map[uint64]uint64{}, int64(slices.Max(append([]day{as.types.merged}, as.types.days...)))*api.DayMs
	for r, side := range sessions.All() {
		readings, station, lastMs := as.Ledgers.of(r).early(), uint16(0), latelyMs // an ended session may return, and send those
		if b := s.of(r); b.isSet() {
			readings, station, lastMs = readings+b.owed(), b.station(), b.unixMs(latelyMs)
		}
		if readings > 0 {
			m := record.Session(as.sessions.Rows.At(r))
			first := dayOf(lastMs - int64(readings)*as.sessions.IntervalMs(m))
			owed[uint64(side)<<48|uint64(station)<<32|uint64(as.typeOf(m))<<16|uint64(first)] += uint64(readings)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(owed)) {
		heir, n := halves[key>>48], min(owed[key], s.unheard)
		as.giveNear(origin{station: s.stationOf(uint16(key >> 32)), deviceType: uint16(key >> 16), day: day(key)}, unheardAt, n, heir)
		s.unheard, heir.Schedule.unheard = s.unheard-n, heir.Schedule.unheard+n
	}
}

// Split moves the traces into two that are empty.
func (ts *Traces) Split(sessions table.Division, lower, upper *Traces) {
	for i, t := range ts.tables {
		lower.addTable(ts.lengths[i])
		upper.addTable(ts.lengths[i])
		if i == 0 {
			sessions.Split(t.Table, lower.tables[i].Table, upper.tables[i].Table)
		} else {
			sessions.SplitOwned(t.Table, 1, lower.tables[i].Table, upper.tables[i].Table)
		}
	}
	for i, t := range lower.tables {
		for r := range table.Row(t.Rows()) {
			if i > 0 || t.At(r)[0] != 0 {
				lower.count++
			}
		}
	}
	upper.count, ts.count = ts.count-lower.count, 0 // its tables stay, since a table file's parts must all have the same
}
