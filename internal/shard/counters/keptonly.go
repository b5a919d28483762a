package counters

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/invariant"
	"fernmoor.example/reweave/internal/shard/table"
)

// keptOnly is the counters of a session that are open to kept frames.
//
// A network server's export gives a session a counter that is past the frames which were
// kept while the cluster lacked its keys. Those were acknowledged and never delivered, so
// their counters are open to them. They are closed to any other frame.
//
// They stay so until the shard is shown that no frame waits at the address, or until every
// frame that was waiting has had its time. A leader that says nothing therefore loses nothing.
type keptOnly struct {
	session uint64
	to      uint32 // the counters before it are open to kept frames,
	taken   runs   // but for these
	// The frames that it is for have offsets before `before`, and have all had their time at until.
	before uint64
	until  time.Duration
}

// state reports false for a counter of which it knows nothing.
func (k keptOnly) state(fcnt uint32) (_ State, known bool) {
	if fcnt >= k.to {
		return Forgotten, false
	}
	if _, taken := k.taken.find(fcnt); taken {
		return Delivered, true
	}
	return OpenToKept, true
}

// keptOnlyOf returns the zero one if there is none, or the row has since gone to another session.
func (v *View) keptOnlyOf(r table.Row) keptOnly {
	if k, ok := v.keptOnly[r]; ok && k.session == v.at(r).ID() {
		return k
	}
	return keptOnly{}
}

// OpenToKeptBelow returns the counter below which a session's may be open to kept frames, or 0.
func (v *View) OpenToKeptBelow(r table.Row) uint32 { return v.keptOnlyOf(r).to }

// AnyOpenToKept reports whether any session has such counters.
func (v *View) AnyOpenToKept() bool { return len(v.keptOnly) > 0 }

// OpenToKept opens all counters below the next one to the frames that are kept now, whose offsets are before
// `before`. The session's address and network key must be new to the cluster, so that none of them has a reading.
func (s *Sets) OpenToKept(r table.Row, before uint64, until time.Duration) {
	w := s.at(r)
	invariant.Assert(w.Tracked() == 0 && w.DeliveredInWindow() == 0, "counters that may have readings are opened to kept frames")
	if w.Next() > 0 {
		s.keptOnly[r] = keptOnly{session: w.ID(), to: w.Next(), before: before, until: until}
	}
}

func (s *Sets) takeKeptOnly(r table.Row, fcnt uint32) {
	k := s.keptOnly[r]
	k.taken = k.taken.with(run{fcnt, fcnt + 1})
	s.keptOnly[r] = k
}

// NoneKeptBefore says that no frame with an offset before end waits at a session's address.
//
// If its kept frames left holes among their counters, the row cannot say which have readings.
// They are then remembered for the rest of their time, so that a further copy's verdict is true.
func (s *Sets) NoneKeptBefore(r table.Row, end uint64) {
	k := s.keptOnlyOf(r)
	if k.to > 0 && k.before <= end && (len(k.taken) == 0 || len(k.taken) == 1 && s.rowCanRemember(r, k)) {
		s.closeToKept(r)
	}
}

// CloseToKeptAt closes the counters whose kept frames have all had their time.
func (s *Sets) CloseToKeptAt(clock time.Duration) {
	for r, k := range s.keptOnly { // in any order, since each changes only its own row
		if k.until <= clock {
			s.closeToKept(r)
		}
	}
}

// rowCanRemember reports whether the highest run of taken counters joins those that the row knows to have readings.
func (s *Sets) rowCanRemember(r table.Row, k keptOnly) bool {
	return len(k.taken) > 0 && k.taken[len(k.taken)-1].to == s.at(r).accountedFrom()
}

func (s *Sets) closeToKept(r table.Row) {
	if len(s.keptOnlyOf(r).taken) > 0 {
		settleHandover(s, r)
	}
	if k := s.keptOnlyOf(r); s.rowCanRemember(r, k) {
		w := s.edit(r)
		w.account(k.taken[len(k.taken)-1].from, w.bottom())
	}
	delete(s.keptOnly, r)
}

// Matching returns up to limit counters below a session's window that end in some low bits, newest first:
// those that are open, and for a kept frame then those that are open to it. wrap is a power of two.
func (v *View) Matching(r table.Row, low, wrap uint32, limit int, kept bool) []uint32 {
	all := v.holes.matching(r, v.at(r), low, wrap, limit)
	all = append(all, v.gaps.matching(r, low, wrap, limit-len(all))...)
	for fcnt := highestMatching(v.at(r).preludeBelow(), low, wrap); fcnt >= 0 && len(all) < limit; fcnt -= int64(wrap) {
		all = append(all, uint32(fcnt))
	}
	if !kept {
		return all
	}
	k := v.keptOnlyOf(r)
	all = slices.Grow(all, min(limit-len(all), int(k.to/wrap)))
	for fcnt := highestMatching(k.to, low, wrap); fcnt >= 0 && len(all) < limit; fcnt -= int64(wrap) {
		if state, _ := k.state(uint32(fcnt)); state == OpenToKept {
			all = append(all, uint32(fcnt))
		}
	}
	return slices.Clip(all)
}

// highestMatching returns the highest counter below end that is low modulo wrap. It is negative if there is none.
func highestMatching(end, low, wrap uint32) int64 {
	last := int64(end) - 1
	return last - (last-int64(low))&(int64(wrap)-1)
}
