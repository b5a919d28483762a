package shard

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/effects"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
)

// delivery turns verified frames into readings, and reports into verdicts. It alone writes to the feeds.
type delivery struct {
	*parts
	readings, verdicts record.Feed
	events             effects.Listener

	// Scratch.
	record, phy, payload []byte
	fingerprint          frame.Fingerprint
	stream               frame.KeyStream // that has decrypted payload
	ahead                table.Prefetch
	coming               stats.Lookahead
	unnoted              []uint64 // addresses
}

// offer is a frame whose tag has held.
type offer struct {
	counters.Frame
	entry.Proof
	layout  *frame.Layout
	profile frame.Profile // in which its session has sent it
	// data is the frame as it was sent, and expected the reading that history foresaw, if that helped.
	data, reports, expected []byte
	pause                   record.Pause // that it has ended
	came                    arrival      // which is zero if it has not waited, or is kept

	// These are what deliver has made of it. The finding's frames are valid until the next offer.
	finding        record.Finding
	tookRescueBack bool
}

// begin fills in an offer, where it lies: returned by value, it was copied twice. It returns an error if a proof names no row, or the frame has no layout.
func (d *delivery) begin(o *offer, p entry.Proof, layout *frame.Layout, data, reports []byte) error {
	if layout == nil || int64(p.Session) >= int64(d.sessions.Rows()) {
		return codec.ErrMalformed
	}
	o.Session, o.Proof.FCnt, o.Usual, o.Frame.FCnt = d.sessions.Present(p.Session), p.FCnt, p.Usual, p.FCnt
	o.layout, o.data, o.reports = layout, data, reports
	return nil
}

// clean delivers an intact frame, and gives its report a verdict. h is its held copy, if it has one.
//
// If the session has ended, been suspended or got another AppSKey since the leader checked
// the tag, the frame is kept in the same step, as it would have been a moment later.
func (d *delivery) clean(p entry.Proof, r record.Report, h *held.Copy) error {
	var o offer
	if err := d.begin(&o, p, r.Layout(d.format), r.Frame(), r); err != nil {
		return err
	}
	if d.whyUnusable(&o) != api.Reason_REASON_UNSPECIFIED {
		addr := o.layout.Addr(o.data)
		if d.kept.Add(addr, r, d.clock); h != nil {
			d.backdateKept(addr, arrival{held: h})
		}
		d.kept.TryAgain(kept.Due(addr) | kept.Changed) // another session may have its keys by now
	}
	o.came.searched, o.came.held = h != nil, h
	d.deliver(&o)
	f := &o.finding
	f.Frame = nil
	// deliver has told the accounts, if this is a further copy
	d.record = f.Append(append(d.record[:0], r...))
	d.storeVerdict(d.markedIf(o.tookRescueBack, d.record), f.Reason, h)
	return nil
}

// recovered delivers a frame that was rebuilt. The copies that it came from get their verdicts later.
func (d *delivery) recovered(op *entry.Op) error {
	var o offer
	if err := d.begin(&o, op.Proof, record.RebuiltLayout(d.format, op.Frame, op.Reports), op.Frame, op.Reports); err != nil {
		return err
	}
	if (lateErasure{d.parts}).needsCutoffs(op.Came, o.layout, o.data) {
		o.reports = flagged(o.reports)
	}
	o.Rebuilt, o.expected = true, op.Expected
	o.came.searched, o.came.Came, o.came.sources = true, op.Came, op.Reports
	d.deliver(&o)
	d.events.Recovered(o.finding)
	return nil
}

// deliver takes a frame's counter and appends its reading. Every reading comes this way, and
// being one step of the log is what makes it happen at most once.
func (d *delivery) deliver(o *offer) counters.Receipt {
	m, f := d.sessions.At(o.Session), &o.finding
	if isErased(d.parts, o) {
		f.Reason = api.Reason_REASON_UNKNOWN_METER // though a session has verified its frame since
		return counters.Receipt{}
	}
	if f.Reason = d.whyUnusable(o); f.Reason != api.Reason_REASON_UNSPECIFIED {
		return counters.Receipt{}
	}
	var keys frame.Session
	d.readKeys(&keys, o, m)
	fcnt, lead := o.Frame.FCnt, int32(o.Frame.FCnt-m.Next())
	d.phy = o.layout.AppendPHYPayload(d.phy[:0], o.data, &keys, fcnt)
	sent := o.layout.SentBy(&keys)
	o.PHY, o.profile = d.phy, o.Usual.ProfileOf(sent)
	f.EUI, f.Session, f.FCnt, f.Frame = m.EUI(), m.ID(), fcnt, o.data
	receipt, reason := d.take(o, m)
	if f.Reason = reason; receipt.First() {
		d.observer.Delivered(sent, o.data)
		d.appendReading(o, m, &keys)
		d.learnKeys(o, m)
	} else if !o.Rebuilt && (reason == api.Reason_REASON_UNSPECIFIED || reason == api.Reason_REASON_COUNTER_USED) {
		o.tookRescueBack = d.heardClean(f.Session, fcnt, o.reports) // a kept frame gets no further verdict
	}
	if !receipt.First() && reason == api.Reason_REASON_UNSPECIFIED {
		d.accounts.Retries.Heard(f.Session, fcnt, o.reports, !o.Rebuilt)
	}

	// A meter waits for the acknowledgement of its latest frame alone.
	const mtypeConfirmedUp = 4 // in the top three bits of a LoRaWAN frame
	var confirmed []byte
	if d.phy[0]>>5 == mtypeConfirmedUp && reason == api.Reason_REASON_UNSPECIFIED && !m.Is(record.Superseded) && fcnt >= m.Next()-1 {
		confirmed = d.phy
	}
	if !receipt.First() {
		f.Repeat = confirmed
	}
	if d.events != effects.NoLeader {
		d.events.Verified(m.Addr().NwkAddr(), *f, effects.Sent{Profile: o.profile, Version: keys.Version, PHY: d.phy, Reports: o.reports, Lead: lead}, confirmed, receipt.First())
	}
	if o.Rebuilt { // the search keeps this finding for later copies, a retransmission's among them
		f.Repeat = confirmed
	}
	return receipt
}

func (d *delivery) whyUnusable(o *offer) api.Reason {
	switch m := d.sessions.At(o.Session); {
	case m.Is(record.Ended):
		return api.Reason_REASON_UNKNOWN_METER
	case m.Is(record.KeyConflict):
		return api.Reason_REASON_SHARED_KEYS
	case m.Suspended(), m.Rekeyed() && d.provesOtherAppSKey(o, m), d.lacksKey(o):
		return api.Reason_REASON_KEY_IN_DOUBT
	case !m.Is(record.Superseded) && !d.repeats.Awaits():
		return api.Reason_REASON_UNSPECIFIED
	case o.Kept:
		return d.sessions.WhyNot(o.Session, o.Frame.FCnt, o.reports, o.Offset)
	}
	return d.sessions.WhyNot(o.Session, o.Frame.FCnt, o.reports, sessions.NotKept)
}

// take asks for a frame's counter. If the frame does not get it, it gives the reason, which is none for a further copy.
func (d *delivery) take(o *offer, m record.Session) (counters.Receipt, api.Reason) {
	if d.counters.State(o.Session, o.Frame.FCnt) == counters.Open {
		if o.Frame.FCnt > m.Next() { // a kept frame may have a counter that this one passes
			d.kept.TryAgain(kept.Due(m.Addr()))
		}
		o.pause = d.accounts.BeforeTake(o.Session, o.Frame.FCnt, o.reports)
	}
	receipt := d.counters.Take(o.Session, &o.Frame, d.clock)
	if receipt.First() {
		return receipt, api.Reason_REASON_UNSPECIFIED
	}
	return receipt, d.counters.WhyNot(o.Session, &o.Frame)
}

// appendReading is for a frame that has just got its counter, and whose standard form is in d.phy.
func (d *delivery) appendReading(o *offer, m record.Session, keys *frame.Session) {
	fcnt, profile := o.Frame.FCnt, o.profile
	if fcnt+1 == m.Next() { // a backlog says nothing of today's firmware
		was, newProfile := m.Version(), d.sessions.NoteProfile(o.Session, profile)
		if !profile.IsStandard() {
			sessions.NoteVersion(d.sessions, o.Session, keys.Version)
		}
		// Kept frames of the new firmware have had only the few guesses of an unlikely one.
		if newProfile || d.sessions.At(o.Session).Version() != was {
			d.kept.TryAgain(kept.Due(m.Addr()) | kept.Changed)
		}
	}
	if m.Is(record.Superseded) && fcnt+1 == m.Next() && !o.Kept {
		d.sessions.NoteUse(o.Session)
	}
	uplink, _ := frame.SplitPHYPayload(d.phy, fcnt) // it has been verified
	encrypted := staysEncrypted(keys, &uplink)
	if d.fingerprint = (frame.Fingerprint{}); !encrypted {
		d.decrypt(&uplink, keys, profile)
	}
	if m.Unproved() != 0 && !profile.IsStandard() && (profile != frame.Full || keys.Form != frame.Explicit) {
		sessions.Prove(d.sessions, o.Session, len(uplink.Payload), o.Usual)
	}
	if !encrypted && !frame.UsesNwkSKey(uplink.Header.Port) {
		d.observer.Decrypted(m, uplink.Header.Port, uplink.Payload)
	}
	air := stats.AirtimeOf(o.layout, len(d.phy), profile.PayloadTagLen(), o.reports)
	d.totals.CountReading(air, o.Rebuilt)
	if !encrypted {
		stream := &d.stream
		if keys.AppSKey != m.AppSKey() {
			stream = nil
		}
		memory{d.parts}.remember(o.Session, m, &uplink, stream, o.Kept)
	}
	d.accounts.CountReading(o.Session, fcnt, o.reports, air, o.Rebuilt, d.clock)
	if uplink.Header.Confirmed {
		inTime := !o.Kept && !record.Report(o.reports).Late() // or else the meter has given up waiting
		d.accounts.Retries.Watch(m, fcnt, o.reports, air, o.Rebuilt && inTime, d.clock)
	}
	reading := &record.Reading{Session: m, Profile: profile, Uplink: &uplink, PHY: d.phy, Expected: o.expected, Fingerprint: d.fingerprint[:], Pause: o.pause, Reports: o.reports}
	if m.Is(record.Superseded) || fcnt+1 != m.Next() && d.counters.HasReadingAbove(o.Session, fcnt) {
		reading.OutOfTurn = d.level.Has(levels.ReadingsOutOfTurn)
	}
	if encrypted {
		uplink.Payload = nil // only the standard frame has the ciphertext
	}
	if o.Rebuilt {
		reading.Rebuilt = o.data
	}
	if reading.Doubt = d.repeats.Judge(m, fcnt, o.reports); reading.Doubt.Is {
		d.consumers.Withheld.AddLast()
	}
	d.record = reading.Append(d.record[:0])
	d.readings.Append(d.record)
}

// judge gives a report its verdict. Here and below, h is its held copy, if it has one.
func (d *delivery) judge(r record.Report, f *record.Finding, h *held.Copy) {
	d.record = f.Append(append(d.record[:0], r...))
	d.appendVerdict(d.record, len(r), h)
}

// appendVerdict takes a record of the verdict feed, and the place of its finding.
func (d *delivery) appendVerdict(verdict []byte, findingAt int, h *held.Copy) {
	reason, session, fcnt, rebuilt := record.Peek(verdict[findingAt:])
	if reason == api.Reason_REASON_UNSPECIFIED {
		d.accounts.Retries.Heard(session, fcnt, verdict[:findingAt], !rebuilt)
	}
	if !rebuilt && (reason == api.Reason_REASON_UNSPECIFIED || reason == api.Reason_REASON_COUNTER_USED) {
		verdict = d.markedIf(d.heardClean(session, fcnt, verdict[:findingAt]), verdict)
	}
	d.storeVerdict(verdict, reason, h)
}

// markedIf lets consumers count rescues as the accounts do, since the reading itself has gone out as recovered.
func (d *delivery) markedIf(tookRescueBack bool, verdict []byte) []byte {
	if tookRescueBack && d.level.Has(levels.MarkedLateCopies) {
		d.record = record.AppendAsLateCleanCopy(d.record[:0], verdict)
		return d.record
	}
	return verdict
}

func (d *delivery) storeVerdict(verdict []byte, reason api.Reason, h *held.Copy) {
	if d.erased.AwaitsCopies() {
		verdict = amidErasure(d.parts, verdict, reason, h)
	}
	if record.Report(verdict).MayPrecedeErasure() {
		verdict = lateErasure{d.parts}.blank(verdict)
	}
	d.verdicts.Append(verdict)
	if reason != api.Reason_REASON_UNSPECIFIED {
		d.observer.Judged(d.totals.Verdicts(), record.Report(verdict).Frame(), reason)
	}
	if d.totals.CountVerdict(reason); h != nil {
		d.release(h)
	}
}

// release is for a held copy that has just been given its verdict.
func (d *delivery) release(h *held.Copy) {
	d.held.Release(h)
	d.events.Released(h)
	if d.erased.AwaitsCopies() { // so that a second pass does not take the entry's later copies for earlier ones
		d.resolveErasures()
	}
}

// heardClean notes a clean copy of a reading that has been delivered, and reports whether that had been taken for a rescue.
func (d *delivery) heardClean(session uint64, fcnt uint32, clean record.Report) (tookBack bool) {
	if r, wasRescue := d.accounts.HeardClean(session, fcnt); wasRescue {
		if r = d.sessions.Present(r); d.sessions.Holds(r, session) {
			d.counters.TakeBackRecovery(r)
			d.accounts.Unrescue(r, fcnt, true, clean)
		}
		return true
	}
	if !d.accounts.MayLackNote(session, fcnt, clean) {
		return false
	}
	if layout := clean.Layout(d.format); layout != nil {
		for r := range d.sessions.Find(layout.Addr(clean.Frame())) {
			if d.sessions.Holds(r, session) {
				tookBack = d.accounts.Unrescue(r, fcnt, false, clean) || tookBack
			}
		}
	}
	return tookBack
}
