package stats

import (
	"maps"
	"slices"

	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Hearings let one beat serve a meter, whichever of its sessions it sends in. The beat is the current session's. A replaced
// or pending one, which is usually in another shard, notes when it was heard, and its leader passes that on.
//
// A shard cannot tell whether a pending session's meter has a current one. So that has a beat from its first reading until its leader has found out.
type Hearings struct {
	s *Schedule
	arrearsTable
}

// Hearings returns that part of a Schedule.
func (s *Schedule) Hearings() Hearings { return Hearings{s, s.arrears} }

// slotsIn returns how many readings are due in some time, if it ends with one.
func slotsIn(lengthMs, intervalMs int64) uint32 {
	return uint32((min(max(lengthMs, 0), longestSilence) + intervalMs/2) / intervalMs)
}

// isOffBeat reports whether a reading leaves its session's beat alone: another session has the meter's, or has been heard since.
func (hs Hearings) isOffBeat(r table.Row, first record.Report) bool {
	if !hs.s.of(r).isSet() {
		return hs.has(r, besideCurrent)
	}
	last, has := hs.last(r, lastHeardElsewhere)
	return has && first.UnixMs() < last.sinceMs && !first.TimeUncertain()
}

// noteReplaced is for a replaced session's newest reading. Of the counters up to it, so many have not been counted as belated.
func (hs Hearings) noteReplaced(r table.Row, m record.Session, counters uint32, first record.Report) {
	if hs.has(r, inSession, handedOver) { // which count them as belated
		counters = 0
	} else if _, heard := hs.s.accounts.FirstDelivered(r); !heard { // those below it are not lost
		counters = min(counters, 1)
	}
	hs.note(r, m, counters, first)
}

// notePending is for any reading of a session that has an interval, and no exact beat or some notes.
func (hs Hearings) notePending(r table.Row, m record.Session, fcnt uint32, first record.Report) {
	b, intervalMs := hs.s.of(r), hs.s.sessions.IntervalMs(m)
	switch beside := hs.has(r, besideCurrent); {
	case !beside && b.isSet():
		return
	case !beside:
		hs.add(arrears{row: r, kind: besideCurrent})
	}
	var counters uint32
	if _, heard := hs.s.accounts.FirstDelivered(r); !heard { // it is told to count the lower ones as early
		counters = min(fcnt, mostOwed) + 1
	} else if fcnt >= m.Next() {
		counters = fcnt - m.Next() + 1
	} else if hs.has(r, toPass) {
		return
	}
	if b.isSet() { // which counts this silence itself
		counters = max(counters, slotsIn(first.UnixMs()-b.unixMs(first.UnixMs()), intervalMs))
	}
	hs.note(r, m, counters, first)
}

// note lengthens a session's last hearing, unless a silence lies between that and this reading.
func (hs Hearings) note(r table.Row, m record.Session, counters uint32, first record.Report) {
	a := arrears{row: r, kind: toPass, sinceMs: first.UnixMs(), stepMs: hs.s.sessions.IntervalMs(m), counted: counters, station: first.Station()}
	if a.stepMs == 0 {
		return
	}
	if was, has := hs.last(r, toPass); has && (was.counted == 0 || slotsIn(a.sinceMs-was.sinceMs, a.stepMs) <= counters) {
		hs.Remove(was.at)
		a.sinceMs, a.counted = max(a.sinceMs, was.sinceMs), a.counted+was.counted
	}
	hs.add(a)
	hs.s.unpassed[r] = true
}

// Bequeath must come before a session is replaced. Its successor learns of the meter's last reading.
func (hs Hearings) Bequeath(r table.Row, nowMs int64) {
	if last, known := hs.lastReading(r, nowMs); known && nowMs > 0 && !hs.has(r, toPass) {
		last.kind = toPass
		hs.add(last)
		hs.s.unpassed[r] = true
	}
	hs.forgetLastReading(r)
}

// AnyUnpassed reports whether some session has hearings.
func (hs Hearings) AnyUnpassed() bool { return len(hs.s.unpassed) > 0 }

// Unpassed returns those sessions, in order.
func (hs Hearings) Unpassed() []table.Row { return slices.Sorted(maps.Keys(hs.s.unpassed)) }

// Of returns a session's hearings, oldest first.
func (hs Hearings) Of(r table.Row) (all []*commandpb.Hearing) {
	for _, a := range hs.of(r, toPass) {
		all = append(all, &commandpb.Hearing{UnixMs: a.sinceMs, Station: a.station, Counters: a.counted, OnlyNews: a.stepMs == 0})
	}
	return all
}

// Hear tells a session of readings in another of its meter's. A repeat changes nothing.
func (hs Hearings) Hear(r table.Row, h *commandpb.Hearing, nowMs int64) {
	s, m, heardMs := hs.s, record.Session(hs.s.sessions.Rows.At(r)), min(h.GetUnixMs(), nowMs)
	b, intervalMs := s.of(r), s.sessions.IntervalMs(m)
	for _, a := range hs.of(r, beforeJoin, beforeOther, betweenOthers) {
		hs.fill(a, heardMs, h.GetCounters())
	}
	if !b.isSet() || heardMs <= 0 {
		return
	}
	lastMs := b.unixMs(nowMs)
	if moves := !h.OnlyNews && heardMs >= lastMs+tickMs; moves {
		slots := slotsIn(heardMs-lastMs, intervalMs)
		if unheard := slots - min(slots, h.Counters); unheard > 0 && b.is(beatKnown) {
			o := s.silenceOrigin(m, b, nowMs)
			s.countUnheard(o, uint64(unheard))
			a := arrears{row: r, kind: betweenOthers, sinceMs: lastMs, stepMs: intervalMs, counted: unheard, station: o.station, deviceType: o.deviceType}
			if _, heard := s.accounts.FirstDelivered(r); heard {
				a.kind = beforeOther
			}
			if h.Counters > 0 { // a station may still hold them. Otherwise the hearing is of a backlog that has come.
				hs.add(a)
				s.accounts.Overview.forget(r)
			}
		}
		inherited := uint32(b.inherited())
		s.edit(r).set(heardMs, s.numberOf(h.Station), beatKnown|uint16(inherited-min(inherited, slots)))
	} else if b.is(beatExact) {
		return
	} else if b.station() == 0 && h.Station != 0 {
		le.PutUint16(s.edit(r)[4:], s.numberOf(h.Station))
	}
	hs.noteLastReading(arrears{row: r, kind: lastHeardElsewhere, sinceMs: heardMs, station: h.Station})
}

// fill is for a hearing that comes after a later session has counted the silence in which it lies.
func (hs Hearings) fill(a arrears, heardMs int64, counters uint32) {
	slots := slotsIn(heardMs-a.sinceMs, a.stepMs)
	from, to := max(a.cleared, slots-min(slots, counters)), min(slots, a.counted)
	if from < to || counters == 0 && slots == to && to > a.cleared {
		hs.s.Arrears().advance(a, from-a.cleared, to-from)
		hs.s.accounts.Overview.forget(a.row)
	}
}

// Passed drops those of a session's hearings that have not grown since they were read. told says that another session has got them, and so has the beat.
func (hs Hearings) Passed(r table.Row, passed []*commandpb.Hearing, told bool, nowMs int64) {
	for _, a := range hs.of(r, toPass) {
		if slices.ContainsFunc(passed, func(h *commandpb.Hearing) bool { return h.GetUnixMs() == a.sinceMs && h.GetCounters() == a.counted }) {
			hs.Remove(a.at)
		}
	}
	if !hs.has(r, toPass) {
		delete(hs.s.unpassed, r)
	}
	if !told {
		hs.drop(r, besideCurrent)
	} else if hs.has(r, besideCurrent) && hs.s.of(r).isSet() { // it has not become current meanwhile
		hs.KeepLastReading(r, nowMs)
		hs.s.StopExpecting(r, 0)
	}
}

func (hs Hearings) loaded() {
	clear(hs.s.unpassed)
	for at := range table.Row(hs.Rows()) {
		if a := hs.At(at); !table.IsFree(a) && arrearsKind(a[4]) == toPass {
			hs.s.unpassed[table.Row(le.Uint32(a))] = true
		}
	}
}
