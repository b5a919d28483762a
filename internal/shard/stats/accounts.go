// Package stats has a shard's totals, its daily accounts, and what its meters last
// sent. It observes, and decides nothing: no delivery or verdict depends on it.
package stats

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

var le = binary.LittleEndian

// rescueAfter is how long a rebuilt reading waits for a clean copy.
const rescueAfter = timing.Hold

// Sessions is what the accounts must know of a shard's.
type Sessions struct {
	Rows   *table.Table
	TypeOf func(record.Session) string
	// IntervalMs is 0 for a session with none. LeastIntervalMs is at most that of any that has one.
	IntervalMs      func(record.Session) int64
	LeastIntervalMs func() int64
	IsOpen          func(r table.Row, fcnt uint32) bool
	// OpenFrom counts the open counters from one up to the session's next.
	OpenFrom func(r table.Row, fcnt uint32) uint64
}

// Accounts count a shard's readings.
//
// A rebuilt reading is rescued once rescueAfter has passed with no clean copy. A counter is lost
// while it is unused, and lies between its session's lowest delivered one and its next.
// Both are taken back if a clean copy, or the reading, comes after all.
//
// The sum of each table is the shard's total, for each figure.
type Accounts struct {
	sessions        Sessions
	types, stations dailyTotals
	typeNames       typeNames // by owner, less one
	typeOfKind      []namedType

	rescuesInRows bool // see RescuedCounters

	rescues notes
	counted uint64 // rescues before this number have waited long enough
	cleanly cleanDeliveries
	// rebuiltMs has the latest time at which a rebuilt reading was heard: so far, and as of the last two turns of half
	// the ring. So no reading whose note has left the ring was heard after the last of the three.
	rebuiltMs [3]uint64
	losses    notes

	// unheard is only stored. It may have rows from before the ledgers.
	unheard notes

	Schedule Schedule
	Ledgers  Ledgers
	Bequests Bequests
	Overview Overview
	Retries  Retries
	// Setbacks must be set.
	Setbacks Setbacks

	rescued, lost takenBack
	retryAirtime  uint64 // µs
}

// takenBack is a count, with how much of it turned out to be wrong.
type takenBack struct{ counted, back uint64 }

type namedType struct {
	name   string
	number uint16
}

// NewAccounts returns empty ones.
func NewAccounts(sessions Sessions) *Accounts {
	as := &Accounts{sessions: sessions, types: newDailyTotals(), stations: newDailyTotals(), rescues: newNotes(keyOfReading), losses: newNotes(keyOfSession), unheard: newNotes(keyOfSession)}
	as.Ledgers, as.Schedule = Ledgers{table.NewSparse(ledgerBytes, ledgerCode{})}, newSchedule(as)
	as.Bequests = Bequests{as, map[table.Row]bool{}}
	as.Overview.accounts, as.Retries = as, newRetries(as)
	sessions.Rows.OnEdit(as.Overview.forget)
	return as
}

// open returns an origin's account in each table.
func (as *Accounts) open(o origin) [2]account {
	return [2]account{as.types.open(uint64(o.deviceType), o.day), as.stations.open(o.station, o.day)}
}

// typeOf numbers a session's type. Numbers are never used again, and 0 is for no type, or one too many.
func (as *Accounts) typeOf(m record.Session) uint16 {
	if m.Kind() == 0 {
		return 0
	}
	name := as.sessions.TypeOf(m)
	if name == "" {
		return 0
	}
	for int(m.Kind()) >= len(as.typeOfKind) {
		as.typeOfKind = append(as.typeOfKind, namedType{})
	}
	known := &as.typeOfKind[m.Kind()]
	if known.name != name {
		*known = namedType{name, as.typeNames.number(name)}
	}
	return known.number
}

type typeNames []string

func (names *typeNames) number(name string) uint16 {
	const mostTypes = 4096
	if name != "" && len(*names) < mostTypes && !slices.Contains(*names, name) {
		*names = append(*names, strings.Clone(name)) // a command's strings lie in its entry
	}
	return uint16(1 + slices.Index(*names, name))
}

func (names typeNames) name(number uint16) string {
	if number == 0 || int(number) > len(names) {
		return ""
	}
	return names[number-1]
}

func (as *Accounts) originOf(m record.Session, first record.Report) origin {
	return origin{station: first.Station(), deviceType: as.typeOf(m), day: dayOf(first.UnixMs())}
}

// CountReading enters one that has been delivered.
func (as *Accounts) CountReading(r table.Row, fcnt uint32, first record.Report, air Airtime, rebuilt bool, clock time.Duration) {
	m := record.Session(as.sessions.Rows.At(r))
	o := as.originOf(m, first)
	if uint16(o.day) > m.LastDay() {
		as.Overview.noteDay(r, m.LastDay(), uint16(o.day))
		le.PutUint16(as.sessions.Rows.EditVolatile(r)[record.LastDayAt:], uint16(o.day))
	}
	accounts := as.open(o)
	if fcnt+1 == m.Next() {
		as.Schedule.noteStation(r, accounts[1])
	}
	for _, a := range accounts {
		a.add(deliveredAt, 1)
		a.add(airtimeAt, air.spent)
		a.add(airtimeWithoutAt, air.asPlain)
		a.see(uint32(first.UnixMs() / 1000))
	}
	if !rebuilt {
		if fcnt+1 == m.Next() && isPastNotes(as, first) {
			as.cleanly.add(m.ID(), fcnt)
		}
		return
	}
	as.cleanly.forget(m.ID())
	if as.rescues.added-as.counted == mostNotes {
		as.countNextRescue()
	}
	as.rescues.add(m.ID(), fcnt, fcnt, o).setRescue(r, air.asPlain, clock)
	Rescued(as).mark(r, m, fcnt)
	as.Overview.noteRescue(r)
	as.rebuiltMs[0] = max(as.rebuiltMs[0], uint64(max(first.UnixMs(), 1)))
	if as.rescues.added%(mostNotes/2) == 0 {
		copy(as.rebuiltMs[1:], as.rebuiltMs[:])
	}
}

// RescueDue reports whether a rebuilt reading has waited long enough for a clean copy.
func (as *Accounts) RescueDue(clock time.Duration) bool {
	return as.counted < as.rescues.added && note(as.rescues.At(as.rescues.rowOf(as.counted))).clock()+rescueAfter <= clock
}

// CountRescues counts all that have.
func (as *Accounts) CountRescues(clock time.Duration) {
	for done := 0; as.RescueDue(clock); done++ {
		if done%table.WarmBatch == 0 {
			as.stations.Warm(as.appendKeysToCount(make([]uint64, 0, table.WarmBatch), table.WarmBatch, clock))
		}
		as.countNextRescue()
	}
}

// appendKeysToCount appends the keys of the stations' accounts that the next few rescues go into, if they are due by some time.
func (as *Accounts) appendKeysToCount(keys []uint64, count uint64, clock time.Duration) []uint64 {
	for number := as.counted; number < min(as.counted+count, as.rescues.added); number++ {
		n := note(as.rescues.At(as.rescues.rowOf(number)))
		if n.clock()+rescueAfter > clock {
			break
		}
		if o := n.origin(); n[noteStateAt] == noteNew {
			keys = append(keys, keyOfAccount(o.station, o.day))
		}
	}
	return keys
}

func (as *Accounts) countNextRescue() {
	n := note(as.rescues.Edit(as.rescues.rowOf(as.counted)))
	as.counted++
	if n[noteStateAt] != noteNew {
		return
	}
	n[noteStateAt] = noteCounted
	as.rescued.counted++
	as.retryAirtime += n.airtime()
	for _, a := range as.open(n.origin()) {
		a.add(rescuedAt, 1)
		a.add(airtimeWithoutAt, n.airtime())
	}
}

// HeardClean notes a clean copy of a reading that has been delivered. If that
// had been taken for a rescue, it returns the row that its session had then.
func (as *Accounts) HeardClean(session uint64, fcnt uint32) (_ table.Row, wasRescue bool) {
	n := note(as.rescues.ofReading(session, fcnt))
	if n == nil || n[noteStateAt] == noteTakenBack {
		return 0, false
	}
	if n[noteStateAt] == noteCounted && as.rescued.counted > as.rescued.back {
		as.takeRescueBack(n.origin(), n.airtime())
	}
	n[noteStateAt] = noteTakenBack
	return n.session(), true
}

// MayLackNote reports whether a clean report may be a copy of a rebuilt reading whose note has left the ring.
// That spares nearly all clean copies a visit to their sessions.
func (as *Accounts) MayLackNote(session uint64, fcnt uint32, r record.Report) bool {
	return isPastNotes(as, r) && !as.cleanly.has(session, fcnt)
}

func isPastNotes(as *Accounts, r record.Report) bool {
	const retransmittedWithinMs = 30_000
	return as.rescues.added > mostNotes &&
		(r.UnixMs() <= int64(as.rebuiltMs[2])+retransmittedWithinMs || r.TimeUncertain())
}

// Unrescue must follow HeardClean, if the session's row is known. wasRescue is what that returned.
// It takes back a rescue that has no note, from accounts of the copy's type and day. If the ledger has moved on too, it counts the copy as unchecked.
func (as *Accounts) Unrescue(r table.Row, fcnt uint32, wasRescue bool, clean record.Report) (wasMarked bool) {
	m := record.Session(as.sessions.Rows.At(r))
	if !Rescued(as).unmark(r, m, fcnt) {
		if l := as.Ledgers.of(r); fcnt < l.top() && !l.covers(fcnt) && as.rescues.ofReading(m.ID(), fcnt) == nil {
			as.Schedule.belated.add(as.originOf(m, clean), rescuedAt, 1)
		}
		return false
	}
	if fcnt+1 == m.Next() && isPastNotes(as, clean) {
		as.cleanly.add(m.ID(), fcnt)
	}
	as.Bequests.Outdate(r)
	if standing := as.rescued.counted - as.rescued.back; !wasRescue && standing > 0 {
		as.takeRescueBack(as.originOf(as.sessions.Rows.At(r), clean), as.retryAirtime/standing) // its own air time is not known
	}
	return true
}

func (as *Accounts) takeRescueBack(o origin, airtime uint64) {
	accounts, airtime := findRescue(as, o, airtime)
	as.rescued.back++
	as.retryAirtime -= airtime
	for _, a := range accounts {
		a.sub(rescuedAt, 1)
		a.sub(airtimeWithoutAt, airtime)
	}
}

// findRescue returns the accounts that a counted rescue may leave, and the air time that goes with it.
// One that had no note may have been taken from its own.
func findRescue(as *Accounts, o origin, airtime uint64) ([2]account, uint64) {
	if as.rescued.counted-as.rescued.back == 1 {
		airtime = as.retryAirtime
	}
	ofType := as.types.find(rescuedAt, uint64(o.deviceType), o.day)
	ofStation := as.stations.findOnDay(rescuedAt, o.station, ofType.day())
	return [2]account{ofType, ofStation}, min(airtime, as.retryAirtime, ofType.get(airtimeWithoutAt), ofStation.get(airtimeWithoutAt))
}

// Between returns the readings of some days. A day, type or station may come more than once.
func (as *Accounts) Between(r *api.AccountsRequest) *api.Accounts {
	all := &api.Accounts{UntilDay: r.UntilDay}
	appendAccounts(all, as, r, &as.types, &as.stations, account.tally)
	appendAccounts(all, as, r, &as.Schedule.belated.types, &as.Schedule.belated.stations, account.belatedTally)
	appendAccounts(all, as, r, &as.Retries.types, &as.Retries.stations, account.retriesTally)
	return all
}

func appendAccounts(all *api.Accounts, as *Accounts, r *api.AccountsRequest, types, stations *dailyTotals, tally func(account) *api.Tally) {
	all.DaysFrom, all.StationsFrom = max(all.DaysFrom, types.from()), max(all.StationsFrom, stations.from())
	types.between(r.SinceDay, r.UntilDay, func(a account) {
		all.Days = append(all.Days, &api.DayAccount{Day: uint32(a.day()), Tally: tally(a)})
		all.Types = append(all.Types, &api.TypeAccount{Type: as.typeNames.name(uint16(a.owner())), Tally: tally(a)})
	})
	stations.between(r.SinceDay, r.UntilDay, func(a account) {
		all.Stations = append(all.Stations, &api.StationAccount{Station: a.owner(), Tally: tally(a), LastReadingUnix: int64(a.lastReading())})
	})
}

// Describe fills in what the accounts know of a shard's totals.
func (as *Accounts) Describe(t *api.ShardTotals) {
	t.AirtimeRetriesUs, t.Unheard = as.retryAirtime, as.Schedule.unheard
	t.Belated, t.Witnessed = as.Schedule.belated.total(unheardAt), as.Schedule.belated.total(deliveredAt)
	t.UncheckedCopies = as.Schedule.belated.total(rescuedAt)
	t.Rescues, t.RescuesTakenBack, t.Losses, t.LossesTakenBack = as.rescued.counted, as.rescued.back, as.lost.counted, as.lost.back
}
