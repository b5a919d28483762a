package retry

import (
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/verify"
)

// A plain frame's MIC is short, so one whose counter has jumped waits for a second, unless its meter is overdue.
//
// A meter that is heard, jumps and falls silent was not overdue when its last frame came, and sends
// no second. So its address gets further looks once it has been silent for silentUnits. They are set
// off by the silence and not by a match, so the frames that fail pay for the ones that are believed.
const (
	overdueUnits, silentUnits = 2, 3
	// The looks go on, since the bucket may be low at the first, until all the frames that they are for have expired.
	lastUnit = overdueUnits + byte(kept.For/record.HeardUnit)
	// silenceRound passes each session twice in a unit, so that an election may skip some.
	silenceRound = record.HeardUnit / 2
)

// IsOverdue reports whether a plain meter has been silent for 4 to 8 hours, in which it may have sent
// verify.PlainStep frames, or has lately been heard at most one time in four.
// Its counters from before its horizon do not count. That lies outside its row, so it is read last.
func IsOverdue(m record.Session, clock time.Duration, horizon func() uint32) bool {
	heard := uint32(m.DeliveredInWindow())
	seldomIn := func(sent uint32) bool { return heard > 0 && sent >= verify.PlainStep && 4*heard <= sent }
	return m.SendsOnlyPlain() && (seldomIn(uint32(m.Tracked())) && seldomIn(m.Next()-horizon()) || m.UnitsSinceHeard(clock) >= overdueUnits)
}

// seekSilent goes on round the sessions, to a place that the clock gives.
func (q *Queue) seekSilent() {
	clock, rows := q.clock(), int64(q.shard.Sessions.Rows())
	place := func(clock time.Duration) int64 {
		return int64(clock/time.Second) * rows / int64(silenceRound/time.Second)
	}
	from, to := place(max(q.soughtAt, clock-silenceRound)), place(clock)
	q.soughtAt = clock
	for at := from; at < to && q.shard.Kept.Counts().Waiting > 0; at++ {
		m := q.shard.Sessions.At(table.Row(at % rows))
		switch units := m.UnitsSinceHeard(clock); {
		case units < silentUnits || !m.Live():
		case !m.SendsOnlyPlain():
			q.savings.queue(m.Addr())
		case units <= lastUnit:
			q.markDue(m.Addr(), 0)
		}
	}
}

// withSilences returns the meters for one kept frame. It marks those that were
// last heard shortly before the frame came, and have been silent since.
func (k *rounds) withSilences(meters []verify.Meter, offset uint64) []verify.Meter {
	clock, shared := k.clock(), true
	for i := range meters {
		m := k.shard.Sessions.At(table.Row(meters[i].ID))
		if !m.SendsOnlyPlain() || m.UnitsSinceHeard(clock) < silentUnits {
			continue
		}
		if came := k.shard.Kept.AddedAt(offset); m.UnitsSinceHeard(came) < overdueUnits || m.UnitsSinceHeard(came+kept.StretchTime) == 0 {
			if shared {
				meters, shared = slices.Clone(meters), false
			}
			meters[i].FellSilent = true
		}
	}
	return meters
}

// noteUnconfirmed stores the matches that must wait for a second frame. After a meter's first, its
// address gets one more look, for the frames that have come since this one began.
func (k *rounds) noteUnconfirmed(addr frame.DevAddr, matches []verify.Match) {
	for _, m := range matches {
		known, ok := k.shard.Kept.Unconfirmed(table.Row(m.Meter))
		if !ok || known != m.FCnt {
			k.leader.Write(entry.Step{Code: entry.NoteUnconfirmed, Proof: entry.Proof{Session: table.Row(m.Meter), FCnt: m.FCnt}})
		}
		if !ok && k.noted.Add(nil, uint64(addr), uint64(m.FCnt)+1) {
			k.noted.Add(nil, uint64(addr), 0)
			k.markDue(addr, 0)
		}
	}
}
