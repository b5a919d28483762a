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

// Pace is how a search that is short of CPU wants its copies. The zero value is all, at once.
type Pace struct {
	Wait time.Duration
	// Choosy leaves out a copy that looks like noise and shows no prefix in use, unless
	// another at its address is passed on.
	Choosy bool
}

func (l *Leader) pace() Pace {
	if l.Pace == nil {
		return Pace{}
	}
	return l.Pace()
}

func (l *Leader) pressed() bool { return l.pace().Wait > 0 }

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
	pace := l.pace()
	for left := mostResumed; left > 0 && len(l.postponed) > 0 && l.postponed[0].Since <= clock-pace.Wait; left-- {
		if left%warmBatch == 0 {
			l.warmSuspects(l.postponed[:min(warmBatch, len(l.postponed))], pace)
		}
		first := pop(&l.postponed)
		if !first.leads(pace) {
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
func (l *Leader) warmSuspects(suspects []*Suspect, pace Pace) {
	var space [warmBatch]*Suspect
	waiting := space[:0]
	for _, s := range suspects {
		if s.leads(pace) {
			waiting = append(waiting, s)
		}
	}
	for _, s := range waiting {
		l.state.warmed += s.Report[0] + s.Report[len(s.Report)-1]
		if *l.suspects.chain(s.addr) != nil {
			l.state.warmed++
		}
	}
	var hashSpace [2 * warmBatch]uint64
	hashes := hashSpace[:0]
	for _, s := range waiting {
		hashes = appendArrivalHashes(hashes, s.Report.Frame())
	}
	l.state.warmed += l.state.arrivals.warm(hashes)
	l.warmMeters(len(waiting), func(i int) frame.NwkAddr { return waiting[i].addr })
}

// warmMeters reads the sessions at some addresses, under every prefix in use.
func (l *Leader) warmMeters(count int, addr func(int) frame.NwkAddr) {
	l.addrs = l.addrs[:0]
	for prefix, sessions := range &l.state.prefixes {
		for i := 0; sessions > 0 && i < count; i++ {
			l.addrs = append(l.addrs, uint64(addr(i).WithPrefix(prefix)))
		}
	}
	l.state.warmed += l.state.sessions.warm(l.addrs)
}

func (s *Suspect) waits() bool { return s.postponed && s.Finding() == nil }

// leads reports whether a suspect is passed on for its own sake.
func (s *Suspect) leads(pace Pace) bool { return s.waits() && (!pace.Choosy || !s.faint) }

// search looks up what the search needs of the meters at a suspect's address,
// unless that has just been done for a neighbour there.
func (l *Leader) search(s, neighbour *Suspect) {
	layout, size := s.Report.Layout(l.state.format), len(s.Report.Frame())
	s.postponed, s.Spare, s.Solvent = false, l.Budget.Spare(), l.Budget.Solvent()
	l.out.Suspects = append(l.out.Suspects, s)
	if _, delivered := l.state.arrivals.Sender(layout, s.Report.Frame()); delivered {
		return // the search will only pass it on
	}
	if s.reason == api.Reason_REASON_NOISE {
		s.Foreign = l.registered(s.addr) || l.Noise(s.Report, layout) // if registered, it has failed the test already
	}
	if neighbour != nil && neighbour.Senders != nil && len(neighbour.Report.Frame()) == size {
		s.Senders = neighbour.Senders
	} else {
		s.Senders = l.sendersAt(s.addr, size)
	}
	if !s.Foreign {
		s.Counters = l.countersAt(layout, s.addr)
	}
}

// faint reports whether a copy looks like noise, and its end is no meter's. If its address is
// none either, it is hopeless, as most noise is. It is held all the same, since a few
// real copies are too, and their siblings may explain them.
func (l *Leader) faint(h *Held, layout *frame.Layout) bool {
	return h.reason == api.Reason_REASON_NOISE && !l.showsPrefix(layout, h.Report.Frame())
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
