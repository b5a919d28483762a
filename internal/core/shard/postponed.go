package shard

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/timing"
)

// SiblingsCome is when nine in ten of a copy's siblings have come, if they will.
const SiblingsCome = timing.SiblingsCome

// mostResumed bounds the postponed copies of one Tick, to a few milliseconds.
const mostResumed = 2048

// While the search is pressed, a held copy waits for its siblings before anything
// is looked up for it. By then a clean one has explained many, and the rest go to
// the search together.

func (l *Leader) pressed() bool { return l.Pressed != nil && l.Pressed() }

// want has a suspect searched, now or later.
func (l *Leader) want(s *Suspect) {
	s.postponed = l.pressed()
	if s.postponed {
		l.postponed = append(l.postponed, s)
	} else {
		l.search(s, nil)
	}
}

// Postponing reports whether some copies wait for a later Tick to be searched.
func (l *Leader) Postponing() bool { return len(l.postponed) > 0 }

// resume passes on the copies that have waited, each with the others at its address.
func (l *Leader) resume(clock time.Duration) {
	for left := mostResumed; left > 0 && len(l.postponed) > 0 && clock-l.postponed[0].Since >= SiblingsCome; left-- {
		if left%warmBatch == 0 {
			l.warmSuspects(l.postponed[:min(warmBatch, len(l.postponed))])
		}
		first := pop(&l.postponed)
		if !first.waits() {
			continue
		}
		l.search(first, nil)
		for s := *l.suspects.chain(first.addr); s != nil; s = s.next {
			if s.addr == first.addr && s.waits() {
				l.search(s, first)
			}
		}
	}
}

// warmSuspects reads what search will need, as warmOps does.
func (l *Leader) warmSuspects(suspects []*Suspect) {
	var space [warmBatch]*Suspect
	waiting := space[:0]
	for _, s := range suspects {
		if s.waits() {
			waiting = append(waiting, s)
		}
	}
	for _, s := range waiting {
		l.state.warmed += s.Report[0] + s.Report[len(s.Report)-1]
		if *l.suspects.chain(s.addr) != nil {
			l.state.warmed++
		}
	}
	l.addrs = l.addrs[:0]
	for prefix, sessions := range &l.state.prefixes {
		for i := 0; sessions > 0 && i < len(waiting); i++ {
			l.addrs = append(l.addrs, uint64(waiting[i].addr.WithPrefix(prefix)))
		}
	}
	l.state.warmed += l.state.sessions.warm(l.addrs)
}

func (s *Suspect) waits() bool { return s.postponed && s.Finding() == nil }

// search looks up what the search needs of the meters at a suspect's address,
// unless that has just been done for a neighbour there.
func (l *Leader) search(s, neighbour *Suspect) {
	layout, size := s.Report.Layout(l.state.format), len(s.Report.Frame())
	s.postponed, s.Spare = false, l.Budget.Spare()
	if s.reason == api.Reason_REASON_NOISE {
		s.Foreign = l.registered(s.addr) || l.Noise(s.Report, layout) // if registered, it has failed the test already
	}
	if neighbour != nil && len(neighbour.Report.Frame()) == size {
		s.Senders = neighbour.Senders
	} else {
		s.Senders = l.sendersAt(s.addr, size)
	}
	if !s.Foreign {
		s.Counters = l.countersAt(layout, s.addr)
	}
	l.out.Suspects = append(l.out.Suspects, s)
}

// hopeless reports whether neither end of a copy is a meter's. Most noise is like that.
// It is held all the same, since a few real copies are too, and their siblings may explain them.
func (l *Leader) hopeless(h *Held, layout *frame.Layout) bool {
	data := h.Report.Frame()
	return h.reason == api.Reason_REASON_NOISE && !l.showsPrefix(layout, data) && !l.registered(layout.NwkAddr(data))
}

// showsPrefix reports whether the bits of an address prefix that only damage at a
// frame's end can change are those of a prefix in use.
func (l *Leader) showsPrefix(layout *frame.Layout, data []byte) bool {
	shown := int(layout.Addr(data) >> (32 - frame.PrefixBits))
	for prefix, sessions := range &l.state.prefixes {
		if sessions > 0 && (prefix^shown)>>layout.Spec().FoldedAddrBits == 0 {
			return true
		}
	}
	return false
}
