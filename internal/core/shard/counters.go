package shard

import (
	"math"
	"math/bits"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/verify"
)

// A session's row knows its last 128 counters. At the second level the gaps know
// which earlier ones are unused, and the digests which frames the latest ones were.

// counter returns the state of a session's counter.
func (s *State) counter(r row, fcnt uint32) counterState {
	state := session(s.sessions.at(r)).counter(fcnt)
	if state == counterClosed && s.gaps.isOpen(r, fcnt) {
		return counterOpen
	}
	return state
}

// keepGaps must come before a session's next counter is raised. It keeps open the
// unused counters that this pushes out of the window, or passes over.
func (s *State) keepGaps(r row, next uint32) {
	m := session(s.sessions.at(r))
	if !s.modern() || next <= max(m.next(), windowBits) {
		return
	}
	bottom, accountedFrom := next-windowBits, m.accountedFrom()
	for from := m.bottom(); from < bottom; {
		to := m.endOfOpenRun(from, bottom)
		if to > from {
			s.gaps.open(r, from, to, m.unusedInWindow(), s.clock)
			s.gaps.trim(r, s.totals.sessions, s.clock, func(of row, end uint32) {
				if of == r { // whose window has yet to move
					accountedFrom = max(accountedFrom, end)
				} else {
					s.gapDropped(of, end)
				}
			})
		}
		from = to + 1
	}
	session(s.sessions.editVolatile(r)).account(accountedFrom, max(bottom, m.bottom()))
}

// bottom returns the lowest counter that the window tracks.
func (s session) bottom() uint32 { return s.next() - uint32(s[trackedAt]) }

// accountedFrom returns the counter from which on none is closed without a reading.
func (s session) accountedFrom() uint32 { return s.bottom() - uint32(le.Uint16(s[accountedAt:])) }

func (s session) account(from, bottom uint32) {
	le.PutUint16(s[accountedAt:], uint16(min(bottom-min(from, bottom), math.MaxUint16)))
}

// gapDropped notes that a session's counters before end may have been closed unused.
func (s *State) gapDropped(r row, end uint32) {
	m := session(s.sessions.editVolatile(r))
	m.account(max(m.accountedFrom(), end), m.bottom())
}

// endOfOpenRun returns the first counter, from one in the window on, that is not open. It stops at limit.
func (s session) endOfOpenRun(from, limit uint32) uint32 {
	for fcnt := from; fcnt < min(limit, s.next()); fcnt++ {
		if s.counter(fcnt) != counterOpen {
			return fcnt
		}
	}
	return limit
}

func (s session) unusedInWindow() int {
	return int(s[trackedAt]) - bits.OnesCount64(le.Uint64(s[24:])) - bits.OnesCount64(le.Uint64(s[32:]))
}

// useCounter marks an open counter as delivered with a standard frame.
func (s *State) useCounter(r row, fcnt uint32, phy []byte, recovered bool) {
	s.slideWindow(r, fcnt+1) // which does nothing for the highest counter
	m := session(s.sessions.editVolatile(r))
	if m.counter(fcnt) == counterClosed {
		s.gaps.fill(r, fcnt, s.clock)
		s.gaps.trim(r, s.totals.sessions, s.clock, s.gapDropped)
	}
	m.deliver(fcnt, phy[len(phy)-1], recovered)
	if s.modern() {
		s.digests.add(r, m, fcnt, digestOf(phy))
		if fcnt+1 == m.next() { // a backlog says nothing of where the counter is now
			m.hear(s.clock)
		}
	}
}

// whyUndelivered returns the reason for a verified frame whose counter is not
// open, or none if it is a copy of the frame that was delivered.
func (s *State) whyUndelivered(r row, fcnt uint32, phy []byte) api.Reason {
	m, micEnd := session(s.sessions.at(r)), phy[len(phy)-1]
	state := m.counter(fcnt)
	var reset, same, known bool
	if s.modern() {
		same, known = s.digests.compare(r, m, fcnt, digestOf(phy))
		reset = known && !same || !known && m.showsReset(fcnt, micEnd)
	} else {
		reset, same = m.looksReset(fcnt, micEnd), state == counterDelivered
	}
	switch {
	case reset:
		s.sessions.editVolatile(r)[flagsAt] |= flagReset
		return api.Reason_REASON_COUNTER_RESET
	case same:
		return api.Reason_REASON_UNSPECIFIED
	case state == counterDelivered, s.modern() && fcnt >= m.accountedFrom(), s.final() && s.wasPaid(r, fcnt):
		return api.Reason_REASON_COUNTER_USED
	}
	return api.Reason_REASON_COUNTER_TOO_OLD
}

// showsReset reports whether a frame with a used counter, and no digest to
// compare it with, comes from a meter that began counting again.
func (s session) showsReset(fcnt uint32, micEnd byte) bool {
	const (
		small    = 16
		daysBack = 512 // counters: further than a backlog reaches
	)
	switch {
	case fcnt < 2 && s[digestsAt+fcnt] != 0:
		return s[digestsAt+fcnt] != micEnd
	case s.is(flagReset):
		return true
	}
	joinedLate := s[digestsAt] == 0 && s[digestsAt+1] == 0
	return joinedLate && fcnt < small && s.next()-fcnt > daysBack
}

// openGaps tells package verify which counters are open. A meter's ID is its row.
type openGaps struct{ *State }

func (g openGaps) Open(meter, fcnt uint32) bool { return g.counter(row(meter), fcnt) == counterOpen }

func (g openGaps) Matching(meter uint32, layout *frame.Layout, data []byte, limit int) []uint32 {
	return g.openBehind(row(meter), layout, data, limit)
}

// meterOf returns a session for package verify, but for its keys.
func (s *State) meterOf(r row) verify.Meter {
	m := session(s.sessions.at(r))
	return verify.Meter{
		ID: uint32(r), Next: m.next(), Gaps: openGaps{s},
		Unproven: m.counter(m.next()-1) != counterDelivered, CounterUnknown: m.is(flagCounterUnknown),
	}
}

// openBehind returns a session's unused counters below its window that an intact
// frame may have, newest first, and at most limit of them.
func (s *State) openBehind(r row, layout *frame.Layout, data []byte, limit int) []uint32 {
	return s.gaps.matching(r, layout.Counter(data), 1<<layout.CounterBits(), limit)
}
