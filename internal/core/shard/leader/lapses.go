package leader

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
)

func (c *checks) hasLapsed(u *unknown) bool {
	return u.likeliest.Is(record.Superseded) && c.shard.Sessions.Lapses()[u.row].Cause != 0
}

// whyTooLate returns the reason for a verified frame that was heard after its session had lapsed, and has the status name its meter.
func (c *checks) whyTooLate(p entry.Proof, reports []byte) api.Reason {
	reason := c.shard.Sessions.WhyNot(p.Session, p.FCnt, reports, sessions.NotKept)
	if m := c.shard.Sessions.At(p.Session); reason == api.Reason_REASON_KEY_IN_DOUBT {
		c.troubled.note(m.Addr().NwkAddr(), &record.Finding{Reason: reason, EUI: m.EUI(), FCnt: p.FCnt}, lastOf(reports).UnixMs())
	}
	return reason
}
