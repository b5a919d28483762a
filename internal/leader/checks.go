package leader

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/shard/effects"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/verify"
)

// checks tries the tags of stations' reports, and of the search's candidates.
type checks struct {
	*term
	keeper   *keeper
	glimpses *glimpses

	// Scratch for one batch.
	unknown     []unknown
	unexplained []shown  // damaged, and to be held
	lows        []uint32 // the counter bits of candidates
}

const taken = api.RefusalReason_REFUSAL_REASON_UNSPECIFIED

// unknown is an intact report whose tag has yet to be checked.
type unknown struct {
	index     int
	report    record.Report
	layout    *frame.Layout
	addr      frame.DevAddr
	counter   verify.Counter
	likeliest record.Session // of those at addr, if any
	row       table.Row      // of likeliest
	next      uint32         // the counter that the frame likeliest follows there
}

// shown is a report, with the address that it shows if it has a layout.
type shown struct {
	index  int
	report record.Report
	layout *frame.Layout
	addr   frame.NwkAddr
}

// admitAtOnce reports go through each step together: enough for their cache misses
// to overlap, and so few that what one step has read is still near for the next.
const admitAtOnce = 2 * table.WarmBatch

// admit writes an operation for each report that it does not refuse.
func (c *checks) admit(now time.Duration, reports []byte) (refused []Refused, count int) {
	c.room.Age(now)
	var space [admitAtOnce]shown
	batch := space[:0]
	for r := range record.Reports(reports) {
		if c.isUnsure(r) {
			r = c.reconsider(r)
		}
		one := shown{index: count, report: r, layout: c.layoutOf(r)}
		if one.layout != nil {
			one.addr = one.layout.NwkAddr(r.Frame())
		}
		batch, count = append(batch, one), count+1
		if len(batch) == len(space) {
			refused, batch = c.admitSome(now, batch, refused), batch[:0]
		}
	}
	return c.admitSome(now, batch, refused), count
}

func (c *checks) admitSome(now time.Duration, batch []shown, refused []Refused) []Refused {
	var space [admitAtOnce]frame.NwkAddr
	for i := range batch {
		space[i] = batch[i].addr
	}
	c.warmed += c.recent.warm(space[:len(batch)])
	c.unknown, c.addrs = c.unknown[:0], c.addrs[:0]
	for i := range batch {
		if reason := c.sort(&batch[i]); reason != taken {
			refused = append(refused, Refused{batch[i].index, reason})
		}
	}
	c.shard.Sessions.Warm(c.addrs)
	for i := range c.unknown {
		c.choose(&c.unknown[i], false)
	}
	for i := range c.unknown {
		if u := &c.unknown[i]; u.likeliest != nil {
			c.warmed += u.likeliest[record.NwkSKeyAt] + u.likeliest[record.SessionBytes-1] + c.warmHome(u.row)
		}
	}
	for i := range c.unknown {
		if reason := c.verify(now, &c.unknown[i]); reason != taken {
			refused = append(refused, Refused{c.unknown[i].index, reason})
		}
	}
	clear(c.unknown)
	c.passOnHearings()
	c.holdUnexplained()
	return refused
}

// sort deals with a report, unless that needs the meter table.
func (c *checks) sort(s *shown) api.RefusalReason {
	r, layout, nwkAddr, data := s.report, s.layout, s.addr, s.report.Frame()
	if layout == nil {
		c.log.Judged(r, &record.Finding{Reason: c.whyNoLayout(r)})
		return taken
	}
	sound := r.CRC() != api.RadioCRC_RADIO_CRC_BAD
	if f, ok := c.recent.match(nwkAddr, data, c.recent.horizon(r)); ok && sound {
		f.Frame = nil
		c.log.Judged(r, &f)
		return taken
	}
	if sound && layout.Intact(data) {
		if f, ok := c.misheard(s); ok {
			c.log.Judged(r, &f)
			return taken
		}
		addr, low := layout.AddrAndCounter(data)
		c.unknown = append(c.unknown, unknown{index: s.index, report: r, layout: layout, addr: addr, counter: verify.CounterIn(layout, low)})
		c.addrs = append(c.addrs, uint64(addr))
		c.glimpses.noteIntact(nwkAddr)
		return taken
	}
	if r.CRC() == api.RadioCRC_RADIO_CRC_GOOD { // as it was sent, and no data uplink
		c.log.Judged(r, &record.Finding{Reason: api.Reason_REASON_NOISE})
		return taken
	}
	// Copies outstay their charge only while commits are slow.
	if !c.room.Allows(r.Station(), c.MaxHeld) || c.shard.Held.Count()+len(c.holding)+len(c.unexplained) >= c.MaxHeld {
		return api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE
	}
	c.room.Charge(r.Station())
	if f, ok := c.sibling(nwkAddr, r, 0); ok {
		c.log.Judged(r, &f)
		return taken
	}
	c.unexplained = append(c.unexplained, *s)
	return taken
}

// holdUnexplained holds a batch's damaged reports, whose addresses it looks up together.
func (c *checks) holdUnexplained() {
	c.warmMeters(len(c.unexplained), func(i int) frame.NwkAddr { return c.unexplained[i].addr })
	for _, u := range c.unexplained {
		reason := c.whyUnexplained(u)
		c.hold(u.report, reason)
		c.aftermath.noteHeld(u.report.Late())
		c.glimpses.noteDamaged(u, reason)
	}
	clear(c.unexplained)
	c.unexplained = c.unexplained[:0]
}

// whyUnexplained returns the reason for a damaged copy, if nothing explains it.
func (c *checks) whyUnexplained(u shown) api.Reason {
	if c.shard.Sessions.AnyAtNwkAddr(u.addr) && (!u.layout.HasChecks() || c.isSparse() || !c.Noise(u.report, u.layout)) {
		return c.whyUnrepaired(u)
	}
	return api.Reason_REASON_NOISE
}

// choose finds the session that would be tried first. That is nearly always the
// sender, so at a crowded address the others' keys are never fetched. Nor are their
// kinds, unless it must be one that expects such a frame.
func (c *checks) choose(u *unknown, onlyExpected bool) {
	u.likeliest = nil
	for r := range c.shard.Sessions.Find(u.addr) {
		m := c.shard.Sessions.At(r)
		if onlyExpected {
			if _, ok := c.shard.Sessions.Ways().Expected(m, u.layout); !ok {
				continue
			}
		}
		if next := c.likeliestNext(r, m, u.counter); u.likeliest == nil || u.counter.Distance(next) < u.counter.Distance(u.next) {
			u.likeliest, u.row, u.next = m, r, next
		}
	}
}

// firstWay settles the session that a frame is tried with first, and returns how. It reports false if none expects such a frame.
func (c *checks) firstWay(u *unknown) (header record.Usual, ok bool) {
	if u.likeliest == nil || u.layout.HasOnlyMIC() {
		return header, false
	}
	ways := c.shard.Sessions.Ways()
	if header, ok = ways.Expected(u.likeliest, u.layout); ok {
		return header, true
	}
	if c.choose(u, true); u.likeliest == nil {
		return header, false
	}
	return ways.Expected(u.likeliest, u.layout)
}

// verify delivers an intact frame, keeps it, or refuses it. It never just drops it.
func (c *checks) verify(now time.Duration, u *unknown) api.RefusalReason {
	if header, ok := c.firstWay(u); ok && u.likeliest.Usable() && !c.mayWait(u) {
		c.keys = append(c.keys[:0], u.likeliest.Keys(header))
		if result := c.Budget.FirstCheck(now, u.layout, u.report.Frame(), u.counter, verify.Meter{Session: &c.keys[0], Next: u.next}); result.OK {
			c.log.Clean(entry.Proof{Session: u.row, FCnt: result.FCnt, Usual: header}, u.report)
			c.heardAt(u.row, u.report.Station())
			return taken
		}
	}
	switch result := c.tryIntact(now, u.report, u.layout, u.addr); {
	case result.OK:
		proof := payloadTags{c.term}.proofOfIntact(result, u.report, u.layout)
		if reason := c.whyWait(proof, u.layout, u.report); reason != api.Reason_REASON_UNSPECIFIED {
			return c.unverified(now, u.report, reason, entry.FollowsNothing, 0)
		}
		c.log.Clean(proof, u.report)
		c.heardAt(proof.Session, u.report.Station())
	case result.Starved:
		return api.RefusalReason_REFUSAL_REASON_RISK_BUDGET
	case result.Unconfirmed && u.layout.HasOnlyMIC():
		return c.unverified(now, u.report, c.whyUndelivered(u, result), entry.FollowsRetry, result.Receipt)
	case len(c.meters) > 0:
		refusal := c.unverified(now, u.report, c.whyUndelivered(u, result), entry.FollowsSearch, result.Receipt)
		switch {
		case refusal != taken || c.KeptRoom == 0:
		case result.Behind:
			c.keeper.queue.LookSoon(u.addr)
		case u.layout.HasOnlyMIC():
			// A match would have set off a look, so a failure sets off the same one, in which it pays.
			// That must not depend on what has matched before, or a free trial could deliver.
			c.keeper.queue.Look(u.addr)
		}
		return refusal
	default:
		return c.unverified(now, u.report, c.whyUnverified(u), entry.FollowsNothing, 0)
	}
	return taken
}

// unverified keeps an intact frame that delivered nothing, or refuses it for want of room. It is also held, so that
// its verdict is clean if it is delivered in time, unless that room is short: other
// networks' frames must not cost a damaged copy its place.
func (c *checks) unverified(now time.Duration, r record.Report, reason api.Reason, next entry.Follows, receipt verify.Receipt) api.RefusalReason {
	toKeep := r
	if receipt != 0 {
		toKeep = r.WithReceipt(uint16(receipt))
	}
	outcome := c.keeper.keep(now, toKeep, next)
	switch {
	case outcome == noRoom:
		return api.RefusalReason_REFUSAL_REASON_DISK_FULL
	case c.room.Used() < c.MaxHeld/4:
		c.room.Charge(r.Station())
		if c.hold(r, reason); outcome == notKept {
			c.keeper.unkeptBefore = c.shard.Held.End() + uint64(len(c.holding))
		}
		return taken
	case outcome == notKept:
		c.keeper.leaveToSecondPass(r)
	}
	c.log.Judged(r, &record.Finding{Reason: reason})
	return taken
}

// expectExplicit gives the explicit form the odds of a meter's usual ones, if a candidate
// has none of those. It then takes their place, so a candidate still costs that meter one trial.
func expectExplicit(meters []verify.Meter, layout *frame.Layout, data []byte) {
	var unmet *verify.Meter // a full meter's first way, while no way so far fits
	for i := range meters {
		m := &meters[i]
		if m.Session.Profile != frame.Full {
			continue
		}
		if i == 0 || meters[i-1].ID != m.ID || meters[i-1].Session.Profile != frame.Full || meters[i-1].Session.Version != m.Session.Version {
			unmet = m
		}
		if unmet != nil && m.Session.Form == frame.Explicit {
			m.Odds = unmet.Odds
		} else if unmet != nil && layout.HasForm(data, m.Session) {
			unmet = nil
		}
	}
}

func lastOf(reports []byte) (last record.Report) {
	for r := range record.Reports(reports) {
		last = r
	}
	return last
}

// try writes the first candidate whose tag holds, if there is one. Otherwise it may keep the best. Meters are wanted as in metersAt.
func (c *checks) try(now time.Duration, request *peerpb.Candidates, wanted func(next uint32) bool) bool {
	newest := lastOf(request.Reports)
	if newest == nil {
		return false
	}
	if layout := c.layoutOf(newest); layout != nil && request.Listing != nil {
		return c.tryListing(now, request, layout)
	} else if layout != nil && layout.HasOnlyMIC() {
		return c.tryPlain(now, request)
	}
	scope := c.scopeOfCandidates(request)
	c.addrs, c.lows = c.addrs[:0], c.lows[:0]
	for i, candidate := range request.Candidates {
		layout := record.RebuiltLayout(c.shard.Format, candidate.Frame, request.Reports)
		if layout == nil {
			return false
		}
		if i == len(c.addrs) { // the first is often right, so later ones are fetched in growing runs
			for _, next := range request.Candidates[i:min(4*i+2, len(request.Candidates))] {
				addr, low := layout.AddrAndCounter(next.Frame)
				c.addrs, c.lows = append(c.addrs, uint64(addr)), append(c.lows, low)
			}
			c.shard.Sessions.Warm(c.addrs[i:])
		}
		switch proof, outcome := c.tryForeseen(now, request, newest.Payer(), layout, i); outcome {
		case holds:
			return c.recover(now, request, candidate, layout, proof)
		case fails:
			continue
		case open:
		}
		meters := c.metersFor(request, scope, layout, frame.DevAddr(c.addrs[i]), c.lows[i], candidate.Likely, wanted)
		if len(meters) == 0 {
			continue
		}
		expectExplicit(meters, layout, candidate.Frame)
		if result := c.Budget.Candidate(now, newest.Payer(), layout, candidate.Frame, meters, candidate.Likely, i); result.OK {
			return c.recover(now, request, candidate, layout, c.proof(result))
		}
	}
	if best := c.worthKeeping(request); best != nil {
		c.keeper.keepCandidate(now, best, request)
	}
	return false
}

// recover writes a candidate whose tag has held.
func (c *checks) recover(now time.Duration, request *peerpb.Candidates, candidate *peerpb.Candidate, layout *frame.Layout, proof entry.Proof) bool {
	proof = payloadTags{c.term}.addTo(proof, layout, candidate.Frame, request.Reports)
	sources := c.sourcesUnder(proof, layout, candidate.Frame, request.Reports)
	came := dating{c.term}.came(now, greatestAge(request, sources))
	// A prediction is its meter's data, and the search may have taken another at the address for the sender.
	expected, m := request.Expected, c.shard.Sessions.At(proof.Session)
	if len(expected) > frame.MaxReadingLen || request.ExpectedSession != m.ID() {
		expected = nil
	}
	if c.whyWait(proof, layout, sources) != api.Reason_REASON_UNSPECIFIED {
		c.keeper.keepCandidate(now, candidate, request)
	}
	if request.Again { // the entry does not tell otherwise that no meter waits for this reading
		record.Report(sources).MarkLate()
	}
	c.log.Recovered(proof, candidate.Frame, sources, expected, came)
	c.heardAt(proof.Session, lastOf(sources).Station())
	return true
}

// sourcesUnder is sourcesOf for a rebuilt frame whose tag has held.
func (t *term) sourcesUnder(p entry.Proof, layout *frame.Layout, rebuilt, searched []byte) []byte {
	if len(lastOf(searched)) == len(searched) { // a lone copy is where the tag came from
		return slices.Clone(searched)
	}
	m := t.shard.Sessions.At(p.Session)
	keys := m.Keys(p.Usual)
	sent := effects.Sent{Profile: p.Usual.ProfileOf(layout.SentBy(&keys)), Version: keys.Version, PHY: layout.AppendPHYPayload(make([]byte, 0, frame.MaxSize), rebuilt, &keys, p.FCnt)}
	return t.sourcesOf(originalOf(sent, rebuilt), m, searched)
}
