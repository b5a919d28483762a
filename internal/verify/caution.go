package verify

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
)

// A list with wrong keys makes every meter's first frame fail. It would empty the bucket for imported counters,
// and no later list's first frames would be believed. So once that bucket is low, each failure that it
// pays for has the next few frames sit out: they are not believed, and so cost nothing.
//
// Only trials that are paid for change a caution. So nothing that a frame's own MIC did for free can get it believed later.

// cautionBelow is the part of its opening below which the bucket is low. One station alone cannot take it there, except on appeal.
// Only a frame's arrival and a put can spend from that part, and only if the station has heard no other unverified frame at the address.
const cautionBelow = 0.4

// caution is how many frames have yet to sit out.
type caution int

// correctionTakes is the least time from a list to its correction. A put that comes so long after the last failure starts with no caution.
const correctionTakes = time.Minute

// cautionFor returns the caution of a kept frame. A station that is shut out has its own for its appeals,
// since a forger's fail under the right keys too, and would make the other stations' frames sit out.
func (p *plainBuckets) cautionFor(station Station, onlyOnAppeal bool) *caution {
	if !onlyOnAppeal {
		return &p.afterPut
	}
	holder := admit.HolderOf(station) // or a shared agent's many gateways would empty the bucket
	if p.ofShutOut[holder] == nil {
		p.ofShutOut[holder] = new(caution)
	}
	return p.ofShutOut[holder]
}

// cautionDue grows so fast that a shard's bucket outlasts a million wrong keys.
func (p *plainBuckets) cautionDue() caution {
	return caution(math.Pow(p.opening*cautionBelow/max(p.risk[imported].level, micRisk), 3))
}

// FirstFramesMayWait reports whether the bucket for imported counters is so low that it may shut some station out.
func (b *Budget) FirstFramesMayWait() bool { return b.plain.risk[imported].level < b.plain.opening*3/4 }

// sitOut takes the imported ground from a frame's guesses, and reports true, if it is that frame's turn.
func (p *plainBuckets) sitOut(c *caution, guesses []guess, contested grounds) bool {
	const ground = grounds(1) << imported
	if *c == 0 || contested&ground != 0 || !slices.ContainsFunc(guesses, func(g guess) bool { return g.grounds&ground != 0 }) {
		return false
	}
	if *c = min(*c, p.cautionDue()); *c == 0 {
		return false
	}
	*c--
	for i := range guesses {
		guesses[i].grounds &^= ground
	}
	return true
}
