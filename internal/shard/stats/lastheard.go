package stats

import (
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// An exact beat has the time and the station of its meter's last reading. One that a put or
// another session has moved has not, so its session keeps a note of them until its next reading.

// lastReading returns the note that a session has, or would get. It reports false if none is known.
func (hs Hearings) lastReading(r table.Row, nearMs int64) (_ arrears, known bool) {
	if b := hs.s.of(r); b.isSet() && b.is(beatExact) {
		return arrears{row: r, kind: lastHeard, sinceMs: b.unixMs(nearMs), station: hs.s.stationOf(b.station())}, true
	}
	return hs.last(r, lastHeard, lastHeardElsewhere)
}

// KeepLastReading must come before a beat is moved or cleared with no reading.
func (hs Hearings) KeepLastReading(r table.Row, nowMs int64) {
	if last, known := hs.lastReading(r, nowMs); known && nowMs > 0 {
		hs.noteLastReading(last)
	}
}

func (hs Hearings) noteLastReading(last arrears) {
	if was, has := hs.last(last.row, lastHeard, lastHeardElsewhere); !has || was.sinceMs < last.sinceMs {
		hs.forgetLastReading(last.row)
		hs.add(last)
	}
}

func (hs Hearings) forgetLastReading(r table.Row) { hs.drop(r, lastHeard, lastHeardElsewhere) }

// Erase forgets when and where an erased meter was heard. Its session keeps its row for days, and may be registered again.
func (hs Hearings) Erase(r table.Row) {
	hs.drop(r, lastHeard, lastHeardElsewhere, toPass)
	delete(hs.s.unpassed, r)
}

// afterInexact is for a reading that did not find an exact beat.
func (hs Hearings) afterInexact(r table.Row, m record.Session, first record.Report) {
	if b := hs.s.of(r); b.isSet() && b.is(beatExact) || m.Is(record.Superseded) || hs.s.sessions.IntervalMs(m) == 0 {
		hs.forgetLastReading(r)
	} else {
		hs.noteLastReading(arrears{row: r, kind: lastHeard, sinceMs: first.UnixMs(), station: first.Station()})
	}
}
