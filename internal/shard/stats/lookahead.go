package stats

import (
	"math"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Lookahead finds the places that the accounts will visit for a batch of operations. Most are found through another,
// so they are read in three rounds, of which the first has what Reading and Copy add. It decides nothing.
type Lookahead struct {
	readings []comingReading
	copies   []comingCopy
	ledgers  []table.Row
	stations []uint64 // the keys of their accounts
}

type comingReading struct {
	row                table.Row
	fcnt               uint32
	rebuilt, confirmed bool
}

type comingCopy struct {
	key   ringKey
	clean bool
}

// Reading adds one that will be delivered. Its session's row must exist, and be added too.
func (l *Lookahead) Reading(as *Accounts, p *table.Prefetch, r table.Row, fcnt uint32, first record.Report, rebuilt, confirmed bool) {
	l.readings = append(l.readings, comingReading{r, fcnt, rebuilt, confirmed})
	l.stations = append(l.stations, keyOfAccount(first.Station(), dayOf(first.UnixMs())))
	if p.AddRow(as.Schedule.beats, r); rebuilt {
		as.Overview.prefetch(p, r)
	}
}

// Copy adds a further copy of a reading.
func (l *Lookahead) Copy(as *Accounts, p *table.Prefetch, session uint64, fcnt uint32, clean bool) {
	key := keyOf(session, fcnt)
	l.copies = append(l.copies, comingCopy{key, clean})
	if as.Retries.watches.prefetchHead(p, key); clean {
		as.rescues.prefetchHead(p, key)
		as.cleanly.prefetch(p, session)
	}
}

// First adds the rest of the first round.
func (l *Lookahead) First(as *Accounts, p *table.Prefetch) {
	notes := as.rescues.added - as.counted
	for _, reading := range l.readings {
		if reading.rebuilt {
			notes++
		}
	}
	if notes > mostNotes { // so they will push out the oldest
		l.stations = as.appendKeysToCount(l.stations, notes-mostNotes, math.MaxInt64)
	}
	for _, key := range l.stations {
		p.AddKey(as.stations.Table, key)
	}
}

// Second adds the second round.
func (l *Lookahead) Second(as *Accounts, p *table.Prefetch) {
	for _, key := range l.stations {
		p.AddRowsOf(as.stations.Table, key)
	}
	var watches, rescues uint64
	for _, reading := range l.readings {
		m := record.Session(as.sessions.Rows.At(reading.row))
		key := keyOf(m.ID(), reading.fcnt)
		if as.cleanly.prefetch(p, m.ID()); reading.confirmed {
			as.Retries.watches.prefetchPush(p, key, watches)
			watches++
		}
		if reading.fcnt > m.Next() {
			as.losses.prefetchPush(p, keyOf(m.ID(), 0), 0)
			as.Overview.prefetch(p, reading.row)
		}
		if reading.rebuilt {
			as.rescues.prefetchPush(p, key, rescues)
			rescues++
		}
		if reading.fcnt != m.Next() || Rescued(as).leaving(m, reading.fcnt+1) != 0 || reading.rebuilt && (!as.rescuesInRows || as.Overview.mustRead(reading.row)) {
			as.Ledgers.PrefetchPage(p, reading.row)
			l.ledgers = append(l.ledgers, reading.row)
		}
	}
	for _, c := range l.copies {
		if as.Retries.watches.prefetchRow(p, c.key); c.clean {
			as.rescues.prefetchRow(p, c.key)
		}
	}
}

// NeedsSession reports whether a clean copy will likely have its session looked up, for want of a note. It is for the second round.
func NeedsSession(as *Accounts, session uint64, fcnt uint32, clean record.Report) bool {
	if !as.MayLackNote(session, fcnt, clean) {
		return false
	}
	_, _, noted := as.rescues.newest(keyOf(session, fcnt))
	return !noted
}

// Third adds the last round, and ends the batch.
func (l *Lookahead) Third(as *Accounts, p *table.Prefetch) {
	for _, r := range l.ledgers {
		as.Ledgers.Prefetch(p, r)
	}
	for _, c := range l.copies {
		if !c.clean {
			continue
		}
		if at, _, found := as.rescues.newest(c.key); found {
			p.AddRow(as.sessions.Rows, note(as.rescues.At(at)).session()) // whose rescue will be taken back
		}
	}
	l.readings, l.copies, l.ledgers, l.stations = l.readings[:0], l.copies[:0], l.ledgers[:0], l.stations[:0]
}
