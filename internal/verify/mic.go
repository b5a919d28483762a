package verify

import (
	"math"

	"fernmoor.example/reweave/frame"
)

// micWraps are six weeks of readings. A meter's stored counter stands still for as long as its AppSKey is wrong.
const micWraps = 16

// FindMIC returns the counter with which an intact frame bears a meter's MIC. It is for explaining a failure, and never for a delivery.
func FindMIC(l *frame.Layout, data []byte, m Meter) (fcnt uint32, found bool) {
	counter, wraps := CounterOf(l, data), int64(micWraps)
	if m.Odds.remote() {
		wraps = 1
	}
	for wrap := range wraps {
		if guess := counter.guess(m.Next) + wrap*counter.wrap; guess <= math.MaxUint32 && l.Match(data, m.Session, uint32(guess)) != frame.NoMatch {
			return uint32(guess), true
		}
	}
	return 0, false
}

// LeadsToOtherVersion reports whether a frame that has borne only a meter's MIC has its tag in the other version, and may
// as well wait for a second frame. That trial is free, so it makes no more than an unpaid Hint. An old counter that is open may have no neighbour to come.
func LeadsToOtherVersion(l *frame.Layout, data []byte, m Meter, fcnt uint32) bool {
	return (fcnt >= m.Next || !m.open(fcnt)) && !NeedsOtherAppSKey(l, data, *m.Session, fcnt)
}

// NeedsOtherAppSKey reports whether a frame that bears a session's MIC fails its tag in every version.
func NeedsOtherAppSKey(l *frame.Layout, data []byte, s frame.Session, fcnt uint32) bool {
	for s.Version = 1; s.Version <= frame.Version; s.Version++ {
		if l.Verify(data, &s, fcnt) {
			return false
		}
	}
	return true
}
