package shard

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// accounts count a shard's readings, from the second level on.
//
// A rebuilt reading is rescued once HoldFor has passed with no clean copy. A counter is lost
// while it is unused, and lies between its session's lowest delivered one and its next.
// Both are taken back if a clean copy, or the reading, comes after all.
type accounts struct {
	types, stations book
	typeNames       []string // by owner, less one
	typeOfKind      []namedType

	rescues notes
	settled uint64 // rescues before this number have waited long enough
	rebuilt hints
	losses  notes
	// unheard has the counters below a session's lowest delivered one, which are not
	// lost, for as long as that has left the window.
	unheard notes

	rescued, lost takenBack
	retryAirtime  uint64 // µs
}

// takenBack is a count, with how much of it turned out to be wrong.
type takenBack struct{ counted, back uint64 }

type namedType struct {
	name   string
	number uint16
}

func newAccounts() accounts {
	return accounts{types: newBook(), stations: newBook(), rescues: newNotes(), losses: newNotes(), unheard: newNotes()}
}

func (as *accounts) tables() []*table {
	return []*table{as.types.table, as.stations.table, as.rescues.table, as.losses.table, as.unheard.table}
}

// open returns an origin's account in each book.
func (as *accounts) open(o origin) [2]account {
	return [2]account{as.types.open(uint64(o.deviceType), o.day), as.stations.open(o.station, o.day)}
}

// typeOf numbers a session's type. Numbers are never used again, and 0 is for no type, or one too many.
func (s *State) typeOf(m session) uint16 {
	as, name := &s.accounts, s.kindOf(m).deviceType
	if name == "" {
		return 0
	}
	for int(m.kind()) >= len(as.typeOfKind) {
		as.typeOfKind = append(as.typeOfKind, namedType{})
	}
	known := &as.typeOfKind[m.kind()]
	if known.name != name {
		if len(as.typeNames) < maxKinds && !slices.Contains(as.typeNames, name) {
			as.typeNames = append(as.typeNames, name)
		}
		*known = namedType{name, uint16(1 + slices.Index(as.typeNames, name))}
	}
	return known.number
}

// openAccounts enters what the first level delivered, as of no day, type or station.
func (s *State) openAccounts() {
	if s.readingsEnd() == 0 {
		return
	}
	for _, a := range s.accounts.open(origin{}) {
		a.add(deliveredAt, s.readingsEnd())
		a.add(airtimeAt, s.totals.airtime)
		a.add(airtimeWithoutAt, s.totals.airtimePlain)
	}
}

// airtimes are those of one transmission, in µs.
type airtimes struct{ spent, asPlain uint64 }

// airtimeOf measures the transmission whose standard frame is in s.phy.
func (s *State) airtimeOf(layout *frame.Layout, heard Report) (air airtimes) {
	const radioCRC = 2
	if sf := int(heard.SF()); sf >= 7 && sf <= 12 {
		air.asPlain = uint64(frame.Airtime(len(s.phy)+radioCRC, sf).Microseconds())
		air.spent = air.asPlain
		if layout.Profile() != frame.Plain {
			air.spent = uint64(layout.Airtime(sf).Microseconds())
		}
	}
	return air
}

func (s *State) originOf(m session, first Report) origin {
	return origin{first.Station(), s.typeOf(m), dayOf(first.unixMs())}
}

func (s *State) countReading(r row, fcnt uint32, first Report, air airtimes, rebuilt bool) {
	s.totals.airtime += air.spent
	s.totals.airtimePlain += air.asPlain
	if rebuilt {
		s.totals.airtimeRecovered += air.spent
	}
	if !s.modern() {
		return
	}
	as, m := &s.accounts, session(s.sessions.at(r))
	o := s.originOf(m, first)
	if o.day > m.lastDay() {
		le.PutUint16(s.sessions.editVolatile(r)[lastDayAt:], uint16(o.day))
	}
	for _, a := range as.open(o) {
		a.add(deliveredAt, 1)
		a.add(airtimeAt, air.spent)
		a.add(airtimeWithoutAt, air.asPlain)
		a.see(uint32(first.unixMs() / 1000))
	}
	if rebuilt {
		if as.rescues.added-as.settled == mostNotes {
			as.settleNext()
		}
		as.rescues.push(m.id(), fcnt, fcnt, o).setRescue(r, air.asPlain, s.clock)
		as.rebuilt.add(m.id(), fcnt)
		if as.rescues.added%(mostNotes/2) == 0 {
			as.rebuilt.fill(&as.rescues)
		}
	}
}

// countGap counts the gap that a reading shows, or the loss that it takes back. It must come before the counter is used.
func (s *State) countGap(r row, fcnt uint32, first Report) {
	as, m := &s.accounts, session(s.sessions.at(r))
	if fcnt == m.next() || !s.modern() {
		return
	}
	o := s.originOf(m, first)
	lowest, inWindow := m.lowestDelivered()
	switch {
	case !inWindow && !m.is(flagHeardEarlier):
		if fcnt < m.next() && m.next()-fcnt > windowBits {
			s.noteHeardEarlier(r, fcnt)
		}
		if fcnt < m.next() { // a put has passed it
			as.lose(m, fcnt+1, m.next(), o)
		}
	case fcnt > m.next():
		as.lose(m, m.next(), fcnt, o)
	case !m.is(flagHeardEarlier) && fcnt < lowest:
		as.lose(m, fcnt+1, lowest, o)
		if m.next()-fcnt > windowBits {
			s.noteHeardEarlier(r, fcnt)
		}
	default:
		if n := as.unheard.about(m.id(), fcnt); n != nil {
			as.lose(m, fcnt+1, n.last()+1, o)
			n.setLast(max(fcnt, 1) - 1)
		} else {
			as.takeLossBack(m, fcnt, o)
		}
	}
}

// countPassed must come before a put raises a session's next counter.
func (s *State) countPassed(r row, next uint32) {
	as, m := &s.accounts, session(s.sessions.at(r))
	if _, inWindow := m.lowestDelivered(); s.modern() && (inWindow || m.is(flagHeardEarlier)) {
		o := origin{deviceType: s.typeOf(m)}
		if days := as.types.days; len(days) > 0 {
			o.day = days[len(days)-1]
		}
		as.lose(m, m.next(), next, o)
	}
}

// lowestDelivered looks only in the window.
func (s session) lowestDelivered() (fcnt uint32, found bool) {
	span := bits.Len64(le.Uint64(s[24:]))
	if hi := le.Uint64(s[32:]); hi != 0 {
		span = 64 + bits.Len64(hi)
	}
	return s.next() - uint32(span), span > 0
}

// slideWindow must come before a session's next counter is raised.
func (s *State) slideWindow(r row, next uint32) {
	if m := session(s.sessions.at(r)); s.modern() && !m.is(flagHeardEarlier) && next > m.next() {
		if lowest, found := m.lowestDelivered(); found && next-lowest > windowBits {
			s.noteHeardEarlier(r, lowest)
		}
	}
	s.keepGaps(r, next)
}

func (s *State) noteHeardEarlier(r row, lowest uint32) {
	m := session(s.sessions.editVolatile(r))
	m[flagsAt] |= flagHeardEarlier
	if lowest > 0 && s.counter(r, lowest-1) == counterOpen {
		s.accounts.unheard.push(m.id(), 0, lowest-1, origin{})
	}
}

func (as *accounts) lose(m session, from, to uint32, o origin) {
	if to <= from {
		return
	}
	as.lost.counted += uint64(to - from)
	for _, a := range as.open(o) {
		a.add(lostAt, uint64(to-from))
	}
	as.losses.push(m.id(), from, to-1, o)
}

func (as *accounts) takeLossBack(m session, fcnt uint32, o origin) {
	if as.lost.back == as.lost.counted { // the gap is from the first level
		return
	}
	if n := as.losses.about(m.id(), fcnt); n != nil {
		o = n.origin()
	}
	as.lost.back++
	as.types.findLoss(uint64(o.deviceType), o.day).sub(lostAt, 1)
	as.stations.findLoss(o.station, o.day).sub(lostAt, 1)
}

// rescueDue reports whether a rebuilt reading has waited long enough for a clean copy.
func (as *accounts) rescueDue(clock time.Duration) bool {
	return as.settled < as.rescues.added && note(as.rescues.at(rowOfNote(as.settled))).clock()+HoldFor <= clock
}

// settleDue writes an entry for a quiet shard, whose clock would otherwise stand still.
func (l *Leader) settleDue(clock time.Duration) {
	if l.entry == nil && len(l.full)+len(l.inFlight) == 0 && l.state.accounts.rescueDue(clock) {
		l.entry = le.AppendUint64(l.op(opGiveUp), l.givenUp)
	}
}

func (s *State) settleRescues() {
	for s.accounts.rescueDue(s.clock) {
		s.accounts.settleNext()
	}
}

func (as *accounts) settleNext() {
	n := note(as.rescues.edit(rowOfNote(as.settled)))
	as.settled++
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

// noteCopy takes the verdict of a report that belongs to a reading.
func (s *State) noteCopy(verdict []byte) {
	c := cursor{data: verdict}
	c.report()
	f := c.take(1 + identityBytes + 1)
	id, fcnt, clean := le.Uint64(f[9:]), le.Uint32(f[17:]), f[21] == 0
	if clean {
		s.heardClean(id, fcnt)
	}
}

// heardClean notes a clean copy of a reading that has been delivered.
func (s *State) heardClean(id uint64, fcnt uint32) {
	as := &s.accounts
	if !as.rebuilt.mayHave(id, fcnt) {
		return
	}
	n := as.rescues.about(id, fcnt)
	if n == nil || n[noteStateAt] == noteTakenBack {
		return
	}
	if n[noteStateAt] == noteCounted {
		as.rescued.back++
		as.retryAirtime -= n.airtime()
		for _, a := range as.open(n.origin()) {
			a.sub(rescuedAt, 1)
			a.sub(airtimeWithoutAt, n.airtime())
		}
	}
	n[noteStateAt] = noteTakenBack
	if r := s.present(n.session()); s.holds(r, id) && s.sessions.at(r)[recoveriesAt] > 0 {
		s.sessions.editVolatile(r)[recoveriesAt]--
	}
}

// Accounts returns the shard's readings of some days. A day, type or station may come more than once.
func (s *State) Accounts(r *api.AccountsRequest) *api.Accounts {
	as := &s.accounts
	all := &api.Accounts{DaysFrom: as.types.from(), StationsFrom: as.stations.from(), UntilDay: r.UntilDay}
	as.types.between(r.SinceDay, r.UntilDay, func(a account) {
		var name string
		if n := a.owner(); n > 0 && n <= uint64(len(as.typeNames)) {
			name = as.typeNames[n-1]
		}
		all.Days = append(all.Days, &api.DayAccount{Day: uint32(a.day()), Tally: a.tally()})
		all.Types = append(all.Types, &api.TypeAccount{Type: name, Tally: a.tally()})
	})
	as.stations.between(r.SinceDay, r.UntilDay, func(a account) {
		all.Stations = append(all.Stations, &api.StationAccount{Station: a.owner(), Tally: a.tally(), LastReadingUnix: int64(a.lastReading())})
	})
	return all
}

func (as *accounts) counts() []*uint64 {
	return []*uint64{
		&as.rescued.counted, &as.rescued.back, &as.lost.counted, &as.lost.back, &as.retryAirtime,
		&as.settled, &as.rescues.added, &as.losses.added, &as.unheard.added,
	}
}

// append appends the counts (8 each), each book's merged day and hand (8 each), and a counted list of the types.
func (as *accounts) append(head []byte) []byte {
	for _, count := range as.counts() {
		head = appendWords(head, *count)
	}
	for _, b := range []*book{&as.types, &as.stations} {
		head = appendWords(head, uint64(b.merged), uint64(b.hand))
	}
	head = appendWords(head, uint64(len(as.typeNames)))
	for _, name := range as.typeNames {
		head = appendSmall(head, []byte(name))
	}
	return head
}

func (as *accounts) read(c *cursor) {
	for _, count := range as.counts() {
		*count = c.u64()
	}
	for _, b := range []*book{&as.types, &as.stations} {
		b.merged, b.hand = day(min(c.u64(), math.MaxUint16)), row(c.u64())
	}
	c.counted(func() { as.typeNames = append(as.typeNames, string(c.small())) })
}

// survey works out what follows from tables that have just been loaded.
func (as *accounts) survey() {
	as.types.survey()
	as.stations.survey()
	as.rebuilt.fill(&as.rescues)
}
