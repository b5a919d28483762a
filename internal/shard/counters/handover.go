package counters

import (
	"time"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A handover closes counters on a list's word alone, so an operator may correct it. That is the one way in which a closed
// counter opens, and is safe only while the set is known to have given no reading but to the kept frames that keptOnly lists.
// The row says so by a mark in place of its micEnds, which have no use before a reading. Whatever else closes a counter takes it away.

var onlyHandedOver = [2]byte{0xff, 0xff}

func (w window) hasHandoversMark() bool {
	return [2]byte(w.micEnds()) == onlyHandedOver && w.DeliveredInWindow() == 0
}

func (w window) isOnlyHandedOver() bool { return w.hasHandoversMark() && !w.Is(record.HeardEarlier) }

// settleHandover must come before counters close for another reason. HeardEarlier may have been set for the very reading that is being taken.
func settleHandover(s *Sets, r table.Row) {
	if s.at(r).hasHandoversMark() {
		clear(s.edit(r).micEnds())
	}
}

// NoteHandover follows Begin for an address and network key that are new to the cluster.
func NoteHandover(s *Sets, r table.Row) {
	if s.at(r).Next() > record.WindowBits {
		copy(s.edit(r).micEnds(), onlyHandedOver[:])
	}
}

// HandOverAgain opens a session's counters from one on, if that lies a whole window below those that
// a handover has closed, and no reading has borne them out. It stops above any kept frame's reading. It reports whether it did.
func HandOverAgain(s *Sets, r table.Row, next uint32, clock time.Duration) bool {
	return handOverAgain(s, r, next, record.WindowBits, clock)
}

// ReopenTo is HandOverAgain for a counter that a lost cluster delivered. If only a handover
// has closed it here, that cluster had corrected the handover, and had it and all above it open.
func ReopenTo(s *Sets, r table.Row, delivered uint32, clock time.Duration) bool {
	return s.State(r, delivered) == Forgotten && handOverAgain(s, r, delivered, 0, clock)
}

func handOverAgain(s *Sets, r table.Row, next, margin uint32, clock time.Duration) bool {
	if !s.at(r).isOnlyHandedOver() {
		return false
	}
	was := s.copyOf(r)
	if taken := was.keptOnly.taken; len(taken) > 0 {
		next = max(next, taken[len(taken)-1].to)
	}
	if closedTo := append(was.open(), run{from: was.Next()})[0].from; closedTo-min(closedTo, next) <= margin {
		return false
	}
	w := s.edit(r)
	le.PutUint32(w.Session[record.NextAt:], next)
	w.Session[record.TrackedAt] = 0
	w.account(next, next)
	s.reopen(r, nil, clock)
	if k := was.keptOnly; k.to > 0 {
		k.to = next
		s.keptOnly[r] = k
	}
	if next <= record.WindowBits { // micEnds may now be needed
		clear(w.micEnds())
	}
	return true
}

// IsClosedFarAbove reports whether a counter a whole window above next is closed, and has no reading that is known of.
func IsClosedFarAbove(v *View, r table.Row, next uint32) bool {
	if !isFarBelow(next, v.at(r).Next()) {
		return false
	}
	state := v.State(r, next+record.WindowBits)
	return state == Forgotten || state == OpenToKept
}

// HandOverBelow closes the counters below next in a row whose only closed ones are readings that a restore has found. listed says which
// others it has found, one of which is the row's next counter if none is closed. It stops at the first of either kind, since the lost cluster
// had that open. They stay open to kept frames until keptUntil, if that is not 0.
func HandOverBelow(s *Sets, r table.Row, next uint32, listed func(fcnt uint32) bool, keptBefore uint64, keptUntil, clock time.Duration) {
	open := s.copyOf(r).open()
	if len(open) == 0 || open[0].from > 0 {
		return
	}
	next = min(next, open[0].to, s.at(r).Next())
	for fcnt := next; fcnt > 0 && !isFarBelow(fcnt-1, next); fcnt-- {
		if listed(fcnt - 1) {
			next = fcnt - 1
		}
	}
	closed := closedBelow(next, false)
	if keptUntil > 0 {
		closed.keptOnly = keptOnly{to: next, before: keptBefore, until: keptUntil}
	}
	s.join(r, closed, keptBefore, clock)
}
