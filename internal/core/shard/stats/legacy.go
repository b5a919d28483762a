package stats

import (
	"time"

	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// This file is frozen: it has the rules of earlier levels, by which their logs must be applied for ever.

// earlyLeastDays stands for leastDays before the third level.
const earlyLeastDays = 2

// LegacyOpen enters what the first level delivered, as of no day, type or station.
func (as *Accounts) LegacyOpen(t *Totals) {
	if t.Readings() == 0 {
		return
	}
	for _, a := range as.open(origin{}) {
		a.add(deliveredAt, t.Readings())
		a.add(airtimeAt, t.airtime)
		a.add(airtimeWithoutAt, t.airtimePlain)
	}
}

// LegacyUpgrade takes the accounts from the second level to the third.
func (as *Accounts) LegacyUpgrade() { as.types.leastDays, as.stations.leastDays = leastDays, leastDays }

// Below the fourth level there were no ledgers. A ring of notes had the counters below
// a session's lowest delivered one, and a split gave each child half of the losses that had no note.
type legacy struct{ *Accounts }

func (as legacy) noteFirst(m record.Session, lowest uint32) {
	if lowest > 0 {
		as.unheard.push(m.ID(), 0, lowest-1, origin{})
	}
}

func (as legacy) countLate(r table.Row, m record.Session, fcnt uint32, o origin) {
	if n := as.unheard.about(m.ID(), fcnt); n != nil {
		as.lose(r, fcnt+1, n.last()+1, o)
		n.setLast(max(fcnt, 1) - 1)
	} else {
		as.takeLossBack(m, fcnt, o)
	}
}

func (as legacy) halveLosses(left uint64, halves [2]*Accounts) {
	as.types.halve(lostAt, &halves[0].types, &halves[1].types)
	as.stations.halve(lostAt, &halves[0].stations, &halves[1].stations)
	halves[0].lost.counted += left / 2
	halves[1].lost.counted += left - left/2
}

// halve moves all of a figure. Of its sum, the lower table gets half, rounded down.
func (b *dailyTotals) halve(f figure, lower, upper *dailyTotals) {
	var odd uint64
	for r := range table.Row(b.Rows()) {
		if n := account(b.At(r)).get(f); n > 0 {
			half := (n + odd) / 2
			odd = (n + odd) % 2
			give(b.Edit(r), f, half, lower)
			give(b.Edit(r), f, n-half, upper)
		}
	}
}

// LegacyAddLedgers takes the accounts from the third level to the fourth. The ledgers begin with what the notes have.
// present follows a session that has changed its row.
func (as *Accounts) LegacyAddLedgers(present func(table.Row) table.Row) {
	as.fourthLevel = true
	rows := as.sessions.Rows
	for r := table.Row(0); int(r) < rows.Rows() && as.unheard.Rows() > 0; r++ {
		if m := record.Session(rows.At(r)); m.Is(record.HeardEarlier) && !m.Is(record.Moved) {
			if n := as.unheard.about(m.ID(), 0); n != nil {
				as.Ledgers.edit(r).setFirst(n.last() + 1)
			}
		}
	}
	for at := range table.Row(as.rescues.Rows()) {
		n := note(as.rescues.At(at))
		if r := present(n.session()); n[noteStateAt] != noteTakenBack && int(r) < rows.Rows() && record.Session(rows.At(r)).ID() == table.First8Bytes(n) {
			as.Ledgers.edit(r).markRescued(n.first())
		}
	}
	as.types.between(0, 0, func(a account) {
		latest := max(as.rebuiltMs[0], uint64(time.Unix(int64(a.lastReading())+1, 0).UnixMilli()))
		as.rebuiltMs = [...]uint64{latest, latest, latest}
	})
}

// The fourth level closed the counters below a timed horizon if one of them was heard after the session's first reading.

// LegacySetTimedHorizon is SetHorizon for such a session.
func (ls Ledgers) LegacySetTimedHorizon(r table.Row, fcnt uint32) {
	le.PutUint32(ls.edit(r)[horizonAt:], fcnt)
}

// legacyMeet takes a reading in a session's window.
func (ls Ledgers) legacyMeet(r table.Row, first record.Report) {
	if l := ls.of(r); l.horizon() > 0 && l.met() == 0 {
		le.PutUint32(ls.edit(r)[metAt:], uint32(first.UnixMs()/1000))
	}
}

// LegacyPassedBefore returns a session's horizon if its meter is known to have been far past that when a report was heard, and otherwise 0.
func (ls Ledgers) LegacyPassedBefore(r table.Row, heard record.Report) uint32 {
	if l := ls.of(r); l.met() > 0 && l.met() != untimed && heard.UnixMs()/1000 >= int64(l.met()) {
		return l.horizon()
	}
	return 0
}
