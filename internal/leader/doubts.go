package leader

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/verify"
)

// doubtKey has the status name a meter, if an intact frame that delivered nothing is of a session whose AppSKey is
// wrong, or which is suspended. That chooses no trial, refusal or verdict, and only an admin reads it, so it carries no risk.
func (c *checks) doubtKey(u *unknown) {
	for r := range c.shard.Sessions.Find(u.addr) {
		m := c.shard.Sessions.At(r)
		if m.Is(record.Ended|record.KeyConflict) || u.layout.HasOnlyMIC() && !m.Suspended() {
			continue
		}
		var space [sessions.MostWays]sessions.Way
		for _, w := range c.shard.Sessions.Ways().Append(space[:0], m, u.layout) {
			keys := m.Keys(w.Usual)
			if keys.Version != min(m.Version(), 2) && keys.Version != frame.EarlyVersion { // the first two have the same MIC in the same place
				continue
			}
			fcnt, sent := verify.FindMIC(u.layout, u.report.Frame(), verify.Meter{Session: &keys, Next: m.Next(), Odds: w.Odds})
			if sent && (m.Suspended() || verify.NeedsOtherAppSKey(u.layout, u.report.Frame(), keys, fcnt)) {
				c.nameDoubted(m, fcnt, u.report)
				return
			}
		}
	}
}

// NoteMIC is doubtKey for a kept frame. A search of far counters makes so many trials that a MIC matches by chance, so there it takes two frames.
func (f forRetries) NoteMIC(p entry.Proof, r record.Report) {
	m, seen := f.t.shard.Sessions.At(p.Session), &f.t.troubled.farMatches
	if !verify.NeedsOtherAppSKey(f.t.layoutOf(r), r.Frame(), m.Keys(p.Usual), p.FCnt) {
		return
	}
	if near := max(p.FCnt, m.Next())-min(p.FCnt, m.Next()) <= verify.Behind; near || seen.Add(r.Frame(), m.ID(), 0) && !seen.Add(nil, m.ID(), 0) {
		f.t.nameDoubted(m, p.FCnt, r)
	}
}

func (t *term) nameDoubted(m record.Session, fcnt uint32, r record.Report) {
	t.troubled.note(m.Addr().NwkAddr(), &record.Finding{Reason: api.Reason_REASON_KEY_IN_DOUBT, EUI: m.EUI(), FCnt: fcnt}, r.UnixMs())
}
