package shard

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
)

// A log entry is | version (1) | clock, ns (8) | and then operations, each a
// code (1) and its fields:
//
//	opClean      proof | report
//	opRecovered  proof | frame, after its length (1) | reports, after theirs (4)
//	opJudged     report | finding
//	opHold       reason if it stays unexplained (1) | report
//	opResolve    held copy's number (8) | finding
//	opGiveUp     the number before which held copies are given up (8)
//	opCommand    a control.Command, after its length (4)
//	opCleanHeld  proof | held copy's number (8)
//	opInferred   the reading that history expected, after its length (1) | as opRecovered
//	opKept       a step of the kept frames, after its length (4): see keptAdd
//
// At the second level they are stored in the form that compact.go gives.
const (
	entryVersion = 1
	entryHeader  = 9
)

const (
	opClean byte = iota + 1
	opRecovered
	opJudged
	opHold
	opResolve
	opGiveUp
	opCommand
	opCleanHeld
	opInferred
	opKept
)

// proof is the leader's word that a frame's tag holds. It carries the header
// that the tag covered, in case the meter's usual one changes on the way.
//
//	| session row (4) | counter (4) | usual header (2) |
type proof struct {
	session row
	fcnt    uint32
	usual   usual
}

func (p proof) append(dst []byte) []byte {
	return append(le.AppendUint32(le.AppendUint32(dst, uint32(p.session)), p.fcnt), p.usual[:]...)
}

func (c *cursor) proof() proof { return proof{row(c.u32()), c.u32(), usual(c.take(2))} }

// Apply runs one committed entry. The events are valid until the next call. An error
// means an entry that this release cannot read, after which the replica must not go on.
func (s *State) Apply(entry []byte) (*Events, error) {
	s.events.reset()
	return &s.events, s.apply(entry)
}

// Follow is Apply for a replica with no Leader, and spares it the events.
func (s *State) Follow(entry []byte) error {
	s.events = Events{unwanted: true}
	return s.apply(entry)
}

func (s *State) apply(entry []byte) error {
	c := cursor{data: entry}
	version := c.u8()
	switch version {
	case entryVersion:
	case forkEntryVersion:
		return s.applyFork(&c)
	case modernEntryVersion:
		s.raise()
	case finalEntryVersion:
		s.finalize()
	default:
		return fmt.Errorf("a log entry has format version %d, and this release reads up to %d", version, finalEntryVersion)
	}
	s.clock = max(s.clock, time.Duration(c.u64()))
	s.endExpired()
	s.settleRescues()
	s.kept.expire(s.clock)
	ok := true
	if version == entryVersion {
		ok = s.applyOps(c.data)
	} else {
		for e := s.vocabulary.expand(&c); len(c.data) > 0 && ok; {
			ok = s.applyOps(e.next())
		}
	}
	if !ok || c.short {
		return fmt.Errorf("log entry: %w", ErrMalformed)
	}
	return nil
}

func (s *State) applyOps(all []byte) (ok bool) {
	c := cursor{data: all}
	for len(c.data) > 0 {
		for ops := (cursor{data: s.warmOps(&c)}); len(ops.data) > 0; {
			if !s.applyOp(&ops) {
				return false
			}
		}
	}
	return !c.short
}

func (s *State) applyOp(c *cursor) (ok bool) {
	s.expected = nil
	switch c.u8() {
	case opClean:
		p, r := c.proof(), c.report()
		layout := r.Layout(s.format)
		if c.short || !s.fits(p, layout) {
			return false
		}
		f := s.deliverClean(p, layout, r)
		s.judge(r, &f)
	case opCleanHeld:
		if p, h := c.proof(), s.heldCopy(c.u64()); h != nil {
			layout := h.Report.Layout(s.format)
			if c.short || !s.fits(p, layout) {
				return false
			}
			f := s.deliverClean(p, layout, h.Report)
			s.release(h, &f)
		}
	case opInferred:
		s.expected = c.small()
		fallthrough
	case opRecovered:
		p, rebuilt, reports := c.proof(), c.small(), c.large()
		layout := rebuiltLayout(s.format, rebuilt, reports)
		if c.short || !s.fits(p, layout) {
			return false
		}
		f := s.deliver(p, layout, rebuilt, reports, true)
		s.events.addFinding(eventRecovered, &f)
	case opJudged:
		if record, reason := c.verdict(); !c.short {
			s.appendVerdict(record, reason)
		}
	case opHold:
		h := &Held{Number: s.firstHeld + uint64(len(s.held)), Since: s.clock, reason: c.reason()}
		h.Report = slices.Clone(c.report())
		s.held = append(s.held, h)
		s.totals.held++
		s.events.add(eventHeld).held = h
	case opResolve:
		number, f := c.u64(), c.finding()
		if h := s.heldCopy(number); h != nil {
			s.release(h, &f)
		}
	case opGiveUp:
		for before := c.u64(); len(s.held) > 0 && s.firstHeld < before; {
			s.release(s.held[0], &Finding{Reason: s.held[0].reason})
		}
	case opKept:
		return s.applyKept(c.large())
	case opCommand:
		var command control.Command
		if command.Borrow(c.large()) != nil {
			return false
		}
		s.events.add(eventExecuted).result = s.executeInOffsets(&command)
		command.Return()
	default:
		return false
	}
	return !c.short
}

// rebuiltLayout returns the layout of a frame that was rebuilt from reports,
// which is that of the first, or nil if it has none.
func rebuiltLayout(f *frame.Format, rebuilt, reports []byte) *frame.Layout {
	for first := range Reports(reports) {
		if l := first.Layout(f); l != nil && l.Profile() != frame.Plain && l.Size() == len(rebuilt) {
			return l
		}
		break
	}
	return nil
}

func (s *State) fits(p proof, layout *frame.Layout) bool {
	return layout != nil && int64(p.session) < int64(s.sessions.rows)
}

// deliverClean delivers an intact frame. If its session has ended since the leader checked
// the tag, the frame is kept in the same step, as it would have been a moment later.
func (s *State) deliverClean(p proof, layout *frame.Layout, r Report) Finding {
	f := s.deliver(p, layout, r.Frame(), r, false)
	f.Frame = nil
	if s.final() && (f.Reason == api.Reason_REASON_UNKNOWN_METER || f.Reason == api.Reason_REASON_SHARED_KEYS || f.Reason == api.Reason_REASON_KEY_IN_DOUBT) {
		addr := layout.Addr(r.Frame())
		s.appendKept(addr, r)
		s.kept.retry(dueAddr(addr) | dueChanged) // another session may have its keys by now
	}
	return f
}

// deliver checks a verified frame's counter, marks it and appends the reading.
// Being one step of the log, this is what makes a delivery happen at most once.
// The finding is valid until the next call.
func (s *State) deliver(p proof, layout *frame.Layout, data, reports []byte, rebuilt bool) Finding {
	p.session = s.present(p.session)
	m := session(s.sessions.at(p.session))
	switch {
	case m.is(flagEnded):
		return Finding{Reason: api.Reason_REASON_UNKNOWN_METER}
	case m.is(flagTwin) && s.modern():
		return Finding{Reason: api.Reason_REASON_SHARED_KEYS}
	case m.suspended():
		return Finding{Reason: api.Reason_REASON_KEY_IN_DOUBT}
	}
	f := Finding{EUI: m.eui(), Session: m.id(), FCnt: p.fcnt, Frame: data}
	state, keys := s.counter(p.session, p.fcnt), m.keys(p.usual)
	s.phy = layout.AppendPHYPayload(s.phy[:0], data, &keys, p.fcnt)
	if state == counterOpen {
		if p.fcnt > m.next() { // a kept frame may have a counter that this one passes
			s.kept.retry(dueAddr(m.addr()))
		}
		s.countGap(p.session, p.fcnt, reports)
		s.useCounter(p.session, p.fcnt, s.phy, rebuilt)
		if m = s.sessions.editVolatile(p.session); s.final() && p.fcnt+1 == m.next() { // a backlog says nothing of today's firmware
			m.noteProfile(layout.SentBy(&keys).Profile())
		}
		s.arrivals.add(layout, data)
		s.appendReading(p.session, layout, data, &keys, p.fcnt, reports, rebuilt)
	} else {
		f.Reason = s.whyUndelivered(p.session, p.fcnt, s.phy)
		if !rebuilt && f.Reason == api.Reason_REASON_UNSPECIFIED {
			s.heardClean(f.Session, f.FCnt) // a kept frame gets no further verdict
		}
	}
	// A meter waits for the acknowledgement of its latest frame alone.
	outdated := s.modern() && (m.is(flagSuperseded) || p.fcnt < m.next()-1)
	var confirmed []byte
	if s.phy[0]>>5 == mtypeConfirmedUp && f.Reason == api.Reason_REASON_UNSPECIFIED && !outdated {
		confirmed = s.phy
	}
	if state != counterOpen {
		f.Repeat = confirmed
	}
	verified := s.events.addFinding(eventVerified, &f)
	verified.addr, verified.confirmed, verified.delivered = m.addr().NwkAddr(), s.events.copyOf(confirmed), state == counterOpen
	if rebuilt { // the search keeps this finding for later copies, a retransmission's among them
		f.Repeat = confirmed
	}
	return f
}

const mtypeConfirmedUp = 4 // in the top three bits of a LoRaWAN frame

func (s *State) appendReading(r row, layout *frame.Layout, data []byte, keys *frame.Session, fcnt uint32, reports []byte, rebuilt bool) {
	m := session(s.sessions.at(r))
	uplink, fingerprint := s.decrypt(keys, fcnt)
	s.watchPayload(m, &uplink)
	s.remember(r, m, &uplink)
	s.countReading(r, fcnt, reports, s.airtimeOf(layout, reports), rebuilt)
	if rebuilt {
		s.totals.recovered++
	} else {
		s.totals.clean++
		data = nil
	}
	s.record = appendReading(s.record[:0], m, layout.SentBy(keys).Profile(), &uplink, s.phy, data, s.expected, fingerprint, reports)
	s.readings.Append(s.record)
}

// judge gives a report its verdict.
func (s *State) judge(r Report, f *Finding) {
	s.record = f.Append(append(s.record[:0], r...))
	s.appendVerdict(s.record, f.Reason)
}

func (s *State) appendVerdict(record []byte, reason api.Reason) {
	s.verdicts.Append(record)
	s.totals.verdicts++
	if reason == api.Reason_REASON_UNSPECIFIED {
		s.noteCopy(record)
	} else if int(reason) < reasonCount {
		s.totals.unrecoverable[reason]++
	}
}

func (s *State) heldCopy(number uint64) *Held {
	if number < s.firstHeld || number-s.firstHeld >= uint64(len(s.held)) {
		return nil
	}
	return s.held[number-s.firstHeld]
}

func (s *State) release(h *Held, f *Finding) {
	s.judge(h.Report, f)
	s.held[h.Number-s.firstHeld] = nil
	s.totals.held--
	for len(s.held) > 0 && s.held[0] == nil {
		s.held = s.held[1:]
		s.firstHeld++
	}
	s.events.add(eventReleased).held = h
}

func (s *State) execute(command *control.Command) *control.Result {
	if asksAboutTombstones(command) && command.Exhumed.GetSpills() != s.spills {
		return Stale
	}
	s.exhume(command.Exhumed)
	switch op := command.Op.(type) {
	case *control.Command_Enrol:
		return s.enrol(op.Enrol.GetRefs())
	case *control.Command_Strike:
		return s.list(op.Strike.GetDevEuis(), true)
	case *control.Command_List:
		return s.list(op.List.GetDevEuis(), false)
	case *control.Command_Unlist:
		return s.unlist(op.Unlist.GetRefs())
	case *control.Command_Forget:
		return s.forget(op.Forget.GetRefs())
	case *control.Command_Bury:
		return s.bury(op.Bury)
	case *control.Command_Put:
		return s.put(op.Put)
	case *control.Command_Supersede:
		return s.supersede(op.Supersede.GetRefs())
	case *control.Command_Suspend:
		return s.suspend(op.Suspend.GetRefs())
	case *control.Command_End:
		return s.end(op.End.GetRefs())
	case *control.Command_Describe:
		return s.describe(op.Describe.GetRefs())
	case *control.Command_Register:
		return s.register(op.Register)
	case *control.Command_Unregister:
		return s.unregister(op.Unregister)
	case *control.Command_GetConsumer:
		return s.withConsumer(op.GetConsumer, nil)
	case *control.Command_Confirm:
		return s.confirm(op.Confirm)
	case *control.Command_Claim:
		return s.claim(op.Claim)
	case *control.Command_Advance:
		return s.advance(op.Advance)
	case *control.Command_Settle:
		return s.settle(op.Settle)
	case *control.Command_Release:
		return s.takeBack(op.Release)
	case *control.Command_Ends:
		return &control.Result{End: s.readingsEnd(), VerdictsEnd: s.totals.verdicts}
	}
	return failure(codes.Unimplemented, "a shard has no such command")
}

func failure(code codes.Code, message string) *control.Result {
	return &control.Result{Code: uint32(code), Error: message}
}
