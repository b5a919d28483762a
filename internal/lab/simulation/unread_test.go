package simulation

import (
	"slices"

	"fernmoor.example/reweave/frame"
)

// unreadVerdicts counts those that were rightly gone before anyone read them. At most so many reports may seem to have none.
func (c *cluster) unreadVerdicts() int64 {
	return int64(c.seen[verdictAgedOut] + c.seen[verdictErased])
}

// mayBeUnread reports whether a report's verdict can be one of those: the report was older than
// the history when the reader last had to skip, or it is from an address of a meter that was erased later.
func (c *cluster) mayBeUnread(o *offer) bool {
	if c.skippedOn > 0 && c.skippedOn+clockSlack >= o.heardOn+c.keepHistory && c.skippedOn >= o.heardOn {
		return true
	}
	datedOn := o.datedOn
	if c.erasedAt >= o.heardAt && o.of != nil && c.erasures.covers(o.of.eui, datedOn) {
		return true
	}
	return c.erasedAt >= o.heardAt && slices.ContainsFunc(c.sessions, func(s *session) bool {
		byChance := o.clean == nil || o.clean.addr.NwkAddr() != s.Addr.NwkAddr()
		return c.erasures.covers(s.eui, datedOn) && (o.of != nil && s.Addr == o.of.addr || byChance && o.shows(s.Addr))
	})
}

// shows reports whether a report has an address in any profile, as even an intact frame of another profile may. An erasure cannot tell it from that meter's.
func (o *offer) shows(addr frame.DevAddr) bool {
	size := len(o.Frame)
	layouts := []*frame.Layout{frame.Default().Layout(frame.Plain), frame.LayoutOf(frame.Lean, size), frame.LayoutOf(frame.Strong, size)}
	return slices.ContainsFunc(layouts, func(l *frame.Layout) bool { return l != nil && l.NwkAddr(o.Frame) == addr.NwkAddr() })
}

// allJudged reports whether every acknowledged report has had its verdict, or has such a reason.
func (c *cluster) allJudged() bool {
	for _, s := range c.stations {
		for _, o := range s.unjudged {
			if o.acked && !c.mayBeUnread(o) {
				return false
			}
		}
	}
	return true
}
