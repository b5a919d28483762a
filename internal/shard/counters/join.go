package counters

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// An address and network key may have several rows: one for each EUI that they have been
// registered under. Counters only ever close, so any row's set is the true one as of some
// time, and the true one now is what all of them leave open. A session that starts
// is therefore joined with the others, which needs no record of which came last.

// set is a copy of one set of counters.
type set struct {
	window
	gaps     runs
	keptOnly keptOnly
}

func (v *View) copyOf(r table.Row) set {
	w := window{Session: slices.Clone(v.rows.At(r))}
	w.takePrelude()
	return set{w, v.belowWindow(r), v.keptOnlyOf(r)}
}

// closedBelow returns the set that a tombstone stands for.
func closedBelow(next uint32, lastUsed bool) set {
	w := window{Session: make(record.Session, record.SessionBytes)}
	le.PutUint32(w.Session[record.NextAt:], next)
	w.Set(record.LastUsed, lastUsed)
	return set{window: w}
}

// open returns its open counters, but for the highest of all.
func (s set) open() runs {
	open := slices.Clone(s.gaps)
	s.openRuns(math.MaxUint32-1, func(r run) { open = open.with(r) })
	return open
}

// forgotten returns its counters below end that are closed and may have no reading.
func (s set) forgotten(end uint32) runs {
	return s.open().not(min(end, s.accountedFrom())).and(runs{{s.keptOnly.to, end}})
}

// Join closes in a session every counter that is closed in another with its address and network key, and
// no more. What is open to kept frames stays so for the frames whose offsets are before `before`.
func (s *Sets) Join(r, other table.Row, before uint64, clock time.Duration) {
	s.join(r, s.copyOf(other), before, clock)
	clear(s.digests.Edit(r)) // a verdict can name only this session's readings
}

// CloseBelow is Join for a tombstone, which knows only its next counter, and whether the highest was used.
func (s *Sets) CloseBelow(r table.Row, next uint32, lastUsed bool, clock time.Duration) {
	s.join(r, closedBelow(next, lastUsed), 0, clock)
}

const mostInDay = 8640 // counters, at the 1% of airtime that a meter may take

// FurthestBacklog is a week's counters, at the most that a meter may send.
const FurthestBacklog = 7 * mostInDay

func (s *Sets) join(r table.Row, b set, before uint64, clock time.Duration) {
	beforeJump(s, r)
	settleHandover(s, r)
	a := s.copyOf(r)
	open, accountedFrom := a.open().and(b.open()), max(a.accountedFrom(), b.accountedFrom())
	delete(s.keptOnly, r)
	if k, ok := joinKeptOnly(a, b); ok {
		k.session, k.before = a.ID(), max(k.before, before)
		s.keptOnly[r] = k
	}

	w := s.edit(r)
	w.takePrelude()
	w.closeAs(b.window)
	w.account(accountedFrom, w.bottom())
	s.reopen(r, open.and(runs{{0, w.bottom()}}), clock)
}

// joinKeptOnly reports false if neither has counters that are open to kept frames, or either has forgotten
// one of those. It could not be told from a delivered one, and happens only after a tombstone or a full table.
func joinKeptOnly(a, b set) (_ keptOnly, ok bool) {
	to := max(a.keptOnly.to, b.keptOnly.to)
	if to == 0 || len(a.forgotten(to))+len(b.forgotten(to)) > 0 {
		return keptOnly{}, false
	}
	taken := func(s set) runs {
		return s.open().not(to).and(runs{{s.keptOnly.to, to}}).or(s.keptOnly.taken, to)
	}
	return keptOnly{
		to: to, taken: taken(a).or(taken(b), to),
		before: max(a.keptOnly.before, b.keptOnly.before), until: max(a.keptOnly.until, b.keptOnly.until),
	}, true
}
