package search

import (
	"slices"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
)

// Most noise is faint: it lacks the fleet's prefix, is like no meter at its address, and has no better copy beside it. The few real
// copies among it have lost both their ends, so their leaders only have them looked up, and keep them in their lobbies.
//
// What the pool would have made of them has a price like any search. The leaders let them all in while that pays, and otherwise some as probes.

// poolWork is what a copy takes in the pool beside its searches, and senderWork what each meter at its address adds.
const poolWork, senderWork = 8_000, 4_000

// LookUps returns what looks up the copies in a shard's lobby.
func (p *Pool) LookUps(shard int) leader.LookUp {
	c := new(Copy)
	return func(r *leader.SearchRequest, age record.Age, look leader.Look) leader.Lead {
		*c = Copy{Shard: shard, Number: r.Number, Report: r.Report, Age: age, arrived: p.now()}
		if look == leader.LookHere {
			p.prices.faint.skipped.Add(1)
		}
		switch {
		case p.claim(c):
			return leader.Claimed
		case look == leader.LookAgain || !p.cfg.Predicts() || look == leader.LookHere && p.Wait() > timing.SearchOverdue:
		case p.cfg.Seek(p.stray(c)):
			return leader.Referred
		case look == leader.LookEverywhere && p.partial():
			p.cfg.Advertise(p.stray(c))
			return leader.Advertised
		}
		return leader.NoLead
	}
}

// sought reports whether its leader has had a copy looked up in the index of senders.
func (c *Copy) sought() bool {
	return c.Request.Lead != leader.NotLookedUp && c.Request.Lead != leader.Claimed
}

// owesFindToFaint reports whether the lobby would have missed what a task finds: it has a faint copy, and neither a look-up nor a better copy has given its sender.
func (t *task) owesFindToFaint() bool {
	faint := func(c *Copy) bool { return c.faint }
	return !t.referred && slices.ContainsFunc(t.voters, faint) && (!t.match.Certain() || !slices.ContainsFunc(t.voters, func(c *Copy) bool { return !c.faint }))
}
