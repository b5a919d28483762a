package infer

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

// This file says which views each effort takes, and how long it stays with each.

// A plan sets how far an effort goes. Work is counted in about nanoseconds.
type plan struct {
	candidates int
	least      float32 // the least odds of one
	work       int
	rarest     float32 // the least share of a kind of damage that is looked for
	rounds     int     // how many of them it runs
	// bolder is by how many bits it goes past the usual limits on unknowns, and on trails that are outclassed.
	bolder float32
}

var plans = [...]plan{
	repair.Quick: {candidates: 8, least: -7, work: 60_000, rarest: 0.07, rounds: 1},
	repair.Full:  {candidates: 64, least: -14, work: 450_000, rarest: 0.01, rounds: 4},
	repair.Deep:  {candidates: repair.MaxCandidates, least: leastOdds, work: 600_000, rarest: 0.01, rounds: 5},
}

// A lone copy of a full frame gets more rounds than its effort has, unless the search is sparing. They find one
// in a hundred of the lost readings that have a leak. For groups and other profiles they find too little for their CPU.
const loneFullWork = 1_300_000

// In version 3 the likeliest misses lack only a few bits of proof, so such a copy is searched further. See journal/the-last-point.md.
const loneEarlyWork, loneEarlyBolder = 2_000_000, 2

// With hurriedWork, a storm's Full searches take under half their time, and find three quarters of their readings.
// A node that is short of CPU then gets to more of them. See journal/losing-a-node-in-a-surge.md.
const hurriedWork = 140_000

// A round takes every trail a step further, so that an unlikely guess on a likely one
// waits for the easy solutions of all the others.
type round struct {
	// draws is how many guesses a trail that is certain has had by the round's end.
	// One with a chance of p has had √p as many.
	draws float32
	// excess is how many more unknowns than equations such a guess may have. It
	// is one less for each halving of the trail's chance.
	excess float32
}

var rounds = [...]round{{16, 2}, {16, 2}, {50, 2}, {150, 6}, {210, 6}, {600, 6}, {1200, 6}}

// A surprise under a burst adds eight unknowns for each byte. So a lone copy that has few equations to spare without one is
// hardly ever found with one, and those are most of the copies that get so far. See journal/a-cheaper-search.md.
const (
	slackForParts = 2
	// From longRounds on, surprises are followed only with slackForLongRounds.
	longRounds, slackForLongRounds = 3, 6
)

func (d *decoder) done() bool { return d.sure || d.work >= d.limit }

// search runs the rounds of an effort from the given one on.
func (d *decoder) search(effort repair.Effort, from int) {
	d.plan, d.sure = plans[effort], false
	if effort != repair.Quick && !d.hints.Sparing && len(d.copies) == 1 && d.layout.Profile() == frame.Full {
		d.plan.work, d.plan.rounds = loneFullWork, len(rounds)-1
		if d.layout.IsEarly() && !d.hints.Brief {
			d.plan.work, d.plan.rounds, d.plan.bolder = loneEarlyWork, len(rounds), loneEarlyBolder
		}
	}
	if d.hints.Hurried || d.hints.Brief {
		d.plan.work = min(d.plan.work, hurriedWork)
	}
	if d.hints.Brief {
		d.plan.least, d.plan.candidates = plans[repair.Quick].least, plans[repair.Quick].candidates
	}
	d.limit = d.work + d.plan.work
	for r := from; r < d.plan.rounds && !d.done(); r++ {
		for _, v := range d.views {
			if r == from {
				d.sweepAll(v, v.base)
			}
			if len(d.copies) > 1 || v == d.views[0] || r < longRounds || d.slack() > slackForLongRounds {
				d.follow(v, &rounds[r])
			}
		}
		d.widen(r, func(base int, helped bool, sent surprises) {
			if !d.done() && len(d.views) < maxViews {
				d.follow(d.look(base, helped, sent), &rounds[r])
			}
		})
	}
}

// widen gives the views that a round adds.
func (d *decoder) widen(round int, add func(base int, helped bool, sent surprises)) {
	lone := func(sent surprises) { add(0, false, sent) }
	if len(d.copies) == 1 {
		switch round {
		case 0:
			lone(nil)
		case 1:
			d.wholeSurprises(&d.copies[0], lone)
		case 2:
			if d.slack() > slackForParts {
				d.partSurprises(&d.copies[0], lone)
			}
		}
		return
	}
	switch round {
	case 0:
		if agreed := d.agreed(); len(agreed) > 0 {
			add(0, true, agreed)
		}
		add(0, true, nil)
	case 1:
		for base := 1; base < len(d.copies); base++ {
			add(base, true, d.agreed())
		}
		// The copies may be wrong alike, or one may be of another frame.
		add(0, false, nil)
		add(1, false, nil)
	case 2:
		for base := range 2 {
			d.wholeSurprises(&d.copies[base], func(sent surprises) { add(base, true, sent) })
		}
	}
}

const (
	// outclassed is how many bits behind its view's other trails one is dropped.
	outclassed = 7
	// faintest is log2 of the least chance of a trail that is followed at all.
	faintest = -25
)

// follow takes a view's trails through a round.
func (d *decoder) follow(v *view, r *round) {
	for _, t := range v.trails {
		chance := t.fit - v.fit + *v.norm - v.cost
		if chance > faintest && t.fit-v.fit > -outclassed-d.plan.bolder && !d.done() {
			d.guess(v, t, uint32(r.draws*exp2(chance/2)), r.excess+d.plan.bolder+chance)
		}
	}
}

// slack is that of the likeliest damage, if there is no surprise.
func (d *decoder) slack() float32 { return d.views[0].trails[0].slack }
