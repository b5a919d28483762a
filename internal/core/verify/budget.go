package verify

import (
	"math"
	"time"

	"fernmoor.example/reweave/frame"
)

// RiskPerTransmission is the expected number of wrong deliveries that each
// transmission may add. At 30,000 a second it comes to 0.00095 a year.
const RiskPerTransmission = 1e-15

// Station identifies whoever a failed trial is charged to.
type Station = uint64

// A Budget is split into purses, so that nothing starves the clean copies. What
// their purses have no room for goes to the searches.
const (
	cleanPurse  = iota // Window guesses for clean copies
	farPurse           // Far guesses for clean copies
	searchPurse        // candidates from repair
	purseCount
)

var terms = [purseCount]struct{ share, opening float64 }{
	cleanPurse:  {0.15, 1e-11},
	farPurse:    {0.15, 2e-11},
	searchPurse: {0.70, 2e-12},
}

// plainTrialCost prices a failed MIC trial in plain's own purses. Its true
// risk, 2^-32, is LoRaWAN's and fits no such budget; the price only bounds how
// many there are, to about as many as for the other profiles.
const plainTrialCost = 0x1p-52

// Totals counts what a Budget has been used for.
type Totals struct {
	FailedTrials      uint64  // on lean and strong frames
	Risk              float64 // expected wrong deliveries from FailedTrials
	PlainFailedTrials uint64
	PlainRisk         float64
	Starved           uint64 // frames whose guesses were cut short
}

// Budget limits one shard's failed tag trials. The risk it allows up to any
// moment is at most its opening balance, 3.2e-11, plus RiskPerTransmission for
// each transmission at the rates it was given.
//
// Times are readings of any one monotonic clock. A Budget is not safe for
// concurrent use.
type Budget struct {
	tagged, plain [purseCount]purse
	totals        Totals
}

// NewBudget returns the budget of a shard that carries perSecond transmissions
// a second. Stations must not be able to inflate that figure: take it from
// settings, or from readings delivered, never from reports received.
func NewBudget(now time.Duration, perSecond float64) *Budget {
	b := &Budget{}
	for i, t := range terms {
		b.tagged[i], b.plain[i] = newPurse(now, t.opening), newPurse(now, t.opening)
	}
	b.tagged[cleanPurse].overflow, b.tagged[farPurse].overflow = &b.tagged[searchPurse], &b.tagged[searchPurse]
	b.SetRate(now, perSecond)
	return b
}

// SetRate changes the shard's transmissions a second from now on.
func (b *Budget) SetRate(now time.Duration, perSecond float64) {
	for i, t := range terms {
		rate := t.share * RiskPerTransmission * max(0, perSecond)
		b.tagged[i].setRate(now, rate)
		b.plain[i].setRate(now, rate)
	}
}

// Totals returns the counts since NewBudget.
func (b *Budget) Totals() Totals { return b.totals }

// Spare reports whether the searches' purse can afford the longest shots: it is
// not low, and spends under half of its income. So it still saves for a storm,
// and in one they stop. It is as of the last frame that was tried.
func (b *Budget) Spare() bool {
	p := &b.tagged[searchPurse]
	p.advance(b.tagged[cleanPurse].at)
	return p.spare > 0 && p.level >= p.opening
}

// Clean finds the sender of a copy that arrived intact: Window guesses on every
// meter at its address, and then Far ones. If the clean copies' purse is short,
// the searches' pays, since a refused reading is worse than a missed repair.
func (b *Budget) Clean(now time.Duration, from Station, l *frame.Layout, data []byte, meters []Meter) Result {
	p := b.payer(now, from, l, cleanPurse, 0)
	if p.allowance < len(meters) {
		if lender := b.payer(now, from, l, searchPurse, 0); lender.allowance > p.allowance {
			p = lender
		}
	}
	first := p.try(data, meters, Window)
	if first.OK || first.Starved {
		return first
	}
	r := b.payer(now, from, l, farPurse, 0).try(data, meters, Far)
	r.Failed += first.Failed
	return r
}

// Foretaste makes the trial that Clean would make first, given only the meter
// with the least Distance, and only if any station could pay for it. It charges
// nothing, so after a failure the caller must call Clean, which makes the same
// trial again and counts it.
func (b *Budget) Foretaste(now time.Duration, l *frame.Layout, data []byte, likeliest Meter) Result {
	p, cost := b.purseFor(l, cleanPurse)
	if p.advance(now); (p.level-p.mostOwed)/2 < cost {
		return Result{}
	}
	return Try(l, data, []Meter{likeliest}, Window, 1)
}

// Candidate finds the sender of a frame that repair proposed, charging the
// station whose copy set off the search. Rank is the candidate's place in its
// list, from 0. A likely candidate gets the whole Window, and any other only
// Near guesses. As the purse runs low, the worst ranks are the first to go.
func (b *Budget) Candidate(now time.Duration, from Station, l *frame.Layout, data []byte, meters []Meter, likely bool, rank int) Result {
	if likely {
		return b.payer(now, from, l, searchPurse, 0).try(data, meters, Window)
	}
	reserve := terms[searchPurse].opening * (0.75 - 4/float64(8+rank))
	return b.payer(now, from, l, searchPurse, reserve).try(data, meters, Near)
}

// payer is a station's claim on one purse.
type payer struct {
	totals    *Totals
	purse     *purse
	station   Station
	layout    *frame.Layout
	cost      float64 // of one trial
	allowance int
}

// payer returns a claim that leaves at least reserve in the purse.
func (b *Budget) payer(now time.Duration, from Station, l *frame.Layout, which int, reserve float64) payer {
	p := payer{totals: &b.totals, station: from, layout: l}
	p.purse, p.cost = b.purseFor(l, which)
	p.allowance = int(min(p.purse.available(now, from, reserve)/p.cost, math.MaxInt32))
	return p
}

// purseFor also returns the cost of one trial.
func (b *Budget) purseFor(l *frame.Layout, which int) (*purse, float64) {
	if l.Profile() == frame.Plain {
		return &b.plain[which], plainTrialCost
	}
	return &b.tagged[which], trialRisk(l)
}

func trialRisk(l *frame.Layout) float64 { return 1 / float64(uint64(1)<<l.TagBits()) }

func (p payer) try(data []byte, meters []Meter, reach Reach) Result {
	r := Try(p.layout, data, meters, reach, p.allowance)
	if r.Failed > 0 {
		failed, risk := &p.totals.FailedTrials, &p.totals.Risk
		if p.layout.Profile() == frame.Plain {
			failed, risk = &p.totals.PlainFailedTrials, &p.totals.PlainRisk
		}
		p.purse.spend(p.station, float64(r.Failed)*p.cost)
		*failed += uint64(r.Failed)
		*risk += float64(r.Failed) * trialRisk(p.layout)
	}
	if r.Starved {
		p.totals.Starved++
	}
	return r
}
