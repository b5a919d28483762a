package stats

import (
	"math"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

const (
	// mostWatched are half a minute of a shard's confirmed readings in a fleet of 27M, and hours in a small one.
	mostWatched = 1 << 14
	// A meter that hears no answer sends again after 3 to 5 s. savedAfter leaves as long again for that report to come and be matched.
	// A shard that is too busy to watch for so long makes do with longestPause.
	longestPause = 5 * time.Second
	savedAfter   = 2 * longestPause

	// The figures of Retries' accounts.
	retriesHeardAt, retriesSavedAt, lateAnswersAt, airtimeSavedAt = deliveredAt, rescuedAt, lostAt, airtimeAt
)

// watch is a confirmed reading, with the latest of its transmissions.
//
//	 0 session id (8)   16 station (8)   28 frequency (4)       56 air time, µs (4)
//	 8 counter (4)      24 type (2)      32 clock (8)           60 saving (1), what channels show (1)
//	12 Unix ms (4)      26 day (2)       40 receptions (4 × 4)  62 former channel (2)
//
// The receptions are those of that transmission's first stations, followed by zeros.
type watch []byte

const (
	watchBytes, savingAt              = 64, 60
	receptionsAt, receptionsEnd       = 40, 56
	frequencyAt, channelsAt, formerAt = 28, 61, 62
	// A reading saves a retry if it was rebuilt promptly, and neither a clean copy nor a repeat is heard.
	savesNone, maySave, hasSaved = 1, 2, 3
)

func (w watch) origin() origin       { return note(w).origin() }
func (w watch) clock() time.Duration { return note(w).clock() }
func (w watch) airtime() uint64      { return uint64(le.Uint32(w[56:])) }

// Retries counts what confirmed meters send again, and what they are spared.
// Only the newest watches can change a figure, so a sealed shard keeps all its figures, and its children begin with none.
type Retries struct {
	accounts        *Accounts
	types, stations dailyTotals
	watches         ring
	settled         uint64 // no watch before this number has maySave
}

func newRetries(as *Accounts) Retries {
	own := newBelated()
	return Retries{accounts: as, types: own.types, stations: own.stations, watches: newRing(watchBytes, mostWatched, keyOfReading)}
}

func (rs *Retries) open(o origin) [2]account {
	return [2]account{rs.types.open(uint64(o.deviceType), o.day), rs.stations.open(o.station, o.day)}
}

// Watch is for a confirmed reading that has just been delivered.
func (rs *Retries) Watch(m record.Session, fcnt uint32, first record.Report, air Airtime, rebuiltInTime bool, clock time.Duration) {
	var fresh [watchBytes]byte
	o := rs.accounts.originOf(m, first)
	le.PutUint64(fresh[:], m.ID())
	le.PutUint32(fresh[8:], fcnt)
	le.PutUint64(fresh[16:], o.station)
	le.PutUint16(fresh[24:], o.deviceType)
	le.PutUint16(fresh[26:], uint16(o.day))
	le.PutUint64(fresh[32:], uint64(clock))
	le.PutUint32(fresh[56:], uint32(air.asPlain))
	watch(fresh[:]).begin(first)
	if fresh[savingAt] = savesNone; rebuiltInTime {
		fresh[savingAt] = maySave
	}
	if rs.watches.added-rs.settled == mostWatched { // the oldest is about to go
		if rs.unsettled().clock()+longestPause <= clock {
			rs.countSaving()
		}
		rs.settled++
	}
	rs.watches.push(fresh[:])
	rs.settle(clock)
}

// Heard is for a further copy of a reading that has been delivered.
func (rs *Retries) Heard(session uint64, fcnt uint32, r record.Report, clean bool) {
	w := watch(rs.watches.ofReading(session, fcnt))
	if w == nil {
		return
	}
	switch w.hear(r) {
	case newRetry:
		for _, a := range rs.open(w.origin()) {
			a.add(retriesHeardAt, 1)
		}
	case falseRetry:
		for _, a := range rs.open(w.origin()) {
			a.sub(retriesHeardAt, 1)
		}
	case noRetry:
		if !clean {
			return
		}
	}
	if w[savingAt] == hasSaved {
		for _, a := range rs.open(w.origin()) {
			a.sub(retriesSavedAt, 1)
			a.sub(airtimeSavedAt, w.airtime())
		}
	}
	w[savingAt] = savesNone
}

// Due reports whether Settle has work.
func (rs *Retries) Due(clock time.Duration) bool {
	if rs.settled == rs.watches.added {
		return false
	}
	w := rs.unsettled()
	return w[savingAt] != maySave || w.clock()+savedAfter <= clock
}

// Settle counts the retries that have stayed away for long enough.
func (rs *Retries) Settle(clock time.Duration) {
	keys := make([]uint64, 0, table.WarmBatch)
	for number := rs.settled; number < rs.watches.added && len(keys) < cap(keys); number++ {
		if w := watch(rs.watches.At(rs.watches.rowOf(number))); w[savingAt] == maySave {
			if w.clock()+savedAfter > clock {
				break
			}
			keys = append(keys, keyOfAccount(w.origin().station, w.origin().day))
		}
	}
	if len(keys) > 1 {
		rs.stations.Warm(keys)
	}
	rs.settle(clock)
}

func (rs *Retries) settle(clock time.Duration) {
	for ; rs.Due(clock); rs.settled++ {
		rs.countSaving()
	}
}

// unsettled returns the oldest such watch, of which there must be one.
func (rs *Retries) unsettled() watch { return rs.watches.At(rs.watches.rowOf(rs.settled)) }

// countSaving counts that watch's, if it has one.
func (rs *Retries) countSaving() {
	if rs.unsettled()[savingAt] != maySave {
		return
	}
	w := watch(rs.watches.Edit(rs.watches.rowOf(rs.settled)))
	w[savingAt] = hasSaved
	for _, a := range rs.open(w.origin()) {
		a.add(retriesSavedAt, 1)
		a.add(airtimeSavedAt, w.airtime())
	}
}

// CountLate enters a downlink that its gateway got too late. m is nil if its address has no session, or several.
func (rs *Retries) CountLate(m record.Session, station uint64, unixMs int64) {
	o := origin{station: station, day: dayOf(unixMs)}
	if m != nil {
		o.deviceType = rs.accounts.typeOf(m)
	}
	for _, a := range rs.open(o) {
		a.add(lateAnswersAt, 1)
	}
}

// seal claims no saving for the readings whose repeats would go to a child.
func (rs *Retries) seal() {
	rs.watches.clear()
	rs.settled = 0
}

func (a account) retriesTally() *api.Tally {
	return &api.Tally{RetriesHeard: a.get(retriesHeardAt), RetriesSaved: a.get(retriesSavedAt), LateAnswers: a.get(lateAnswersAt), AirtimeSavedUs: a.get(airtimeSavedAt)}
}

// AppendHead appends the counts of watches, and each table's merged day (8 each).
func (rs *Retries) AppendHead(head []byte) []byte {
	return codec.AppendWords(head, rs.watches.added, rs.settled, uint64(rs.types.merged), uint64(rs.stations.merged))
}

// ReadHead reads what AppendHead wrote.
func (rs *Retries) ReadHead(c *codec.Cursor) {
	c.Words(&rs.watches.added, &rs.settled)
	rs.types.merged, rs.stations.merged = day(min(c.U64(), math.MaxUint16)), day(min(c.U64(), math.MaxUint16))
}

func (rs *Retries) loaded() {
	rs.types.survey()
	rs.stations.survey()
	if rs.settled > rs.watches.added || rs.watches.added-rs.settled > mostWatched || !rs.watches.reindex() {
		rs.seal() // no release writes that, and figures are no reason to refuse a shard
	}
}
