package simulation

import (
	"slices"

	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/shard/record"
)

// excuseLostPlaces follows each entry. It forgoes a frame only if this very entry has closed its counter, the shard has
// counted some as closed for want of room, and it is so far behind that it needs a place in a table which the run has made small.
func (c *cluster) excuseLostPlaces(in hosted.Inspection, admitted bool) {
	if c.limits.UsualGaps+c.limits.GapsOfOneSession == 0 {
		return
	}
	if children := in.State.Children(); children != nil && admitted {
		c.replicas.forgottenAtSeal = append(c.replicas.forgottenAtSeal, children...)
	} else if i := slices.Index(c.replicas.forgottenAtSeal, uint32(in.Shard)); i >= 0 {
		admitted, c.replicas.forgottenAtSeal = true, slices.Delete(c.replicas.forgottenAtSeal, i, i+1)
	}
	sure := uint64(ringCounters)
	_, isForgotten := in.State.ForgottenCounters()
	for _, s := range c.sessions {
		if s.lastEUI == 0 && s.row == nil || s.first+sure >= s.top {
			continue
		}
		right, wrong := record.RefOf(listing(s.eui, s.Session)), record.RefOf(listing(s.eui|mistyped, s.Session))
		for _, tx := range s.inOrder {
			if tx.closed || tx.forgone || tx.delivered || uint64(tx.fcnt)+sure >= s.top {
				continue
			}
			if tx.closed = isForgotten(right, tx.fcnt) || isForgotten(wrong, tx.fcnt); tx.closed && admitted {
				c.forgo("its counter lost its place", tx)
			}
		}
	}
}
