package verify

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

// RiskPerTransmission is the expected number of wrong deliveries that each
// transmission may add. At 30,000 a second it comes to 0.00095 a year.
const RiskPerTransmission = 1e-15

// PaidOut is the part of that which is income. The rest leaves room under the cap for what
// a year can spend beside its income: savings, opening balances, and those that a restore gives back.
const PaidOut = 0.88

// LeastTraffic is the transmissions a second that even the smallest cluster earns for.
const LeastTraffic = 30_000

// Station identifies whoever a failed trial is charged to.
type Station = uint64

// A Budget is split into buckets, so that nothing starves the clean copies. What
// their buckets have no room for goes to the searches. These are for frames with
// a tag, and with plainShares they add up to PaidOut.
const (
	cleanBucket  = iota // Window guesses for clean copies
	farBucket           // Far guesses for clean copies
	searchBucket        // candidates from repair
	bucketCount
)

var terms = [bucketCount]struct{ share, opening float64 }{
	cleanBucket:  {0.08, 1e-11},
	farBucket:    {0.02, 2e-11},
	searchBucket: {0.58, 2e-12},
}

// Totals counts what a Budget has been used for.
type Totals struct {
	FailedTrials      uint64  // on lean and strong frames
	Risk              float64 // expected wrong deliveries from FailedTrials
	PlainFailedTrials uint64  // those that would have delivered the frame, had they matched, as they were charged
	PlainRisk         float64
	// RepairRisk is repair's part of PlainRisk, RepairExpected what the chances of its bodies foretold, and RepairEarned its bucket's income.
	RepairRisk, RepairExpected, RepairEarned float64
	// RepairMean is RepairRisk without the luck of the draws. It would tell what they hide, so it is counted only under HoldRepairPrice.
	RepairMean float64
	Starved    uint64 // frames whose guesses were cut short
	// Proved counts the listings of conformant frames that held, and Unproved the last ones that did not.
	Proved, Unproved uint64
}

// Budget limits one shard's failed tag trials. The risk it allows up to any
// moment is at most its opening balance, 3.2e-11 for tags and 1e-6 for plain,
// plus RiskPerTransmission for each transmission at the rates it was given.
//
// Times are readings of any one monotonic clock. A Budget is not safe for
// concurrent use.
type Budget struct {
	tagged  [bucketCount]bucket
	plain   plainBuckets
	surplus surplus
	refuted refuted
	purse   purse
	totals  Totals
	// part is how much of the opening balances the shard is due. It never rises, and the reserves shrink with it.
	// The buckets' capacities do not, since only income fills them further.
	part float64
}

// NewBudget returns the budget of a shard that carries perSecond transmissions
// a second. Stations must not be able to inflate that figure: take it from
// settings, or from readings delivered, never from reports received.
func NewBudget(now time.Duration, perSecond float64) *Budget {
	b := &Budget{part: 1}
	for i, t := range terms {
		b.tagged[i] = newBucket(now, t.opening)
	}
	b.plain = newPlainBuckets(now, &b.tagged[searchBucket])
	b.tagged[cleanBucket].overflow, b.tagged[farBucket].overflow = &b.tagged[searchBucket], &b.tagged[searchBucket]
	b.SetRate(now, perSecond)
	return b
}

// SetRate changes the shard's transmissions a second from now on.
func (b *Budget) SetRate(now time.Duration, perSecond float64) {
	for i, t := range terms {
		b.tagged[i].setRate(now, t.share*RiskPerTransmission*max(0, perSecond))
	}
	b.plain.setRate(now, max(0, perSecond))
	if perSecond <= 0 { // a leader that was paused has earned beside its successor
		b.tagged[searchBucket].spilt = 0
	}
}

// Earn is SetRate for a limited time. So a leader that is paused earns nothing beside its successor.
func (b *Budget) Earn(now time.Duration, perSecond float64, lasts time.Duration) {
	b.SetRate(now, perSecond)
	for _, buckets := range [...][]bucket{b.tagged[:], b.plain.risk[:]} {
		for i := range buckets {
			buckets[i].until = now + lasts
		}
	}
}

// Totals returns the counts since NewBudget.
func (b *Budget) Totals() Totals { return b.totals }

// Spare reports whether the searches' bucket can afford the least likely candidates: it is
// not low, and spends under half of its income. So it still saves for a storm,
// and in one they stop. It is as of the last frame that was tried.
func (b *Budget) Spare() bool { return b.Solvent() && b.tagged[searchBucket].spare > 0 }

// Ample reports whether that bucket can pay for work that may wait: it is Spare, or still has half of all that it can save for a storm.
func (b *Budget) Ample(now time.Duration) bool {
	p := &b.tagged[searchBucket]
	p.advance(now)
	return b.Spare() || b.Solvent() && p.level >= p.capacity()/2
}

// Solvent reports whether the searches' bucket has at least what it opened with.
func (b *Budget) Solvent() bool {
	p := &b.tagged[searchBucket]
	p.advance(b.tagged[cleanBucket].at)
	return p.level >= b.opening(searchBucket)
}

// Clean finds the sender of a copy that arrived intact: Window guesses on every
// meter at its address, and then as many Far ones as the station can pay for. The
// result is Starved if it could not pay for the Window. A plain frame follows
// the rules in plain.go.
func (b *Budget) Clean(now time.Duration, from Station, l *frame.Layout, data []byte, meters []Meter) Result {
	if l.HasOnlyMIC() {
		return b.CleanPlain(now, Frame{Layout: l, Data: data, Station: from, Meters: meters})
	}
	guesses := len(meters)
	for i := range meters {
		if meters[i].Shift != 0 {
			guesses++
		}
	}
	first := b.windowPayer(now, from, l, guesses).try(data, meters, Window)
	if first.OK || first.Starved {
		return first
	}
	r := b.payer(now, from, l, farBucket, 0).try(data, meters, Far)
	if r.Starved {
		lookAround(l, data, meters, &r)
	}
	r.Failed, r.Starved = r.Failed+first.Failed, false
	return r
}

// lookAround tries a few wraps on each side of the Window, for a frame whose Far guesses went
// unpaid. It believes only a counter that is used, which delivers nothing, so the trials carry no risk.
func lookAround(l *frame.Layout, data []byte, meters []Meter, r *Result) {
	counter := CounterOf(l, data)
	for i := range meters {
		m := &meters[i]
		if m.Odds.remote() {
			continue
		}
		guesses := m.unusedBehind(l, data)
		r.Behind = r.Behind || len(guesses) > 0
		for wrap := int64(-nearWraps); wrap <= nearWraps; wrap++ {
			if fcnt := counter.guess(m.Next) + wrap*counter.wrap; wrap != 0 && fcnt >= 0 && fcnt <= math.MaxUint32 {
				guesses = append(guesses, uint32(fcnt))
			}
		}
		if at := slices.IndexFunc(guesses, func(fcnt uint32) bool { return l.Verify(data, m.Session, fcnt) }); at >= 0 {
			r.Meter, r.FCnt = i, guesses[at]
			r.Unconfirmed = m.open(r.FCnt)
			r.OK = !r.Unconfirmed
		}
	}
}

// windowPayer returns who pays for some Window guesses on a clean copy. If their
// bucket is short, the searches' does, since a refused reading is worse than a missed repair.
func (b *Budget) windowPayer(now time.Duration, from Station, l *frame.Layout, guesses int) payer {
	p := b.payer(now, from, l, cleanBucket, 0)
	if p.allowance < guesses {
		if lender := b.payer(now, from, l, searchBucket, 0); lender.allowance > p.allowance {
			return lender
		}
	}
	return p
}

// FirstCheck makes the trial that Clean would make first, given only the meter
// with the least Distance, and only if any station could pay for it. It charges
// nothing, so after a failure the caller must call Clean, which makes the same
// trial again and counts it. A plain frame gets none, since it must match only one meter.
func (b *Budget) FirstCheck(now time.Duration, l *frame.Layout, data []byte, counter Counter, likeliest Meter) Result {
	p := &b.tagged[cleanBucket]
	p.advance(now)
	if l.HasOnlyMIC() || p.leastAvailable() < b.trialRisk(l) {
		return Result{}
	}
	t := trials{Counter: counter, layout: l, data: data, meters: []Meter{likeliest}, allowance: 1}
	t.try(0, t.guess(likeliest.Next))
	return t.Result
}

// Candidate finds the sender of a frame that repair proposed, charging the
// station whose copy set off the search. Rank is the candidate's place in its
// list, from 0. A likely candidate gets the whole Window, and any other only
// Near guesses. As the bucket runs low, the worst ranks are the first to go.
func (b *Budget) Candidate(now time.Duration, from Station, l *frame.Layout, data []byte, meters []Meter, likely bool, rank int) Result {
	if l.HasOnlyMIC() {
		return Result{} // see Repair
	}
	if likely {
		return b.payer(now, from, l, searchBucket, 0).try(data, meters, Window)
	}
	reserve := b.opening(searchBucket) * (0.75 - 4/float64(8+rank))
	return b.payer(now, from, l, searchBucket, reserve).try(data, meters, Near)
}

// payer is a station's claim on one bucket.
type payer struct {
	totals    *Totals
	bucket    *bucket
	station   Station
	layout    *frame.Layout
	cost      float64 // of one trial
	allowance int
}

// payer returns a claim that leaves at least reserve in the bucket.
func (b *Budget) payer(now time.Duration, from Station, l *frame.Layout, which int, reserve float64) payer {
	p := payer{totals: &b.totals, bucket: &b.tagged[which], station: from, layout: l, cost: b.trialRisk(l)}
	p.allowance = int(min(p.bucket.available(now, from, reserve)/p.cost, math.MaxInt32))
	return p
}

// trialRisk allows for what plain's refunds can have told, since a tag begins with the MIC.
func (b *Budget) trialRisk(l *frame.Layout) float64 {
	return b.plain.price() / micRisk / float64(uint64(1)<<l.TagBits())
}

func (p payer) try(data []byte, meters []Meter, reach Reach) Result {
	r := Try(p.layout, data, meters, reach, p.allowance)
	p.charge(r.Failed)
	if r.Starved {
		p.totals.Starved++
	}
	return r
}

func (p payer) charge(failed int) {
	if failed > 0 {
		p.bucket.spend(p.station, p.count(failed))
	}
}

// count adds some failed trials to the totals, and returns their risk.
func (p payer) count(failed int) float64 {
	risk := float64(failed) * p.cost
	p.totals.FailedTrials += uint64(failed)
	p.totals.Risk += risk
	return risk
}
