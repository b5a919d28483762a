package shard

import (
	"bytes"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/infer"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/timing"
)

const (
	// HoldFor is how long a damaged copy waits for its siblings: the uplinks'
	// 3 s of lag, and a failover. The rest of promise 4's 10 s is for faults.
	HoldFor = timing.Hold
	// A new leader searches for resumeFor before it gives up on any copy, unless
	// the copy has been held for holdAtMost.
	resumeFor  = timing.Resume
	holdAtMost = timing.HoldAtMost
)

// Suspect is a held copy that the leader wants explained.
type Suspect struct {
	*Held
	// Foreign says that it is too unlike the fleet's frames to be searched alone.
	Foreign bool
	// Spare says that the risk budget could afford the least likely candidates when it came,
	// and Solvent that it was at least not low.
	Spare, Solvent bool
	// Counters are those of the meters at the address that it shows, unless it is Foreign.
	Counters repair.Counters
	// Senders are the meters there whose next reading can be predicted.
	Senders []infer.Sender
	finding atomic.Pointer[[]byte]

	addr             frame.NwkAddr
	postponed, faint bool
	next             *Suspect // in its suspectIndex
}

// Finding returns the encoded finding once the leader has found the copy's
// transmission, and nil until then. It is safe to call from any goroutine.
func (s *Suspect) Finding() []byte {
	if f := s.finding.Load(); f != nil {
		return *f
	}
	return nil
}

// Explain sets what Finding returns.
func (s *Suspect) Explain(f *Finding) { s.finding.Store(new(f.Append(nil))) }

// watch explains a copy that has just been stored, or starts looking.
func (l *Leader) watch(h *Held) {
	l.holding--
	layout, data := h.Report.Layout(l.state.format), h.Report.Frame()
	if f, ok := l.sibling(layout, data); ok && l.isOf(h, &f) {
		l.resolve(h, &f)
		return
	}
	repairable := layout.Profile() != frame.Plain && !h.intact()
	addr, faint := layout.NwkAddr(data), repairable && l.pressed() && l.faint(h, layout)
	if faint && !l.registered(addr) {
		return
	}
	s := &Suspect{Held: h, addr: addr, faint: faint}
	l.suspects.add(s)
	if repairable {
		l.want(s)
	}
}

// countersAt returns the next counters at an address, under every prefix in use,
// of the meters whose frames may have a layout's size.
func (l *Leader) countersAt(layout *frame.Layout, addr frame.NwkAddr) repair.Counters {
	counters := repair.NoMeters()
	for prefix, sessions := range &l.state.prefixes {
		if sessions == 0 {
			continue
		}
		key := uint64(addr.WithPrefix(prefix))
		l.state.warmed += l.state.sessions.warm([]uint64{key})
		for r := range l.state.sessions.find(key) {
			if m := session(l.state.sessions.at(r)); l.state.mayUse(m, layout) {
				counters.Add(m.next())
			}
		}
	}
	return counters
}

// verified explains the copies that wait for a frame, and remembers it for
// those to come. For them, a confirmed frame's standard form is a repeat.
func (l *Leader) verified(addr frame.NwkAddr, f Finding, confirmed []byte, delivered bool) {
	for s := *l.suspects.chain(addr); s != nil; s = s.next {
		if s.addr != addr || s.Finding() != nil || s.intact() && !l.isOf(s.Held, &f) {
			continue
		}
		if isCopy(s.Report.Layout(l.state.format), s.Report.Frame(), f.Frame, true) {
			s.Explain(&f)
			l.resolve(s.Held, &f)
		}
	}
	if !delivered {
		if _, known := l.recent.match(addr, func(verified []byte) bool { return bytes.Equal(verified, f.Frame) }); known {
			return
		}
	}
	f.Repeat = confirmed
	l.recent.add(addr, &f)
}

// Resolve gives a held copy the verdict of the transmission that it is of, and ends its search.
func (l *Leader) Resolve(number uint64, f *Finding) {
	h := l.state.heldCopy(number)
	if h == nil || !l.isOf(h, f) {
		return
	}
	if s := *l.suspects.link(l.addrOf(h), h); s != nil {
		if s.Finding() != nil {
			return
		}
		s.Explain(f)
	}
	l.resolve(h, f)
}

func (l *Leader) resolve(h *Held, f *Finding) {
	verdict := *f
	if h.intact() {
		verdict.Frame = nil // it was not rebuilt
	}
	l.entry = verdict.Append(le.AppendUint64(l.op(opResolve), h.Number))
}

func (l *Leader) addrOf(h *Held) frame.NwkAddr {
	return h.Report.Layout(l.state.format).NwkAddr(h.Report.Frame())
}

func (l *Leader) isOf(h *Held, f *Finding) bool {
	if h.intact() {
		return bytes.Equal(h.Report.Frame(), f.Frame)
	}
	return repair.CopyOf(h.Report.Layout(l.state.format), h.Report.Frame(), f.Frame)
}

func (l *Leader) released(h *Held) {
	l.out.Waits = append(l.out.Waits, l.state.clock-h.Since)
	l.suspects.remove(l.addrOf(h), h)
}

// giveUp ends the wait of the copies whose time has run out.
func (l *Leader) giveUp(clock time.Duration) {
	heldBy := clock - HoldFor
	if clock < l.since+resumeFor {
		heldBy = clock - holdAtMost
	}
	s, before := l.state, l.givenUp
	for _, h := range s.held[max(before, s.firstHeld)-s.firstHeld:] {
		if h == nil {
			continue
		}
		if h.Since > heldBy {
			break
		}
		if h.intact() {
			l.lastChance(clock-l.skew, h)
		}
		before = h.Number + 1
	}
	if before > l.givenUp {
		l.entry, l.givenUp = le.AppendUint64(l.op(opGiveUp), before), before
	}
}
