package leader

import (
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/verify"
)

// An outcome is that of a candidate's first trial.
type outcome uint8

const (
	// open leaves it to be tried with all meters at its address, in all of their ways.
	open outcome = iota
	holds
	fails
)

// tryForeseen tries a request's candidate of some rank with the session and the counter that history has found, if it shows those. Listing
// a crowded address's meters takes ten times as long. One that is not likely would get no other trial with that session, and is
// built from the session's key stream, so it is no other's unless they share that.
func (c *checks) tryForeseen(now time.Duration, request *peerpb.Candidates, payer verify.Station, layout *frame.Layout, rank int) (entry.Proof, outcome) {
	addr, fcnt, candidate := frame.DevAddr(c.addrs[rank]), request.ExpectedNext-1, request.Candidates[rank]
	if request.ExpectedNext == 0 || fcnt%(1<<layout.CounterBits()) != c.lows[rank] {
		return entry.Proof{}, open
	}
	for r := range c.shard.Sessions.Find(addr) {
		m := c.shard.Sessions.At(r)
		if m.ID() != request.ExpectedSession || !m.Usable() {
			continue
		}
		header, ok := c.shard.Sessions.Ways().Expected(m, layout)
		if !ok {
			break
		}
		c.keys = append(c.keys[:0], m.Keys(header))
		c.meters = append(c.meters[:0], verify.Meter{Session: &c.keys[0], Next: fcnt})
		switch result := c.Budget.Candidate(now, payer, layout, candidate.Frame, c.meters, candidate.Likely, rank); {
		case result.OK:
			return entry.Proof{Session: r, FCnt: result.FCnt, Usual: header}, holds
		case (result.Failed > 0 || result.Starved) && !candidate.Likely && len(c.shard.Sessions.FormerKeys()[r]) == 0 && c.hasOwnKeyStream(addr.NwkAddr(), m.ID()):
			return entry.Proof{}, fails
		}
		break
	}
	return entry.Proof{}, open
}
