package stats

import (
	"cmp"
	"math"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A meter with an interval owes a reading for each that passes. Its expected readings that
// never came are counted in one of three ways, and never in two:
//
//	lost      its counter has passed them, as for any meter
//	unheard   it was heard again, or its session was replaced or ended, with too few counters used
//	overdue   it is still silent. These are not stored, but worked out from its beat when someone asks
//
// All three count for the days on which they were due, and for the station that last heard the
// meter, so a day's figures stay as they are when a silent meter comes back.

// beat is when a meter with an interval was last heard. The table has one for each session's row, up
// to the last that needs one. Zeros stand for a session that owes nothing.
//
//	| time, in quarters of a second, which wraps (4) | station's number (2) | flags and owed (2) |
type beat []byte

const (
	beatBytes, tickMs = 8, 250

	// beatKnown says that the meter has been in service. Until then its silence is not counted, since lists are imported before meters are fitted.
	beatKnown = 1 << 15
	// beatExact says that the time is a reading's.
	beatExact = 1 << 14
	// The rest counts the unheard readings that were counted at its return. A meter that kept them may send them next.
	// In a beat that is not exact, it counts those that were overdue when the session inherited it.
	mostOwed = beatExact - 1

	// longestSilence bounds what a leap of the clock can add.
	longestSilence = 430 * api.DayMs
)

func (b beat) isSet() bool         { return b != nil && le.Uint32(b) != 0 && !b.isRetired() }
func (b beat) station() uint16     { return le.Uint16(b[4:]) }
func (b beat) is(flag uint16) bool { return le.Uint16(b[6:])&flag != 0 }

func (b beat) owed() uint16 { return le.Uint16(b[6:])&mostOwed - b.inherited() }

func (b beat) inherited() uint16 {
	if b.is(beatExact) {
		return 0
	}
	return le.Uint16(b[6:]) & mostOwed
}

// unixMs takes a time within 17 years of its own.
func (b beat) unixMs(near int64) int64 {
	return (near/tickMs + int64(int32(le.Uint32(b)-uint32(near/tickMs)))) * tickMs
}

func (b beat) set(unixMs int64, station, flagsAndOwed uint16) {
	le.PutUint32(b, max(uint32(unixMs/tickMs), 1))
	le.PutUint16(b[4:], station)
	le.PutUint16(b[6:], flagsAndOwed)
}

// dueIn returns how many readings a meter misses by a silence. Each may be half an interval late.
func dueIn(silenceMs, intervalMs int64) uint64 {
	if 2*silenceMs < 3*intervalMs { // which spares nearly every reading a division
		return 0
	}
	return uint64(max(min(silenceMs, longestSilence)-intervalMs/2, 0) / intervalMs)
}

// Schedule is the part of the accounts that knows which readings are due. It has the beats, and numbers their stations from 1.
type Schedule struct {
	accounts *Accounts
	sessions Sessions

	beats    *table.Table
	stations []uint64
	numbers  map[uint64]uint16
	unheard  uint64 // in all
	belated  belated
	arrears  arrearsTable
	unpassed map[table.Row]bool // the sessions that have hearings
	Present  Present
}

func newSchedule(as *Accounts) Schedule {
	return Schedule{
		accounts: as, sessions: as.sessions, beats: table.New(beatBytes, nil), numbers: map[uint64]uint16{}, unpassed: map[table.Row]bool{},
		belated: newBelated(), arrears: arrearsTable{table.New(arrearsBytes, table.First4Bytes)},
	}
}

// of returns nil for a row that has no beat.
func (s *Schedule) of(r table.Row) beat {
	if int(r) >= s.beats.Rows() {
		return nil
	}
	return s.beats.At(r)
}

func (s *Schedule) edit(r table.Row) beat {
	s.beats.Extend(int(r) + 1)
	return s.beats.EditVolatile(r)
}

// numberOf returns 0 once every number is taken.
func (s *Schedule) numberOf(station uint64) uint16 {
	if s.numbers[station] == 0 && len(s.stations) < math.MaxUint16-1 {
		s.stations = append(s.stations, station)
		s.numbers[station] = uint16(len(s.stations))
	}
	return s.numbers[station]
}

func (s *Schedule) stationOf(number uint16) uint64 {
	if number == 0 || int(number) > len(s.stations) {
		return 0
	}
	return s.stations[number-1]
}

// silenceOrigin names the accounts of the readings that were due after a beat.
func (s *Schedule) silenceOrigin(m record.Session, b beat, nowMs int64) origin {
	step := s.sessions.IntervalMs(m)
	return origin{station: s.stationOf(b.station()), deviceType: s.accounts.typeOf(m), day: dayOf(nowMs), firstMs: b.unixMs(nowMs) + step, stepMs: step}
}

// inOrder dates a report by its counter, if its time is a guess that puts it before the
// meter's last reading. The beat would go back, and the next true time would show a silence.
// A meter may send more often than it must, so its counter dates no report after the present.
func (b beat) inOrder(guessed record.Report, counters, intervalMs, presentMs int64) record.Report {
	lastMs := b.unixMs(guessed.UnixMs())
	if !b.isSet() || guessed.UnixMs() >= lastMs {
		return guessed
	} else if !b.is(beatExact) { // a put set it, so the counter says nothing
		return guessed.Redated(lastMs)
	}
	return guessed.Redated(max(lastMs, min(lastMs+lengthOf(counters, intervalMs), cmp.Or(presentMs, math.MaxInt64))))
}

// beforeScheduled is BeforeTake's counting for a meter with an interval.
func (s *Schedule) beforeScheduled(r table.Row, m record.Session, fcnt uint32, first record.Report, intervalMs int64) {
	if first.TimeUncertain() && fcnt >= m.Next() {
		first = s.edit(r).inOrder(first, int64(fcnt-m.Next())+1, intervalMs, int64(s.Present))
	}
	b, nowMs := s.edit(r), first.UnixMs()
	if fcnt < m.Next() || !b.is(beatExact) {
		if lowest, found := s.accounts.FirstDelivered(r); !found {
			s.beforeFirst(r, m, fcnt, first, intervalMs)
			return
		} else if fcnt < lowest {
			s.takeEarlyBack(r, m, lowest-fcnt, first, intervalMs)
		}
	}
	silenceMs, owed := nowMs-b.unixMs(nowMs), b.owed()
	switch due := dueIn(silenceMs, intervalMs); {
	case fcnt < m.Next() || !b.isSet() || !b.is(beatKnown):
		o := s.accounts.originOf(m, first)
		o.ownDay = true
		s.accounts.countGap(r, m, fcnt, o)
		if fcnt < m.Next() && b.isSet() && (b.is(beatExact) || 2*silenceMs < -intervalMs) {
			return // it is late, and a later reading has set the beat
		}
		if last, has := s.Hearings().lastReading(r, nowMs); has && fcnt < m.Next() && b.isSet() && nowMs > last.sinceMs && !first.TimeUncertain() {
			// A put has passed it, and moved the beat as if the meter had not paused.
			s.countUnheard(s.silenceOrigin(m, b, nowMs), uint64(slotsIn(silenceMs, intervalMs)))
			if fcnt+1 < m.Next() { // the others that it passed may follow
				b.set(max(nowMs, b.unixMs(nowMs)), b.station(), beatKnown)
				return
			}
		}
	case due > 0 || fcnt > m.Next():
		owed = s.countSilence(r, m, fcnt, first, due)
	case 2*silenceMs >= intervalMs:
		owed = 0
	case owed > 0:
		s.takeUnheardBack(s.accounts.originOf(m, first), nowMs-int64(owed)*intervalMs)
		owed--
	}
	b.set(nowMs, b.station(), beatKnown|beatExact|owed)
}

// beforeFirst is for a session's first reading. The silence before it may have begun in the meter's earlier session.
func (s *Schedule) beforeFirst(r table.Row, m record.Session, fcnt uint32, first record.Report, intervalMs int64) {
	b, nowMs := s.edit(r), first.UnixMs()
	var owed uint64
	if b.isSet() && b.is(beatKnown) {
		o := s.silenceOrigin(m, b, nowMs)
		o.station, owed = cmp.Or(o.station, first.Station()), dueIn(nowMs-b.unixMs(nowMs), intervalMs)
		s.countUnheard(o, owed)
	}
	if early := min(owed, uint64(fcnt), mostOwed); early > 0 {
		s.accounts.Ledgers.edit(r).setEarly(uint16(early))
		owed -= early
	}
	if owed > 0 {
		station := cmp.Or(s.stationOf(b.station()), first.Station())
		s.arrears.add(arrears{row: r, kind: beforeJoin, sinceMs: b.unixMs(nowMs), stepMs: intervalMs, counted: uint32(owed), station: station, deviceType: s.accounts.typeOf(m)})
		s.accounts.Overview.mayWorsen(r)
	}
	o := s.accounts.originOf(m, first)
	passed := int64(m.Next()) - 1 - int64(fcnt) // by a put
	if passed > 0 && b.isSet() {
		putMs := b.unixMs(nowMs) + int64(b.inherited()+min(b.inherited(), 1))*intervalMs
		o.stepMs = min(intervalMs, min(max(putMs-nowMs, 0), longestSilence)/passed)
		o.firstMs = nowMs + o.stepMs
	}
	s.accounts.countGap(r, m, fcnt, o)
	if passed > 0 { // they are lost, so the beat moves past them
		b.set(nowMs+min(passed, longestSilence/intervalMs)*intervalMs, s.numberOf(o.station), beatKnown)
		return
	}
	b.set(nowMs, b.station(), beatKnown|beatExact|uint16(min(owed, mostOwed)))
}

// takeEarlyBack is for a reading that lies so many counters below its session's first. Those are now delivered or lost, and so not unheard.
func (s *Schedule) takeEarlyBack(r table.Row, m record.Session, counters uint32, first record.Report, intervalMs int64) {
	early := s.accounts.Ledgers.of(r).early()
	for i := range uint16(min(counters, uint32(early))) {
		s.takeUnheardBack(s.accounts.originOf(m, first), first.UnixMs()+int64(i)*intervalMs)
		s.accounts.Ledgers.edit(r).setEarly(early - 1 - i)
	}
}

// countSilence counts what a meter has missed before a reading, and returns how much of that no counter shows.
func (s *Schedule) countSilence(r table.Row, m record.Session, fcnt uint32, first record.Report, due uint64) (unheard uint16) {
	b, nowMs := s.of(r), first.UnixMs()
	o, lostBefore := s.silenceOrigin(m, b, nowMs), s.accounts.lost.counted
	if o.station == 0 {
		o.station = first.Station()
	}
	if skipped := uint64(fcnt - m.Next()); skipped > due { // it has sent more often than it must
		o.stepMs = min(max(nowMs-b.unixMs(nowMs), 0), longestSilence) / int64(skipped+1)
		o.firstMs = nowMs - o.stepMs*int64(skipped)
	}
	s.accounts.countGap(r, m, fcnt, o)
	lost := min(s.accounts.lost.counted-lostBefore, due)
	o.firstMs += int64(lost) * o.stepMs
	s.countUnheard(o, due-lost)
	return uint16(min(due-lost, mostOwed))
}

func (s *Schedule) countUnheard(o origin, n uint64) {
	s.unheard += n
	s.accounts.enter(o, unheardAt, n)
}

func (s *Schedule) takeUnheardBack(o origin, dueMs int64) {
	s.unheard--
	s.accounts.types.find(unheardAt, uint64(o.deviceType), dayOf(dueMs)).sub(unheardAt, 1)
	s.accounts.stations.find(unheardAt, o.station, dayOf(dueMs)).sub(unheardAt, 1)
}

// noteStation is for a session's newest reading.
// The station's number is kept in its account, which the reading visits anyway.
func (s *Schedule) noteStation(r table.Row, station account) {
	if b := s.of(r); b.isSet() {
		if station.stationNumber() == 0 {
			station.setStationNumber(s.numberOf(station.owner()))
		}
		if b.station() != station.stationNumber() { // a kept frame's beat has not been edited, and a checkpoint must see this
			le.PutUint16(s.edit(r)[4:], station.stationNumber())
		}
	}
}

// passedOrigin is for counters that a put passes. They are counted as lost, so the beat moves past them.
func (s *Schedule) passedOrigin(r table.Row, m record.Session, passed uint32, nowMs int64) origin {
	s.Hearings().KeepLastReading(r, nowMs)
	b := s.edit(r)
	o, lastMs := s.silenceOrigin(m, b, nowMs), b.unixMs(nowMs)
	o.stepMs = min(o.stepMs, min(max(nowMs-lastMs, 0), longestSilence)/int64(passed))
	o.firstMs = lastMs + o.stepMs
	b.set(lastMs+o.stepMs*int64(passed), b.station(), beatKnown)
	return o
}

// AssumeOnTime is for a restore, which learns that a session's counters up to next were used, but not when.
func (s *Schedule) AssumeOnTime(r table.Row, next uint32) {
	if m := record.Session(s.sessions.Rows.At(r)); s.of(r).isSet() && next > m.Next() {
		b := s.edit(r)
		b.set(b.unixMs(0)+int64(next-m.Next())*s.sessions.IntervalMs(m), b.station(), beatKnown)
	}
}

// Expect starts to expect a session's readings, if it has an interval and none are expected yet.
// known says that its meter has been in service.
func (s *Schedule) Expect(r table.Row, nowMs int64, known bool) {
	m := record.Session(s.sessions.Rows.At(r))
	s.arrears.drop(r, besideCurrent)
	if nowMs <= 0 || s.sessions.IntervalMs(m) == 0 || s.of(r).isSet() {
		return
	}
	var flags uint16
	if known || m.LastDay() > 0 {
		flags = beatKnown
	}
	var number uint16
	if last, has := s.Hearings().lastReading(r, nowMs); has && last.station != 0 {
		number = s.numberOf(last.station)
	}
	s.edit(r).set(nowMs, number, flags)
}

// DescribeSilence fills in the time after which a session's readings are expected, if they are.
func (s *Schedule) DescribeSilence(r table.Row, nowMs int64, info *api.SessionInfo) {
	if b := s.of(r); b.isSet() && nowMs > 0 {
		info.Silence = &api.Silence{SinceUnixMs: b.unixMs(nowMs), LastStation: s.stationOf(b.station()), Heritable: b.is(beatKnown)}
		if first, found := s.accounts.FirstDelivered(r); found {
			info.Silence.CountersSinceFirst = max(record.Session(s.sessions.Rows.At(r)).Next(), first+1) - first - 1
		}
	}
}

// Inherit is Expect for a session that goes on with the silence of the one that it replaces. Its own
// readings may turn out to fill that, and the other may be in a shard which would never hear of them.
// One that was heard while it was pending counts the silence up to its first reading, as beforeFirst would have.
func (s *Schedule) Inherit(r table.Row, sinceMs, nowMs int64, station uint64) {
	m := record.Session(s.sessions.Rows.At(r))
	intervalMs := s.sessions.IntervalMs(m)
	if intervalMs == 0 {
		return
	}
	if s.of(r).isSet() {
		s.InheritEarly(r, sinceMs, nowMs, station)
		return
	}
	if last, has := s.arrears.last(r, lastHeard); has && s.arrears.has(r, besideCurrent) && !s.unpassed[r] && last.sinceMs > sinceMs {
		sinceMs, station = min(last.sinceMs, nowMs), last.station // its hearings were passed on after the silence was read
	}
	var number uint16
	if station != 0 {
		number = s.numberOf(station)
	}
	s.edit(r).set(sinceMs, number, beatKnown|uint16(min(OverdueAfter(nowMs-sinceMs, intervalMs), mostOwed)))
	for _, h := range s.Hearings().Of(r) { // the session that it replaces has yet to be told
		s.Hearings().Hear(r, h, nowMs)
	}
}

// InheritEarly is the part of Inherit for a session that has a beat of its own.
func (s *Schedule) InheritEarly(r table.Row, sinceMs, nowMs int64, station uint64) {
	m, b := record.Session(s.sessions.Rows.At(r)), s.of(r)
	if first, heard := s.accounts.FirstDelivered(r); heard && b.isSet() && s.accounts.Ledgers.of(r).early() == 0 {
		countEarly(s, r, sinceMs, b.unixMs(nowMs)-lengthOf(int64(m.Next()-first-1), s.sessions.IntervalMs(m)), station)
	}
}

// countEarly counts the readings that were due between some time and a session's first, as far as its lower counters may turn out to be those.
func countEarly(s *Schedule, r table.Row, sinceMs, begunMs int64, station uint64) {
	m := record.Session(s.sessions.Rows.At(r))
	first, _ := s.accounts.FirstDelivered(r)
	intervalMs, counted := s.sessions.IntervalMs(m), uint64(s.accounts.Ledgers.of(r).early())
	if early := min(dueIn(begunMs-sinceMs, intervalMs), uint64(first), mostOwed); early > counted {
		s.countUnheard(origin{station: station, deviceType: s.accounts.typeOf(m), firstMs: sinceMs + intervalMs, stepMs: intervalMs}, early-counted)
		s.accounts.Ledgers.edit(r).setEarly(uint16(early))
	}
}

// StopExpecting counts a session's overdue readings for good. It must come before the session loses
// its interval, is replaced, ends or is reinstated. With a time of 0 it counts none.
func (s *Schedule) StopExpecting(r table.Row, nowMs int64) {
	b, m := s.of(r), record.Session(s.sessions.Rows.At(r))
	if !b.isSet() && !b.isRetired() {
		return
	}
	if nowMs > 0 && b.is(beatKnown) {
		s.countUnheard(s.silenceOrigin(m, b, nowMs), overdueAt(b, nowMs, s.sessions.IntervalMs(m)))
	}
	clear(s.edit(r))
}
