package stats

import (
	"slices"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// A beat knows one interval, and one session. Readings that were due by another interval, or under the meter's other session,
// are counted as unheard for good. A session whose frames may disprove them has a note of them, and counts those as belated.

// arrears is that note. Few sessions have one, and none has two of a kind.
//
//	| session row (4) | kind (1) | type (2) | station (8) | since, Unix ms (8) | interval, s (4) | counted (4) | cleared (4) |
type arrears struct {
	row  table.Row
	kind arrearsKind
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

	arrearsBytes = 35
)

// arrearsTable has them by their sessions' rows.
type arrearsTable struct{ *table.Table }

func (t arrearsTable) find(r table.Row, kind arrearsKind) (at table.Row, found bool) {
	for at := range t.Find(uint64(r)) {
		if arrearsKind(t.At(at)[4]) == kind {
			return at, true
		}
	}
	return 0, false
}

func (t arrearsTable) get(r table.Row, kind arrearsKind) (arrears, bool) {
	at, found := t.find(r, kind)
	if !found {
		return arrears{}, false
	}
	c := codec.Cursor{Data: t.At(at)[5:]}
	return arrears{
		row: r, kind: kind, deviceType: le.Uint16(c.Take(2)), station: c.U64(),
		sinceMs: int64(c.U64()), stepMs: 1000 * int64(c.U32()), counted: c.U32(), cleared: c.U32(),
	}, true
}

func (t arrearsTable) put(a arrears) {
	t.drop(a.row, a.kind)
	row := le.AppendUint16(append(le.AppendUint32(make([]byte, 0, arrearsBytes), uint32(a.row)), byte(a.kind)), a.deviceType)
	row = le.AppendUint32(codec.AppendWords(row, a.station, uint64(a.sinceMs)), uint32(a.stepMs/1000))
	t.Add(le.AppendUint32(le.AppendUint32(row, a.counted), a.cleared))
}

func (t arrearsTable) drop(r table.Row, kind arrearsKind) {
	if at, found := t.find(r, kind); found {
		t.Remove(at)
	}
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

// Adopt notes what the meter's earlier session counts as unheard, now that it is replaced or ended. Doing so again clears nothing twice.
func (as Arrears) Adopt(r table.Row, earlier *control.Arrears, nowMs int64) {
	if earlier.GetIntervalS() == 0 || !as.s.accounts.Level.Has(levels.Arrears) {
		return
	}
	was, _ := as.get(r, beforeSession)
	a := arrears{row: r, kind: beforeSession, sinceMs: earlier.SinceUnixMs, stepMs: 1000 * int64(earlier.IntervalS), station: earlier.LastStation}
	if a.counted = uint32(OverdueAfter(nowMs-a.sinceMs, a.stepMs)); a.counted == 0 {
		return
	}
	a.cleared, a.deviceType = min(was.cleared, a.counted), as.s.accounts.typeNames.number(earlier.Type)
	as.put(a)
	m, b := record.Session(as.s.sessions.Rows.At(r)), as.s.of(r)
	if _, heard := as.s.accounts.FirstDelivered(r); heard && b.isSet() {
		as.s.Inherit(r, as.begin(a, m.Next()-1, b.unixMs(nowMs)), nowMs, a.station)
	}
}

// begin takes the time of one of a session's counters, and clears what was due from its counter 0 on.
// It returns the time after which the session's own readings were due.
func (as Arrears) begin(a arrears, fcnt uint32, sentMs int64) (sinceMs int64) {
	intervalMs := as.s.sessions.IntervalMs(as.s.sessions.Rows.At(a.row))
	zeroMs := sentMs - lengthOf(int64(fcnt), intervalMs)
	if standing := uint32(dueIn(zeroMs-a.sinceMs, a.stepMs)); standing < a.counted-a.cleared {
		as.s.belated.add(a.dueFrom(standing), unheardAt, uint64(a.counted-a.cleared-standing))
		a.cleared = a.counted - standing
		as.put(a)
	}
	if zeroMs <= a.sinceMs { // it has sent more often than it must
		return a.sinceMs
	}
	return zeroMs - intervalMs
}

func lengthOf(intervals, intervalMs int64) (ms int64) {
	return min(intervals, longestSilence/max(intervalMs, 1)) * intervalMs
}

// SetAside is StopExpecting for a session whose interval or type is about to change.
func (as Arrears) SetAside(r table.Row, nowMs int64) {
	defer as.s.StopExpecting(r, nowMs)
	m, b := record.Session(as.s.sessions.Rows.At(r)), as.s.of(r)
	if !as.s.accounts.Level.Has(levels.Arrears) || nowMs <= 0 || !b.isRetired() && (!b.isSet() || !b.is(beatKnown)) {
		return
	}
	o := as.s.silenceOrigin(m, b, nowMs)
	a := arrears{row: r, kind: inSession, sinceMs: b.unixMs(nowMs), stepMs: o.stepMs, station: o.station, deviceType: o.deviceType}
	if _, a.counted, _ = as.s.unheardOf(r, nowMs); b.isSet() {
		a.counted = uint32(overdueAt(b, nowMs, o.stepMs))
		if _, heard := as.s.accounts.FirstDelivered(r); !heard {
			a.kind = beforeSession
		}
	}
	if a.counted > 0 {
		as.put(a)
	}
}

// beforeTake must come before the rest of a reading's counting, since it may move the beat.
func (as Arrears) beforeTake(r table.Row, m record.Session, fcnt uint32, first record.Report) {
	b, nowMs := as.s.of(r), first.UnixMs()
	if fcnt == m.Next() && b.isSet() && b.is(beatExact) {
		return
	}
	if a, found := as.get(r, inSession); found && fcnt >= m.Next() {
		as.goOn(a, fcnt-m.Next(), nowMs)
	}
	a, found := as.get(r, beforeSession)
	if !found {
		return
	}
	intervalMs := as.s.sessions.IntervalMs(m)
	switch lowest, heard := as.s.accounts.FirstDelivered(r); {
	case !heard:
		if sinceMs := as.begin(a, fcnt, nowMs); b.isSet() && sinceMs < b.unixMs(nowMs) {
			putMs := b.unixMs(nowMs)
			clear(as.s.edit(r))
			as.s.Inherit(r, sinceMs, putMs, a.station)
		}
	case fcnt < lowest && intervalMs == 0: // nothing else says when it began
		as.begin(a, fcnt, nowMs)
	case intervalMs > 0 && !b.isSet() && !m.Is(record.Superseded): // it is pending again, and its promotion will divide the silence afresh
		as.s.countUnheard(a.dueFrom(a.counted-a.cleared), uint64(a.cleared))
		as.drop(r, beforeSession)
	}
}

// goOn is for a session's newest reading. It and the counters that it skips are now delivered or lost, and so not unheard.
func (as Arrears) goOn(a arrears, skipped uint32, nowMs int64) {
	left := int64(a.counted - a.cleared)
	due := max((nowMs-a.sinceMs+a.stepMs/2)/a.stepMs-int64(a.cleared), 0)
	unsent := min(max(due-as.standFor(a, int64(skipped)+1), 0), left)
	if as.s.of(a.row).isSet() { // its beat moves here, and expects the rest again
		due = left
	}
	as.advance(a, uint32(unsent), uint32(min(due, left)-unsent))
}

// pass is for counters that a put passes, which now count as lost.
func (as Arrears) pass(r table.Row, passed uint32) {
	if a, found := as.get(r, inSession); found {
		as.advance(a, 0, uint32(min(as.standFor(a, int64(passed)), int64(a.counted-a.cleared))))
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
		as.put(a)
	} else {
		as.drop(a.row, a.kind)
	}
}

// Free must come before a session's row is freed.
func (s *Schedule) Free(r table.Row) {
	s.StopExpecting(r, 0)
	for _, at := range slices.Collect(s.arrears.Find(uint64(r))) {
		s.arrears.Remove(at)
	}
}
