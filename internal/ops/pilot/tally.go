package pilot

import (
	"math"
	"time"

	"fernmoor.example/reweave/frame"
)

// A tally adds up weighted readings.
type tally struct {
	delivered, lost float64
	seenLost        float64 // unweighted
	repaired        float64

	// The rest is of replayed readings only.
	trials, triedLost float64
	unknown           float64 // of triedLost
	airtime           float64 // seconds, today
	profiles          []profileTally

	gaps gaps
}

type profileTally struct{ recovered, recoveredUnknown, airtime float64 }

func newTally() *tally { return &tally{profiles: make([]profileTally, len(options))} }

func (t *tally) add(u *tally) {
	t.delivered += u.delivered
	t.lost += u.lost
	t.seenLost += u.seenLost
	t.repaired += u.repaired
	t.trials += u.trials
	t.triedLost += u.triedLost
	t.unknown += u.unknown
	t.airtime += u.airtime
	for i, p := range u.profiles {
		t.profiles[i].recovered += p.recovered
		t.profiles[i].recoveredUnknown += p.recoveredUnknown
		t.profiles[i].airtime += p.airtime
	}
}

// tallyOf counts one part. A meter that asks for an acknowledgement would not have
// sent again after its reading was delivered.
func (s *Sample) tallyOf(p *part, deliveries []map[uint32]time.Duration) *tally {
	t := newTally()
	if p.delivered() {
		t.delivered = 1
	} else {
		t.lost, t.seenLost = p.weight, 1
	}
	if p.repaired {
		t.repaired = p.weight
	}
	if !p.replayed {
		return t
	}
	t.trials, t.triedLost = t.seenLost, t.lost
	if p.unknown {
		t.unknown = t.lost
	}
	cleanYet := false
	for _, copies := range p.sent {
		sf := int(copies[0].sf)
		today := p.weight * frame.Airtime(p.onAirSize(frame.Plain, sf), sf).Seconds()
		t.airtime += today
		for i, o := range options {
			at, delivered := deliveries[i][p.meter]
			if o.profile != frame.Plain && p.goesPlain(o.profile) {
				at, delivered = deliveries[stockOption][p.meter]
			}
			if !delivered || !p.confirmed() || cleanYet || at >= s.since(copies[0]) {
				t.profiles[i].airtime += p.weight * frame.Airtime(p.onAirSize(o.profile, sf), sf).Seconds()
			}
			if delivered {
				t.profiles[i].recovered, t.profiles[i].recoveredUnknown = t.lost, t.unknown
			}
		}
		for _, h := range copies {
			cleanYet = cleanYet || h.clean() // then the meter sends again for some other reason
		}
	}
	return t
}

// On simulated fleets, the method itself has come out over and under the truth by these shares, however
// large the sample. journal/shadow-pilot.md has the runs.
const mostOver, mostUnder = 0.015, 0.03

// Plain frames are lost to damage at their very end, which is partly extrapolated.
const mostOverIfPlain = 0.04

// The worst collisions leave too little of a copy to match it with its reading, so they lend no damage.
// If all damage were from collisions, that would add this share to a profile's estimate.
const mostOverByCollisions = 0.12

// Likewise, it has counted up to this share too few of the lost readings.
const mostUncounted = 0.06

// figures takes the number of damaged copies that the lost readings borrowed from, Basis.HiddenShare and Report.CollisionShare.
func (t *tally) figures(donors, hidden, collisions float64) Figures {
	heard := t.delivered + t.lost
	f := Figures{
		Delivered: int(t.delivered), Lost: int(math.Round(t.lost)), Repaired: int(math.Round(t.repaired)), MissingShare: t.gaps.share(),
		LostShare: proportion(t.lost, heard, heard*t.seenLost/max(t.lost, 1)),
	}
	f.LostShare.High = min(f.LostShare.High*(1+mostUncounted+hidden), 1)
	if t.lost == 0 {
		f.LostShare = proportion(0, heard, heard)
	}
	f.LostShare.RangeOnly = hidden >= noticeableShare
	for i, p := range t.profiles {
		// Of the readings whose damage is unknown, none may be recovered, or all. Of the hidden ones, none is.
		share := func(recovered float64) Estimate {
			return proportion(recovered, t.triedLost, t.trials*donors/(t.trials+donors))
		}
		recovered, certain := share(p.recovered), p.recovered-p.recoveredUnknown
		over := mostOver + mostOverByCollisions*collisions
		if options[i].profile == frame.Plain {
			over = mostOverIfPlain
		}
		recovered.Low, recovered.High = max(share(certain).Low/(1+hidden)-over, 0), min(share(certain+t.unknown).High+mostUnder, 1)
		airtime := func(lost, recovered float64) float64 {
			if t.airtime == 0 || lost == 1 && recovered == 0 {
				return 1
			}
			return p.airtime / t.airtime * (1 - lost) / (1 - lost*(1-recovered))
		}
		saving := Saving{Profile: options[i].profile, ReceivedCRC: options[i].receivedCRC, Recovered: recovered, Airtime: Estimate{
			airtime(f.LostShare.Value, recovered.Value), airtime(f.LostShare.High, recovered.High), airtime(f.LostShare.Low, recovered.Low), f.LostShare.RangeOnly,
		}}
		if saving.Recovered.RangeOnly = f.LostShare.RangeOnly; !saving.Recovered.RangeOnly {
			saving.Readings = new(int(math.Round(recovered.Value * t.lost)))
		}
		if saving.Profile == frame.Plain {
			f.Unmodified = append(f.Unmodified, saving)
		} else {
			f.Savings = append(f.Savings, saving)
		}
	}
	return f
}

// gaps adds up meters' missing counters. Its interval takes the meter as the unit,
// since one that is badly served misses many.
type gaps struct {
	missing, between float64
	mm, mb, bb       float64 // sums of products
}

func (g *gaps) add(m *meter) {
	missing, between := float64(m.missing), float64(m.between())
	g.missing += missing
	g.between += between
	g.mm += missing * missing
	g.mb += missing * between
	g.bb += between * between
}

func (g *gaps) share() *Estimate {
	const leastBetween = 100
	if g.between < leastBetween {
		return nil
	}
	p, n := g.missing/g.between, g.between
	if variance := (g.mm - 2*p*g.mb + p*p*g.bb) / (n * n); variance > 0 {
		n = min(n, p*(1-p)/variance)
	}
	return new(proportion(g.missing, g.between, n))
}
