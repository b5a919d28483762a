package leader

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

func (c *checks) isSparse() bool { return c.shard.Sessions.Live() < c.SparseBelow }

// whyUndelivered returns the reason for an intact frame that was tried in vain. It must not show whether
// 32 bits matched in a trial that nobody paid for, or a reader of verdicts could guess at a MIC without limit.
func (c *checks) whyUndelivered(u *unknown, result verify.Result) api.Reason {
	reason := c.whyUnverified(u)
	if result.Undecided && reason == api.Reason_REASON_BAD_TAG || result.Unconfirmed && !u.layout.HasOnlyMIC() {
		return api.Reason_REASON_UNCONFIRMED
	}
	return reason
}

// whyUnverified returns the reason for an intact frame that no session verified.
// Its tag trials only choose that word, so they carry no risk. The order of the sessions, which differs between replicas, does not.
func (c *checks) whyUnverified(u *unknown) api.Reason {
	c.doubtKey(u)
	var live, ofLength, ofProfile, shared, suspended bool
	for r := range c.shard.Sessions.Find(u.addr) {
		m := c.shard.Sessions.At(r)
		if m.Is(record.Ended) {
			continue
		}
		live, shared, suspended = true, shared || m.Is(record.KeyConflict), suspended || m.Suspended()
		if !m.Usable() || u.layout.IsStandard() {
			continue
		}
		header, hasLength := c.shard.Sessions.Ways().HeaderFor(m, u.layout.ReadingLen())
		switch {
		case !hasLength && signed(m, m.Usual().In(m.Sending(), 0), u):
			return api.Reason_REASON_WRONG_LENGTH
		case hasLength && signedOtherwise(m, header, u):
			return api.Reason_REASON_WRONG_PROFILE
		}
		sends := c.shard.Sessions.Ways().Sends(m, u.layout)
		ofLength, ofProfile = ofLength || hasLength || sends, ofProfile || sends
	}
	switch {
	case !live:
		return api.Reason_REASON_UNKNOWN_METER
	case shared:
		return api.Reason_REASON_SHARED_KEYS
	case suspended:
		return api.Reason_REASON_KEY_IN_DOUBT
	case u.layout.IsStandard():
	case !ofLength:
		return api.Reason_REASON_WRONG_LENGTH
	case !ofProfile:
		return api.Reason_REASON_WRONG_PROFILE
	}
	return api.Reason_REASON_BAD_TAG
}

// signedOtherwise reports whether a frame bears a session's tag as lean or spread, and it does not send that.
func signedOtherwise(m record.Session, header record.Usual, u *unknown) bool {
	return u.layout.Profile() == frame.Lean && slices.ContainsFunc([]frame.Profile{frame.Lean, frame.Spread}, func(p frame.Profile) bool {
		return p != m.Sending() && signed(m, header.In(p, 0), u)
	})
}

// whyUnrepaired returns the reason for a damaged copy that shows a registered address, if nothing explains it.
func (c *checks) whyUnrepaired(u shown) api.Reason {
	if !u.report.Stamped() || !c.isSparse() {
		return api.Reason_REASON_TOO_DAMAGED
	}
	reason := api.Reason_REASON_TOO_DAMAGED // a session that has ended has no length
	for row := range c.shard.Sessions.FindNwkAddr(u.addr) {
		switch m := c.shard.Sessions.At(row); {
		case c.shard.Sessions.Ways().MayUse(m, u.layout):
			return api.Reason_REASON_TOO_DAMAGED
		case !m.Is(record.Ended):
			reason = api.Reason_REASON_WRONG_LENGTH
		}
	}
	return reason
}

// whyNoLayout returns the reason for a frame that is not intact, and whose size
// no meter is registered with. Only in a sparse fleet does its address say that
// it is a meter's.
func (c *checks) whyNoLayout(r record.Report) api.Reason {
	if r.CRC() == api.RadioCRC_RADIO_CRC_ABSENT && c.isSparse() {
		if lean := frame.LayoutOf(frame.Lean, len(r.Frame())); lean != nil {
			for row := range c.shard.Sessions.FindNwkAddr(lean.NwkAddr(r.Frame())) {
				if !c.shard.Sessions.At(row).Is(record.Ended) {
					return api.Reason_REASON_WRONG_LENGTH
				}
			}
		}
	}
	return api.Reason_REASON_NOISE
}

// signed reports whether a frame bears a session's tag, under the given header.
func signed(m record.Session, header record.Usual, u *unknown) bool {
	keys := m.Keys(header.InVersion(m.Version()))
	return verify.Try(u.layout, u.report.Frame(), []verify.Meter{{Session: &keys, Next: m.Next()}}, verify.Window, 1).OK
}

// isUnsure reports whether a report may have another layout than intake took it for.
// An explicit full frame can have any size, even one that no registered length gives, or only strong.
func (c *checks) isUnsure(r record.Report) bool {
	if r.Unsure() {
		return true
	}
	layout := c.layoutOf(r)
	return r.CRC() == api.RadioCRC_RADIO_CRC_ABSENT &&
		(layout == nil || layout.Profile() == frame.Strong && !layout.Intact(r.Frame()))
}

// reconsider settles an unsure report's layout, if the meters at the frame's address send
// only one of the two codes. That outweighs all but the clearest marks, since
// the address is whole nine times in ten.
func (c *checks) reconsider(r record.Report) record.Report {
	const surelyStrong = 2 // marks, which one lean frame in 10,000 has
	data := r.Frame()
	lean := frame.LayoutOf(frame.Lean, len(data))
	if lean == nil {
		return r
	}
	layouts, strong := []*frame.Layout{lean}, frame.LayoutOf(frame.Strong, len(data))
	if strong != nil && c.layoutOf(r) != nil {
		if strong.Marks(data).Count() <= surelyStrong && c.layoutOf(r) == strong || lean.NwkAddr(data) != strong.NwkAddr(data) {
			return r
		}
		layouts = append(layouts, strong)
	}
	var sent []*frame.Layout
	for row := range c.shard.Sessions.FindNwkAddr(lean.NwkAddr(data)) {
		m := c.shard.Sessions.At(row)
		for _, layout := range layouts {
			if c.shard.Sessions.Ways().Sends(m, layout) && !slices.Contains(sent, layout) {
				sent = append(sent, layout)
			}
		}
	}
	if len(sent) != 1 {
		return r
	}
	return r.AppendAs(nil, c.shard.Format, sent[0])
}
