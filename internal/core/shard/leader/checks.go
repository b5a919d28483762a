package leader

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/table"
	"fernmoor.example/reweave/internal/core/verify"
)

// checks tries the tags of stations' reports, and of the search's candidates.
type checks struct {
	*term
	retries *retries

	// Scratch for one batch.
	unknown     []unknown
	unexplained []unexplained
}

const taken = api.RefusalReason_REFUSAL_REASON_UNSPECIFIED

// unknown is an intact report whose tag has yet to be checked.
type unknown struct {
	index     int
	report    record.Report
	layout    *frame.Layout
	addr      frame.DevAddr
	likeliest record.Session // of those at addr, if any
	row       table.Row      // of likeliest
}

// unexplained is a damaged report that is to be held.
type unexplained struct {
	report record.Report
	layout *frame.Layout
	addr   frame.NwkAddr
}

// admit writes an operation for each report that it does not refuse.
func (c *checks) admit(now time.Duration, reports []byte) (refused []Refused, count int) {
	c.unknown, c.addrs = c.unknown[:0], c.addrs[:0]
	c.recent.age(now)
	c.room.Age(now)
	c.warmRecent(reports)
	for r := range record.Reports(reports) {
		if reason := c.sort(count, r); reason != taken {
			refused = append(refused, Refused{count, reason})
		}
		count++
	}
	c.shard.Sessions.Warm(c.addrs)
	for i := range c.unknown {
		c.choose(&c.unknown[i], false)
	}
	for i := range c.unknown {
		if m := c.unknown[i].likeliest; m != nil {
			c.warmed += m[record.SessionBytes-1]
		}
	}
	for i := range c.unknown {
		if reason := c.verify(now, &c.unknown[i]); reason != taken {
			refused = append(refused, Refused{c.unknown[i].index, reason})
		}
	}
	clear(c.unknown)
	c.holdUnexplained()
	return refused, count
}

func (c *checks) warmRecent(reports []byte) {
	var space [table.WarmBatch]frame.NwkAddr
	addrs := space[:0]
	for r := range record.Reports(reports) {
		if layout := c.layoutOf(r); layout != nil {
			addrs = append(addrs, layout.NwkAddr(r.Frame()))
		}
		if len(addrs) == len(space) {
			c.warmed, addrs = c.warmed+c.recent.warm(addrs), addrs[:0]
		}
	}
	c.warmed += c.recent.warm(addrs)
}

// sort deals with a report, unless that needs the meter table.
func (c *checks) sort(index int, r record.Report) api.RefusalReason {
	if c.isUnsure(r) {
		r = c.reconsider(r)
	}
	layout, data := c.layoutOf(r), r.Frame()
	if layout == nil {
		c.log.Judged(r, &record.Finding{Reason: c.whyNoLayout(r)})
		return taken
	}
	nwkAddr, sound := layout.NwkAddr(data), r.CRC() != api.RadioCRC_RADIO_CRC_BAD
	if f, ok := c.recent.match(nwkAddr, data); ok && sound {
		f.Frame = nil
		c.log.Judged(r, &f)
		return taken
	}
	if sound && layout.Intact(data) {
		addr := layout.Addr(data)
		c.unknown, c.addrs = append(c.unknown, unknown{index: index, report: r, layout: layout, addr: addr}), append(c.addrs, uint64(addr))
		return taken
	}
	if r.CRC() == api.RadioCRC_RADIO_CRC_GOOD { // as it was sent, and no data uplink
		c.log.Judged(r, &record.Finding{Reason: api.Reason_REASON_NOISE})
		return taken
	}
	// Copies outstay their charge only while commits are slow.
	if !c.room.Allows(r.Station(), c.MaxHeld) || c.shard.Held.Count()+c.holding+len(c.unexplained) >= c.MaxHeld {
		return api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE
	}
	c.room.Charge(r.Station())
	if f, ok := c.sibling(nwkAddr, layout, data); ok {
		c.log.Judged(r, &f)
		return taken
	}
	c.unexplained = append(c.unexplained, unexplained{r, layout, nwkAddr})
	return taken
}

// holdUnexplained holds a batch's damaged reports, whose addresses it looks up together.
func (c *checks) holdUnexplained() {
	c.warmMeters(len(c.unexplained), func(i int) frame.NwkAddr { return c.unexplained[i].addr })
	for _, u := range c.unexplained {
		reason := api.Reason_REASON_NOISE
		if c.shard.Sessions.AnyAtNwkAddr(u.addr) && (u.layout.Profile() == frame.Plain || c.isSparse() || !c.Noise(u.report, u.layout)) {
			reason = c.whyUnrepaired(u)
		}
		c.hold(u.report, reason)
	}
	clear(c.unexplained)
	c.unexplained = c.unexplained[:0]
}

// choose finds the session that would be tried first. That is nearly always the
// sender, so at a crowded address the others' keys are never fetched. Nor are their
// kinds, unless it must be one that expects such a frame.
func (c *checks) choose(u *unknown, onlyExpected bool) {
	var counter verify.Counter
	found := 0
	u.likeliest = nil
	for r := range c.shard.Sessions.Find(u.addr) {
		m := c.shard.Sessions.At(r)
		if onlyExpected {
			if _, ok := c.shard.Sessions.Ways().Expected(m, u.layout); !ok {
				continue
			}
		}
		found++
		if found == 2 {
			counter = verify.CounterOf(u.layout, u.report.Frame())
		}
		if found == 1 || counter.Distance(m.Next()) < counter.Distance(u.likeliest.Next()) {
			u.likeliest, u.row = m, r
		}
	}
}

// firstWay settles the session that a frame is tried with first, and returns how. It reports false if none expects such a frame.
func (c *checks) firstWay(u *unknown) (header record.Usual, ok bool) {
	if u.likeliest == nil || u.layout.Profile() == frame.Plain {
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
	if header, ok := c.firstWay(u); ok && u.likeliest.Usable() {
		c.keys = append(c.keys[:0], u.likeliest.Keys(header))
		if result := c.Budget.Foretaste(now, u.layout, u.report.Frame(), verify.Meter{Session: &c.keys[0], Next: u.likeliest.Next()}); result.OK {
			c.log.Clean(entry.Proof{Session: u.row, FCnt: result.FCnt, Usual: header}, u.report)
			c.heardAt(u.row, u.report.Station())
			return taken
		}
	}
	switch result := c.tryIntact(now, u.report, u.layout, u.addr); {
	case result.OK:
		c.log.Clean(c.proof(result), u.report)
		c.heardAt(c.proof(result).Session, u.report.Station())
	case result.Starved:
		return api.RefusalReason_REFUSAL_REASON_RISK_BUDGET
	case result.Doubtful && u.layout.Profile() == frame.Plain:
		c.unverified(u.report, api.Reason_REASON_UNCONFIRMED, entry.FollowsRetry)
	case len(c.meters) > 0:
		reason := c.whyUnverified(u)
		if result.Doubtful {
			reason = api.Reason_REASON_UNCONFIRMED
		}
		c.unverified(u.report, reason, entry.FollowsSearch)
		if result.Behind && c.retries.keeps(u.report) {
			c.retries.postpone(u.addr)
		}
	default:
		c.unverified(u.report, c.whyUnverified(u), entry.FollowsNothing)
	}
	return taken
}

// unverified keeps an intact frame that delivered nothing. It is also held, so that
// its verdict is clean if it is delivered in time, unless that room is short: other
// networks' frames must not cost a damaged copy its place.
func (c *checks) unverified(r record.Report, reason api.Reason, next entry.Follows) {
	c.retries.keep(r, next)
	if c.room.Used() >= c.MaxHeld/4 {
		c.log.Judged(r, &record.Finding{Reason: reason})
	} else {
		c.room.Charge(r.Station())
		c.hold(r, reason)
	}
}

// try writes the first candidate whose tag holds, if there is one.
func (c *checks) try(now time.Duration, request *control.Candidates) bool {
	var newest record.Report
	for r := range record.Reports(request.Reports) {
		newest = r
	}
	c.addrs = c.addrs[:0]
	for i, candidate := range request.Candidates {
		layout := record.RebuiltLayout(c.shard.Format, candidate.Frame, request.Reports)
		if layout == nil {
			return false
		}
		if i == len(c.addrs) { // the first is often right, so later ones are fetched in growing runs
			for _, next := range request.Candidates[i:min(4*i+2, len(request.Candidates))] {
				c.addrs = append(c.addrs, uint64(layout.Addr(next.Frame)))
			}
			c.shard.Sessions.Warm(c.addrs[i:])
		}
		var counter verify.Counter
		meters := c.metersAt(layout, frame.DevAddr(c.addrs[i]), func(next uint32) bool {
			if !candidate.Likely && counter == (verify.Counter{}) {
				counter = verify.CounterOf(layout, candidate.Frame)
			}
			return candidate.Likely || counter.IsNear(next)
		})
		if len(meters) == 0 {
			continue
		}
		if result := c.Budget.Candidate(now, newest.Station(), layout, candidate.Frame, meters, candidate.Likely, i); result.OK {
			expected := request.Expected
			if len(expected) > frame.MaxReadingLen || uint64(request.ExpectedFrom) != c.addrs[i] {
				expected = nil
			}
			c.log.Recovered(c.proof(result), candidate.Frame, request.Reports, expected)
			c.heardAt(c.proof(result).Session, newest.Station())
			return true
		}
	}
	return false
}
