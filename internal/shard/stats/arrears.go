package stats

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A beat knows one interval, and one session. Readings that were due by another interval, or under the meter's other session,
// are counted as unheard for good. A session whose frames may disprove them has a note of them, and counts those as belated.

// arrears is that note. Few sessions have any.
//
//	| session row (4) | kind (1) | type (2) | station (8) | since, Unix ms (8) | interval, s (4) | counted (4) | cleared (4) |
type arrears struct {
	at, row table.Row // its own, and its session's
	kind    arrearsKind
	// The counted readings were due one each step after sinceMs. The cleared ones among them have been judged.
	sinceMs, stepMs  int64
	counted, cleared uint32
	station          uint64
	deviceType       uint16
}

type arrearsKind uint8

const (
	// beforeSession were counted before the session was known to have begun. It clears the last of them, back to its beginning.
	beforeSession arrearsKind = iota + 1
	// inSession were counted after its last reading. Its further counters clear them, from the first on.
	inSession
	// handedOver are like those, but a successor has already judged them, as part of the silence that it inherited.
	handedOver
	// beginning has no readings. It keeps the time of a session's counter 0 in sinceMs, once that is known, for notes that come later.
	beginning

	// beforeOther are like inSession, and were counted when another session of the meter was heard. The beat has moved on to that.
	beforeOther
	// betweenOthers are those of a session that has had no reading. Only hearings clear them.
	betweenOthers
	// beforeJoin were unheard before the session's counter 0. They count for its trouble, and an earlier session's hearings clear them.
	beforeJoin
	// toPass is a commandpb.Hearing, with its time in sinceMs. One that is only news has no step.
	toPass
	// besideCurrent marks a session that was heard while none of its readings were expected, until it becomes current.
	besideCurrent
	// lastHeard and lastHeardElsewhere have the meter's last reading in sinceMs and station. It was in this session, or in another.
	lastHeard
	lastHeardElsewhere

	// mostArrears bounds a session's notes, though its interval changes every day and it is never heard.
	mostArrears = 64

	arrearsBytes = 35
)

// arrearsTable has them by their sessions' rows.
type arrearsTable struct{ *table.Table }

// of returns a session's notes of some kinds, oldest first.
func (t arrearsTable) of(r table.Row, kinds ...arrearsKind) (all []arrears) {
	if t.Used() == 0 {
		return nil
	}
	for at := range t.Find(uint64(r)) {
		c := codec.Cursor{Data: t.At(at)[4:]}
		if kind := arrearsKind(c.U8()); slices.Contains(kinds, kind) {
			all = append(all, arrears{
				at: at, row: r, kind: kind, deviceType: le.Uint16(c.Take(2)), station: c.U64(),
				sinceMs: int64(c.U64()), stepMs: 1000 * int64(c.U32()), counted: c.U32(), cleared: c.U32(),
			})
		}
	}
	slices.SortFunc(all, func(a, b arrears) int { return cmp.Or(cmp.Compare(a.sinceMs, b.sinceMs), cmp.Compare(a.at, b.at)) })
	return all
}

func (t arrearsTable) last(r table.Row, kinds ...arrearsKind) (_ arrears, found bool) {
	if all := t.of(r, kinds...); len(all) > 0 {
		return all[len(all)-1], true
	}
	return arrears{}, false
}

func (t arrearsTable) has(r table.Row, kinds ...arrearsKind) bool { return len(t.of(r, kinds...)) > 0 }

func (t arrearsTable) drop(r table.Row, kinds ...arrearsKind) {
	for _, a := range t.of(r, kinds...) {
		t.Remove(a.at)
	}
}

func (a arrears) encode() []byte {
	row := le.AppendUint16(append(le.AppendUint32(make([]byte, 0, arrearsBytes), uint32(a.row)), byte(a.kind)), a.deviceType)
	row = le.AppendUint32(codec.AppendWords(row, a.station, uint64(a.sinceMs)), uint32(a.stepMs/1000))
	return le.AppendUint32(le.AppendUint32(row, a.counted), a.cleared)
}

func (t arrearsTable) update(a arrears) { copy(t.Edit(a.at), a.encode()) }

func (t arrearsTable) add(a arrears) {
	if all := t.of(a.row, a.kind); len(all) >= mostArrears {
		t.Remove(all[0].at)
	}
	t.Add(a.encode())
}

// Arrears is the part of a Schedule that keeps them.
type Arrears struct {
	s *Schedule
	arrearsTable
}

// Arrears returns that part.
func (s *Schedule) Arrears() Arrears { return Arrears{s, s.arrears} }

// dueFrom names the accounts of the readings that follow the first so many.
func (a arrears) dueFrom(skipped uint32) origin {
	return origin{station: a.station, deviceType: a.deviceType, firstMs: a.sinceMs + int64(skipped+1)*a.stepMs, stepMs: a.stepMs}
}

// Describe returns the notes that a session's successor should have. Those that its own readings have judged come
// with a count of 0, since an earlier session may still offer them.
func (as Arrears) Describe(r table.Row) (all []*api.Arrears) {
	for _, a := range as.of(r, beforeSession, inSession) {
		if _, heard := as.s.accounts.FirstDelivered(r); heard && a.kind == beforeSession {
			a.cleared = a.counted
		}
		all = append(all, a.message(a.cleared, as.s.accounts.typeNames.name(a.deviceType)))
	}
	return all
}

func (a arrears) message(skipped uint32, deviceType string) *api.Arrears {
	return &api.Arrears{
		SinceUnixMs: a.sinceMs + int64(skipped)*a.stepMs, IntervalS: uint32(a.stepMs / 1000), Count: new(a.counted - skipped),
		LastStation: a.station, Type: deviceType,
	}
}

// Await has a session remember when it began, which a change of its interval would erase, and which it cannot know without one.
func (as Arrears) Await(r table.Row, nowMs int64) {
	if len(as.of(r, beginning)) == 0 {
		as.add(arrears{row: r, kind: beginning, sinceMs: as.zeroMs(r, nowMs)})
	}
}

// zeroMs returns the time of a session's counter 0, or 0 if that is not known.
func (as Arrears) zeroMs(r table.Row, nowMs int64) int64 {
	for _, a := range as.of(r, beginning) {
		return a.sinceMs
	}
	m, b := record.Session(as.s.sessions.Rows.At(r)), as.s.of(r)
	if _, heard := as.s.accounts.FirstDelivered(r); heard && b.isSet() {
		return b.unixMs(nowMs) - lengthOf(int64(m.Next()-1), as.s.sessions.IntervalMs(m))
	}
	return 0
}

// Adopt notes what an earlier session of the meter counts as unheard. Doing so again clears nothing twice.
func (as Arrears) Adopt(r table.Row, earlier *api.Arrears, nowMs int64) {
	if earlier.GetIntervalS() == 0 {
		return
	}
	a := arrears{row: r, kind: beforeSession, sinceMs: earlier.SinceUnixMs, stepMs: 1000 * int64(earlier.IntervalS), station: earlier.LastStation}
	if a.counted = earlier.GetCount(); earlier.Count == nil {
		a.counted = uint32(OverdueAfter(nowMs-a.sinceMs, a.stepMs))
	}
	if a.counted == 0 {
		return
	}
	has := as.of(r, beforeSession, inSession)
	if i := slices.IndexFunc(has, func(was arrears) bool { return was.message(0, "").Overlaps(a.message(0, "")) }); i >= 0 {
		// A repeated put may find more overdue.
		has[i].counted = max(has[i].counted, uint32((a.sinceMs-has[i].sinceMs)/a.stepMs)+a.counted)
		as.update(has[i])
		as.begin(r, as.zeroMs(r, nowMs))
		return
	}
	a.deviceType = as.s.accounts.typeNames.number(earlier.Type)
	as.add(a)
	if zeroMs := as.zeroMs(r, nowMs); zeroMs != 0 {
		as.countEarly(r, zeroMs, as.begin(r, zeroMs), a.station)
	}
}

// countEarly counts as unheard the counters below a session's first reading that were due after some time, as beforeFirst would have.
func (as Arrears) countEarly(r table.Row, zeroMs, sinceMs int64, station uint64) {
	if intervalMs := as.s.sessions.IntervalMs(as.s.sessions.Rows.At(r)); intervalMs > 0 {
		first, _ := as.s.accounts.FirstDelivered(r)
		countEarly(as.s, r, sinceMs, zeroMs+lengthOf(int64(first), intervalMs), station)
	}
}

// begin clears what was due from a session's counter 0 on. It returns the time after which the session's own readings were due.
func (as Arrears) begin(r table.Row, zeroMs int64) (sinceMs int64) {
	notes := as.of(r, beforeSession)
	for _, a := range notes {
		if standing := uint32(dueIn(zeroMs-a.sinceMs, a.stepMs)); zeroMs != 0 && standing < a.counted-a.cleared {
			as.s.belated.add(a.dueFrom(standing), unheardAt, uint64(a.counted-a.cleared-standing))
			a.cleared = a.counted - standing
			as.update(a)
		}
	}
	if len(notes) > 0 && zeroMs <= notes[0].sinceMs { // it has sent more often than it must
		return notes[0].sinceMs
	}
	return zeroMs - as.s.sessions.IntervalMs(as.s.sessions.Rows.At(r))
}

func lengthOf(intervals, intervalMs int64) (ms int64) {
	return min(intervals, longestSilence/max(intervalMs, 1)) * intervalMs
}

// SetAside is StopExpecting for a session whose interval or type is about to change.
func (as Arrears) SetAside(r table.Row, nowMs int64) {
	as.s.Hearings().KeepLastReading(r, nowMs)
	defer as.s.StopExpecting(r, nowMs)
	m, b := record.Session(as.s.sessions.Rows.At(r)), as.s.of(r)
	if nowMs <= 0 || !b.isRetired() && (!b.isSet() || !b.is(beatKnown)) {
		return
	}
	o := as.s.silenceOrigin(m, b, nowMs)
	a := arrears{row: r, kind: handedOver, sinceMs: b.unixMs(nowMs), stepMs: o.stepMs, station: o.station, deviceType: o.deviceType}
	if _, a.counted, _ = as.s.unheardOf(r, nowMs); b.isSet() {
		a.kind, a.counted = inSession, uint32(overdueAt(b, nowMs, o.stepMs))
		if _, heard := as.s.accounts.FirstDelivered(r); !heard {
			a.kind = beforeSession
		}
	}
	if a.counted > 0 {
		as.add(a)
	}
}

// beforeTake must come before the rest of a reading's counting, since it may move the beat.
func (as Arrears) beforeTake(r table.Row, m record.Session, fcnt uint32, first record.Report) {
	b, nowMs := as.s.of(r), first.UnixMs()
	if fcnt == m.Next() && b.isSet() && b.is(beatExact) {
		return
	}
	intervalMs := as.s.sessions.IntervalMs(m)
	lowest, heard := as.s.accounts.FirstDelivered(r)
	zeroMs, dates := nowMs-lengthOf(int64(fcnt), intervalMs), !heard || fcnt < lowest && intervalMs == 0 // nothing else says when it began
	for _, a := range as.of(r, inSession, handedOver, beforeOther, beginning) {
		if a.kind == beginning && dates {
			a.sinceMs = zeroMs
			as.update(a)
		} else if a.kind != beginning && fcnt >= m.Next() {
			as.goOn(a, fcnt-m.Next(), nowMs)
		}
	}
	switch notes := as.of(r, beforeSession); {
	case len(notes) == 0:
	case m.Is(record.Superseded) && !heard:
		passed := max(m.Next(), fcnt+1) - fcnt - 1 // by a put
		for _, a := range notes {
			as.divide(a, nowMs, passed, nowMs+lengthOf(int64(passed), intervalMs))
		}
	case m.Is(record.Superseded):
		if fcnt < lowest {
			as.begin(r, nowMs)
		}
	case dates:
		if sinceMs := as.begin(r, zeroMs); b.isSet() && sinceMs < b.unixMs(nowMs) {
			putMs := b.unixMs(nowMs)
			clear(as.s.edit(r))
			as.s.Inherit(r, sinceMs, putMs, notes[0].station)
		}
	case intervalMs > 0 && !b.isSet(): // it is pending again, and its promotion will divide the silence afresh
		for _, a := range notes {
			as.s.countUnheard(a.dueFrom(a.counted-a.cleared), uint64(a.cleared))
			as.Remove(a.at)
		}
	}
}

// divide is for the first reading of a session that has been replaced. Its successor has the same note, and clears
// the end of it. So this one clears only what its own counters account for, from that reading up to its newest counter.
func (as Arrears) divide(a arrears, firstMs int64, passed uint32, newestMs int64) {
	before := uint32(dueIn(firstMs-a.sinceMs, a.stepMs))
	if before >= a.counted {
		return
	}
	earlier := a
	earlier.counted = before
	a.kind, a.sinceMs, a.counted = inSession, a.sinceMs+int64(before)*a.stepMs, a.counted-before
	as.goOn(a, passed, newestMs)
	as.add(earlier)
}

// goOn is for a session's newest reading. It and the counters that it skips are now delivered or lost, and so not unheard.
func (as Arrears) goOn(a arrears, skipped uint32, nowMs int64) {
	left := int64(a.counted - a.cleared)
	due := max((nowMs-a.sinceMs+a.stepMs/2)/a.stepMs-int64(a.cleared), 0)
	unsent := min(max(due-as.standFor(a, int64(skipped)+1), 0), left)
	if a.kind == beforeOther {
		as.s.accounts.Overview.mayWorsen(a.row)
	} else if as.s.of(a.row).isSet() { // its beat moves here, and expects the rest again
		due = left
	}
	as.advance(a, uint32(unsent), uint32(min(due, left)-unsent))
}

// pass is for counters that a put passes, which now count as lost.
func (as Arrears) pass(r table.Row, passed uint32) {
	for _, a := range as.of(r, inSession, handedOver, beforeOther) {
		readings := as.standFor(a, int64(passed))
		sent := min(readings, int64(a.counted-a.cleared))
		as.advance(a, 0, uint32(sent))
		passed -= uint32(scale(uint64(passed), uint64(sent), uint64(readings)))
	}
}

// standFor returns how many of the readings some counters account for. If the earlier interval was too short, that is several each.
func (as Arrears) standFor(a arrears, counters int64) int64 {
	return max(counters, (lengthOf(counters, as.s.sessions.IntervalMs(as.s.sessions.Rows.At(a.row)))+a.stepMs/2)/a.stepMs)
}

// advance goes past some readings that stay unheard, and then some that were sent.
func (as Arrears) advance(a arrears, unsent, sent uint32) {
	as.s.belated.add(a.dueFrom(a.cleared+unsent), unheardAt, uint64(sent))
	if a.cleared += unsent + sent; a.cleared < a.counted {
		as.update(a)
	} else {
		as.Remove(a.at)
	}
}
