package stats

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// The readings that were overdue when a session was replaced count as unheard, often in its successor's shard. A station's
// backlog may still bring them. Shards send each other nothing, so this one counts them as belated, and a sum over all takes them off.

// isRetired reports whether a beat is that of a replaced or ended session. It owes nothing, and counts the readings that may yet be belated.
func (b beat) isRetired() bool { return b != nil && b.is(beatExact) && !b.is(beatKnown) }

// belated has accounts of its own, with those as the unheard readings, the ones that a restore has learnt of as the delivered, and unchecked copies as the rescued.
// They never fall, so a sealed shard keeps them all.
type belated struct{ types, stations dailyTotals }

func newBelated() belated {
	b := belated{newDailyTotals(), newDailyTotals()}
	b.types.leastDays, b.stations.leastDays = leastDays, leastDays
	return b
}

func (b *belated) add(o origin, f figure, readings uint64) {
	o.shareOut(readings, func(d day, n uint64) {
		b.types.open(uint64(o.deviceType), d).add(f, n)
		b.stations.open(o.station, d).add(f, n)
	})
}

func (b *belated) total(f figure) (readings uint64) {
	b.types.between(0, 0, func(a account) { readings += a.get(f) })
	return readings
}

func (a account) belatedTally() *api.Tally {
	return &api.Tally{Belated: a.get(unheardAt), Witnessed: a.get(deliveredAt), UncheckedCopies: a.get(rescuedAt)}
}

// Retire is StopExpecting for a session that is being replaced or ended. Its successor counts the readings that were due after untilMs.
func (s *Schedule) Retire(r table.Row, untilMs, nowMs int64) {
	b := s.of(r)
	if !b.isSet() {
		return
	}
	known, sinceMs, station := b.is(beatKnown), b.unixMs(nowMs), b.station()
	overdue := overdueAt(b, nowMs, s.sessions.IntervalMs(s.sessions.Rows.At(r)))
	s.StopExpecting(r, untilMs)
	if known && nowMs > 0 && overdue > 0 {
		s.edit(r).set(sinceMs, station, beatExact|uint16(min(overdue, mostOwed)))
	}
}

// Return must follow the put of a session that had ended, which has passed some counters. If it is to go on with its own silence,
// the readings that it left unheard are overdue again, but for those that now count as lost. So its backlog, or a gap, counts only once.
func (s *Schedule) Return(r table.Row, passed uint32, nowMs int64, goesOn bool) {
	if !s.of(r).isRetired() {
		return
	}
	silence := s.LeftSilence(r, passed, nowMs)
	if goesOn = goesOn && silence != nil; goesOn {
		s.HandOver(r, nowMs)
		if o, left, _ := s.unheardOf(r, nowMs); passed > left { // those are lost before they are overdue
			silence.SinceUnixMs = min(silence.SinceUnixMs+lengthOf(int64(passed-left), o.stepMs), nowMs)
		}
	}
	if s.StopExpecting(r, 0); goesOn {
		s.Inherit(r, silence.SinceUnixMs, nowMs, silence.LastStation)
	}
}

// unheardOf returns the readings that a retired session left unheard. It reports false if there is no telling when they were due.
func (s *Schedule) unheardOf(r table.Row, nowMs int64) (o origin, left uint32, ok bool) {
	b := s.of(r)
	if !b.isRetired() {
		return o, 0, false
	}
	o = s.silenceOrigin(s.sessions.Rows.At(r), b, nowMs)
	return o, uint32(le.Uint16(b[6:]) & mostOwed), o.stepMs > 0 && nowMs > 0
}

// LeftSilence returns one in which those of an ended session are overdue again, but for some that a put has passed. It may return nil.
func (s *Schedule) LeftSilence(r table.Row, passed uint32, nowMs int64) *api.Silence {
	o, left, ok := s.unheardOf(r, nowMs)
	if !ok {
		return nil
	}
	passed = min(left, passed)
	silenceMs := max(nowMs-s.of(r).unixMs(nowMs)-int64(passed)*o.stepMs, 0)
	silenceMs = min(silenceMs, lagMs+int64(left-passed+1)*o.stepMs) // none was due while it had ended
	return &api.Silence{SinceUnixMs: nowMs - silenceMs, LastStation: o.station, Heritable: true}
}

// HandOver takes those back, since a session has inherited that silence and counts them again.
func (s *Schedule) HandOver(r table.Row, nowMs int64) {
	if o, left, ok := s.unheardOf(r, nowMs); ok {
		s.belated.add(o, unheardAt, uint64(left))
	}
}

// PassRetired is for a put that passes some counters of a replaced session. They now count as lost, and so not as unheard.
func (s *Schedule) PassRetired(r table.Row, passed uint32, nowMs int64) {
	if _, heard := s.accounts.FirstDelivered(r); !heard || passed == 0 {
		return
	}
	if o, left, ok := s.unheardOf(r, nowMs); ok {
		b, sent := s.edit(r), min(left, passed)
		b.set(b.unixMs(nowMs)+int64(sent)*o.stepMs, b.station(), beatExact|uint16(left-sent))
		s.belated.add(o, unheardAt, uint64(sent))
	}
}

// beforeReplaced is for a replaced session's reading. It and the counters that it passes are now delivered or lost, and so not unheard.
func (s *Schedule) beforeReplaced(r table.Row, m record.Session, fcnt uint32, first record.Report) {
	b, nowMs := s.of(r), first.UnixMs()
	if fcnt < m.Next() {
		return
	} else if !b.isRetired() {
		s.Hearings().noteReplaced(r, m, fcnt-m.Next()+1, first)
		return
	}
	o, left := s.silenceOrigin(m, b, nowMs), int64(le.Uint16(b[6:])&mostOwed)
	due := min(max(nowMs-b.unixMs(nowMs)+o.stepMs/2, 0)/o.stepMs, left)
	sent := min(due, int64(fcnt-m.Next())+1)
	s.edit(r).set(b.unixMs(nowMs)+due*o.stepMs, b.station(), beatExact|uint16(left-due))
	o.firstMs += (due - sent) * o.stepMs
	s.belated.add(o, unheardAt, uint64(sent))
	s.Hearings().noteReplaced(r, m, fcnt-m.Next()+1-uint32(sent), first)
}
