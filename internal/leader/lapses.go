package leader

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
)

// mayWait reports whether whyWait may have a reason for a frame of the likeliest session.
func (c *checks) mayWait(u *unknown) bool {
	if former, undecided := c.shard.Sessions.UndecidedKey(u.row); undecided && (u.report.TimeUncertain() || u.report.UnixMs() < former.UntilMs) {
		return true
	}
	return u.likeliest.Is(record.Superseded) && c.shard.Sessions.Lapses()[u.row].Cause != 0
}

// whyWait returns the reason for a verified frame that was heard after its session had lapsed, or whose AppSKey is not known. It has the status name its meter.
func (c *checks) whyWait(p entry.Proof, layout *frame.Layout, reports []byte) api.Reason {
	reason := c.shard.Sessions.WhyNot(p.Session, p.FCnt, reports, sessions.NotKept)
	if reason == api.Reason_REASON_UNSPECIFIED && c.shard.Sessions.LacksKey(p.Session, p.Usual, p.FCnt, layout, reports) && c.shard.Counters.State(p.Session, p.FCnt) <= counters.OpenToKept {
		reason = api.Reason_REASON_KEY_IN_DOUBT
	}
	if m := c.shard.Sessions.At(p.Session); reason == api.Reason_REASON_KEY_IN_DOUBT {
		c.troubled.note(m.Addr().NwkAddr(), &record.Finding{Reason: reason, EUI: m.EUI(), FCnt: p.FCnt}, lastOf(reports).UnixMs())
	}
	return reason
}
