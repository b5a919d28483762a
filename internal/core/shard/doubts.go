package shard

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/core/verify"
)

// What a shard knows of plain meters whose counters jump: which are overdue, so
// that one frame is enough, and which have a kept frame that waits for a second.

// heardUnit is the step of a session's time of hearing, which wraps after 42 days.
const heardUnit = 4 * time.Hour

func (s session) hear(clock time.Duration) { s[heardAt] = byte(clock / heardUnit) }

// overdue reports whether a plain meter has been silent for 4 to 8 hours, in which it may have sent
// verify.PlainStep frames, or has lately been heard at most one time in four.
func (s session) overdue(clock time.Duration) bool {
	heard, sent := bits.OnesCount64(le.Uint64(s[24:]))+bits.OnesCount64(le.Uint64(s[32:])), int(s[trackedAt])
	seldom := heard > 0 && sent >= verify.PlainStep && 4*heard <= sent
	return s.sendsOnlyPlain() && (seldom || s.unitsSinceHeard(clock) >= overdueUnits)
}

// A meter that is heard, jumps and falls silent was not overdue when its last frame came, and sends
// no second. So its address gets another look once it has been silent for silentUnits. That look is set
// off by the silence and not by a match, so the frames that fail pay for the ones that are believed.
const (
	overdueUnits, silentUnits = 2, 3
	// silenceRound passes each session twice in a unit, so that an election may skip some.
	silenceRound = heardUnit / 2
)

// unitsSinceHeard wraps, as the time of hearing does.
func (s session) unitsSinceHeard(clock time.Duration) byte { return byte(clock/heardUnit) - s[heardAt] }

// seekSilent goes on round the sessions, to a place that the clock gives.
func (l *Leader) seekSilent(clock time.Duration) {
	s, rows := l.state, int64(l.state.sessions.rows)
	place := func(clock time.Duration) int64 {
		return int64(clock/time.Second) * rows / int64(silenceRound/time.Second)
	}
	from, to := place(max(l.keeper.soughtAt, clock-silenceRound)), place(clock)
	l.keeper.soughtAt = clock
	for at := from; at < to && s.kept.Waiting > 0; at++ {
		if m := session(s.sessions.at(row(at % rows))); m.unitsSinceHeard(clock) == silentUnits && m.sendsOnlyPlain() && m.live() {
			l.markDue(dueAddr(m.addr()))
		}
	}
}

// withSilences returns the meters for one kept frame. It marks those that were
// last heard shortly before the frame came, and have been silent since.
func (s *State) withSilences(meters []verify.Meter, offset uint64, clock time.Duration) []verify.Meter {
	shared := true
	for i := range meters {
		m := session(s.sessions.at(row(meters[i].ID)))
		if !m.sendsOnlyPlain() || m.unitsSinceHeard(clock) < silentUnits {
			continue
		}
		if came := s.kept.stretchTimeOf(offset); m.unitsSinceHeard(came) < overdueUnits || m.unitsSinceHeard(came+stretchTime) == 0 {
			if shared {
				meters, shared = slices.Clone(meters), false
			}
			meters[i].FellSilent = true
		}
	}
	return meters
}

// doubt is the highest counter of a session's kept plain frames that match, and must wait.
type doubt struct{ fcnt, untilMinutes uint32 }

func (g openGaps) Doubted(meter uint32) (uint32, bool) {
	d, ok := g.kept.doubts[row(meter)]
	return d.fcnt, ok
}

func (l *Leader) noteDoubts(matches []verify.Match) {
	for _, m := range matches {
		if known, ok := l.state.kept.doubts[row(m.Meter)]; !ok || known.fcnt != m.FCnt {
			l.keptStep(keptDoubt, le.AppendUint32(le.AppendUint32(nil, m.Meter), m.FCnt), nil)
		}
	}
}

func (k *kept) doubt(r row, fcnt uint32, clock time.Duration) {
	if k.doubts == nil {
		k.doubts = map[row]doubt{}
	}
	k.doubts[r] = doubt{fcnt, minutes(clock + KeepFor)}
}

func (s *State) forgetDoubts() {
	maps.DeleteFunc(s.kept.doubts, func(r row, d doubt) bool {
		return d.untilMinutes < minutes(s.clock) || int(r) >= s.sessions.rows || s.counter(r, d.fcnt) != counterOpen
	})
}

// appendDoubts appends a counted list, each | row (4) | counter (4) | until, minutes (4) |.
func (k *kept) appendDoubts(dst []byte) []byte {
	dst = appendWords(dst, uint64(len(k.doubts)))
	for _, r := range slices.Sorted(maps.Keys(k.doubts)) {
		dst = le.AppendUint32(le.AppendUint32(le.AppendUint32(dst, uint32(r)), k.doubts[r].fcnt), k.doubts[r].untilMinutes)
	}
	return dst
}

func (k *kept) readDoubts(c *cursor) {
	k.doubts = map[row]doubt{}
	c.counted(func() {
		r := row(c.u32())
		k.doubts[r] = doubt{c.u32(), c.u32()}
	})
}
