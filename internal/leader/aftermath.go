package leader

import (
	"cmp"
	"math/bits"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/entry"
)

// aftermath gives live copies a second pass while an outage, or its end, spoils their first search. That happens in four ways:
//
//   - The search is hampered: their meter's shard or their gatherer does not answer.
//   - The reading before theirs is still in a station's spool, so they are predicted from one that is hours old.
//   - The models have yet to learn of a leap.
//   - A backlog has the search cut short.
//
// The pass is in the log, and a new leader learns the rest from its first few dozen copies. All times are on the shard's clock.
type aftermath struct {
	late         uint64        // a bit for each of the last 64 held copies
	drainsUntil  time.Duration // unless more of the backlog comes
	leapingSince time.Duration // or 0
	spoiltUntil  time.Duration // by then, each copy whose search was spoilt has its verdict
	waitingSince time.Duration // of the passes, or 0
	written      uint64        // stepsWritten, as of the last note
	begun        uint64        // and as of the last step that begins passes, which ends a note's force
}

const (
	// A backlog drains while it has leastLate of those copies, and live readings overtake it. One station's
	// backlog is far less in a large fleet, and is not worth searching all the others' noise again.
	leastLate, drainPauses = 16, 5 * time.Second
	learningTakes          = 20 * time.Second
	// mostForBacklog leaves a pass half of the hour for which bookmarks wait. By then most meters have sent again, which predicts nearly as well.
	mostForBacklog = 30 * time.Minute
)

// noteHeld takes whether a damaged copy came late. Intact ones do not say so, and their times are by other nodes' clocks.
func (a *aftermath) noteHeld(late bool) {
	if a.late <<= 1; late {
		a.late |= 1
	}
}

// noteReading takes how far above the next counter a reading's was.
func (a *aftermath) noteReading(lead int32, clock time.Duration) {
	if lead < 0 && bits.OnesCount64(a.late) >= leastLate {
		a.drainsUntil, a.waitingSince = clock+drainPauses, cmp.Or(a.waitingSince, clock) // though its node may be too busy to ask for the passes
	}
}

// tick must come before any copies are given up.
func (a *aftermath) tick(t *term, clock time.Duration, pace Pace) {
	leaping := t.drift.leaping > 0 && t.drift.alike
	hampered := t.Hampered != nil && t.Hampered()
	if lastsUnder(learningTakes, leaping, &a.leapingSince, clock) || hampered || clock < a.drainsUntil || t.drift.lagging > 0 && pace.Choosy {
		a.spoiltUntil = clock + timing.HoldAtMost
	}
	noted := t.shard.Passes.GathersAll()
	if applied := t.stepsWritten - t.stepBytes; applied < max(a.written, a.begun) {
		noted = a.written > a.begun
	}
	if clock < a.spoiltUntil && !noted && t.shard.Held.First() < t.shard.Held.End() {
		t.step(entry.Step{Code: entry.NoteSpoilt})
		a.written = t.stepsWritten
	}
}

func (a *aftermath) beginPasses(t *term) {
	t.step(entry.Step{Code: entry.BeginPasses})
	a.begun = t.stepsWritten
}

// awaitsBacklog reports whether one drains for which the passes have not yet run out of patience.
func (a *aftermath) awaitsBacklog(clock, patience time.Duration) bool {
	return lastsUnder(min(patience, mostForBacklog), clock < a.drainsUntil, &a.waitingSince, clock)
}

// lastsUnder reports whether a condition holds, and has done so for less than some time. It keeps the start of that in since.
func lastsUnder(most time.Duration, holds bool, since *time.Duration, clock time.Duration) bool {
	if *since = cmp.Or(*since, clock); !holds {
		*since = 0
	}
	return holds && clock-*since < most
}
