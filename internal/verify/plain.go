package verify

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

// A plain frame has only a 32-bit MIC, and the whole budget buys about one failed
// trial in eight seconds. So computing a MIC and believing it are kept apart.
// Computing is free. A match is believed only if there are grounds to expect its
// counter, and it is the frame's only such. A failure is a risk, and is paid for,
// only if a match would have been believed.
// docs/risk.md has the arithmetic.

// grounds is a set of reasons to expect a counter. Each has a bucket, so that
// frames which empty one leave the others.
type grounds uint8

const (
	paired   = iota // another frame that waits has a counter close to it
	skipped         // the meter has passed it lately, and it was never delivered
	old             // the same, but further back than plainBehind
	expected        // it is just ahead of the last that was delivered
	imported        // it is just ahead of the one that the meter was imported with
	overdue         // it is further ahead, and the meter is Overdue
	groundsCount

	allGrounds grounds = 1<<groundsCount - 1
)

var plainShares = [groundsCount]float64{paired: 0.01, skipped: 0.05, old: 0.01, expected: 0.11, imported: 0.005, overdue: 0.015}

const (
	// PlainStep is the most that one plain frame can raise a meter's next counter by, unless it is Overdue.
	PlainStep = 32

	plainBehind = 512 // counters, which is five days of readings
	micRisk     = 0x1p-32
	// plainOpening is what each bucket starts with, once in a shard's life: see AppendPlain.
	plainOpening = 640 * micRisk

	// Computing the MICs of a frame that nobody sent takes only time, but much of
	// it at a crowded address. These are in trials.
	workOpening, workPerTransmission = 100_000, 32
)

type plainBuckets struct {
	risk     [groundsCount]bucket
	work     bucket
	opening  float64 // of which reserves are a part
	unsaved  []byte  // the charges since AppendPlain or AppendCharges
	refilled bool    // by ShareSurplus, or rid of appeals, since AppendPlain
	// Each has its own, so that a list which has been put right is not held back by its earlier failures.
	onArrival, afterPut caution
	ofShutOut           map[Station]*caution // in place of afterPut: see cautionFor
	putFailedAt         time.Duration
	// charged has the failed trials that are paid for: the same one is no new
	// risk. contested has the stations that heard an unverified frame near a meter's counter.
	// failedFarBack has those whose frame was charged on an old counter at an address.
	charged, contested, failedFarBack Seen

	matches     func(l *frame.Layout, data []byte, s *frame.Session, fcnt uint32) bool
	beginsRight func(data []byte, s *frame.Session, fcnt uint32) bool
	refunds     refunds
	repairs     repairs
	appeals     appeals
	// appealsHaveAddrs says that every leader understands those records.
	appealsHaveAddrs bool
	guesses          []guess // scratch
}

func newPlainBuckets(now time.Duration, overflow *bucket) plainBuckets {
	p := plainBuckets{opening: plainOpening, work: newBucket(now, workOpening), matches: (*frame.Layout).Verify, beginsRight: micBeginsRight}
	p.ofShutOut = map[Station]*caution{}
	p.repairs = repairs{bucket: newBucket(now, plainOpening), micOf: micOf, isNear: NearMICs.Has}
	for i := range p.risk {
		p.risk[i] = newBucket(now, plainOpening)
		p.risk[i].overflow = overflow
	}
	return p
}

// setRate also says how much the buckets may save. Years of savings can be spent in one, so
// a cluster's may pass those of fundedShards only as far as its traffic, and so its cap, has grown.
func (p *plainBuckets) setRate(now time.Duration, perSecond float64) {
	savings := max(p.opening, plainOpening*min(1, perSecond*fundedShards/LeastTraffic))
	for i, share := range plainShares {
		p.risk[i].setRate(now, share*RiskPerTransmission*perSecond)
		if perSecond > 0 {
			p.risk[i].limitSavings(savings)
		}
	}
	if perSecond > 0 {
		p.repairs.limitSavings(savings)
		p.repairs.mostIncome = PaidOut * RiskPerTransmission * perSecond / micRisk
	}
	p.work.setRate(now, workPerTransmission*perSecond)
}

// guess is one meter and counter that a frame was tried with.
type guess struct {
	meter   int // among the frame's
	fcnt    uint32
	matched bool
	grounds grounds
	// arriving says that the frame has just come. Only then is every frame judged, whether it matches or not.
	arriving bool
	onAppeal bool // its station's debt does not count on the imported ground
}

// groundsFor returns what a meter's own counters say for one that is open.
func groundsFor(m *Meter, fcnt uint32) grounds {
	switch gap := int64(fcnt) - int64(m.Next); {
	case gap >= PlainStep && m.Overdue:
		return 1 << overdue
	case gap >= PlainStep || !m.open(fcnt):
		return 0
	case gap < -plainBehind:
		return 1 << old
	case gap < 0:
		return 1 << skipped
	case m.Unproven:
		return 1 << imported
	}
	return 1 << expected
}

// CleanPlain tries a frame that has just come with every meter's Window.
func (b *Budget) CleanPlain(now time.Duration, f Frame) Result {
	p := &b.plain
	if p.work.available(now, f.Station, 0) < 1 {
		b.totals.Starved++
		return Result{Starved: true}
	}
	nearby := p.guessWindows(f)
	// A counter that is used delivers nothing, so it needs no grounds. Any station can send such a frame again for
	// nothing, so its other matches are never believed, unless their failures would have been charged as well.
	var used Result
	var ofBacklog bool
	for i := range p.guesses {
		if g := &p.guesses[i]; g.matched && !f.Meters[g.meter].open(g.fcnt) {
			if used, g.matched = (Result{OK: true, Meter: g.meter, FCnt: g.fcnt}), false; f.Meters[g.meter].mayHaveDelivered(g.fcnt, f.Data) {
				return used
			}
			ofBacklog = ofBacklog || !f.Meters[g.meter].usedLately(g.fcnt)
		}
	}
	if ofBacklog { // an old backlog seldom has a counter that another meter expects
		if p.guesses = slices.DeleteFunc(p.guesses, func(g guess) bool { return g.grounds != 1<<expected }); len(p.guesses) == 0 {
			return used
		}
	}
	r := b.judgeArrival(now, f, nearby && !used.OK)
	if used.OK && !r.OK {
		return used
	}
	return r
}

// usedLately reports whether a counter is closed, and at most plainBehind back.
func (m *Meter) usedLately(fcnt uint32) bool { return m.Next-fcnt <= plainBehind && !m.open(fcnt) }

// mayHaveDelivered reports whether a frame that matches may be a replay of one of the meter's last.
func (m *Meter) mayHaveDelivered(fcnt uint32, data []byte) bool {
	return m.usedLately(fcnt) && (m.Gaps == nil || !m.Gaps.UsedByOther(m.ID, fcnt, data))
}

// guessWindows fills p.guesses, and reports whether the frame's counter is near any meter's.
func (p *plainBuckets) guessWindows(f Frame) (nearby bool) {
	counter := CounterOf(f.Layout, f.Data)
	p.guesses = p.guesses[:0]
	for i := range f.Meters {
		m := &f.Meters[i]
		if fcnt := counter.guess(m.Next); fcnt <= math.MaxUint32 {
			p.guesses = append(p.guesses, guess{
				meter: i, fcnt: uint32(fcnt), matched: p.matches(f.Layout, f.Data, m.Session, uint32(fcnt)), grounds: groundsFor(m, uint32(fcnt)), arriving: true,
			})
			nearby = nearby || m.Overdue || max(fcnt-int64(m.Next), int64(m.Next)-fcnt) <= plainBehind
		}
		for _, fcnt := range f.wrapsBehind(i, true) {
			p.guesses = append(p.guesses, guess{meter: i, fcnt: fcnt, matched: p.matches(f.Layout, f.Data, m.Session, fcnt), grounds: 1 << old, arriving: true})
		}
	}
	return nearby
}

// wrapsBehind returns a meter's open counters below its Window at which a plain frame is expected: those that the meter can have
// passed while the frame waited, and those at which it fillsGap. Every imported meter has many that are open, so no other is worth a trial.
func (f Frame) wrapsBehind(meter int, arriving bool) []uint32 {
	const leastInterval = 5 * time.Second
	m, counter := &f.Meters[meter], CounterOf(f.Layout, f.Data)
	inWindow := counter.guess(m.Next)
	if m.Gaps == nil || f.Waited < backlogAfter || inWindow < counter.wrap {
		return nil
	}
	return slices.DeleteFunc(m.Gaps.Matching(m.ID, f.Layout, f.Data, 1+plainFarWrapsBehind), func(fcnt uint32) bool {
		passed := f.Waited != math.MaxInt64 && time.Duration(m.Next-fcnt) <= f.Waited/leastInterval
		return int64(fcnt) >= inWindow || !passed && !fillsGap(f, guess{meter: meter, fcnt: fcnt, arriving: arriving})
	})
}

// judgeArrival believes the one match among those of p.guesses that have grounds, or pays for their failure. That contests the address if the
// frame is a rival to a meter's own. A match with no grounds neither stands in another's way, nor excuses its failure.
func (b *Budget) judgeArrival(now time.Duration, f Frame, rival bool) (r Result) {
	p := &b.plain
	var match, matches, grounded int
	for i, g := range p.guesses {
		if !g.matched {
			continue
		}
		if matches++; grounded == 0 {
			match, r.Meter, r.FCnt = i, g.meter, g.fcnt
		}
		if g.grounds != 0 {
			grounded++
		}
	}
	addr := uint64(f.Layout.Addr(f.Data))
	var contested grounds
	if p.contested.Has(nil, addr, f.Station) {
		contested = allGrounds &^ (1 << paired)
	}
	p.sitOut(&p.onArrival, p.guesses, contested)
	staked := stakesOf(p.guesses)
	if r.OK = grounded == 1 && p.payers(now, f, p.guesses[match], staked, contested) != 0; r.OK {
		return r
	}
	r.Unconfirmed = matches > 0
	r.Undecided = matches > 1 || slices.ContainsFunc(p.guesses, func(g guess) bool {
		return !f.Meters[g.meter].usedLately(g.fcnt) && p.payers(now, f, g, staked, contested) == 0
	})
	if matches > 1 && p.refunds.allowed {
		r.Receipt = matchedTwice
	}
	if matches == 0 {
		contested |= p.guessBesideUnconfirmed(f)
		r.Failed, r.Receipt = b.charge(now, f, p.guesses, contested, &p.onArrival)
		p.work.spend(f.Station, float64(len(f.Meters)))
		if rival {
			p.contested.Add(nil, addr, f.Station)
		}
	} else if grounded == 0 {
		var receipt Receipt
		r.Failed, receipt = b.charge(now, f, p.guesses, contested, &p.onArrival)
		r.Receipt = cmp.Or(r.Receipt, receipt)
	}
	return r
}

// guessBesideUnconfirmed adds the guesses with which a frame that has failed would have
// made a pair. A match sets off a Resolver and a failure does not, so it must pay now.
// The result says whether its station has lately heard another such frame.
func (p *plainBuckets) guessBesideUnconfirmed(f Frame) (contested grounds) {
	counter, before := CounterOf(f.Layout, f.Data), len(p.guesses)
	for i := range f.Meters {
		m := &f.Meters[i]
		if m.Gaps == nil {
			continue
		}
		waiting, ok := m.Gaps.Unconfirmed(m.ID)
		fcnt := counter.guess(waiting)
		if apart := max(fcnt-int64(waiting), int64(waiting)-fcnt); ok && apart > 0 && apart <= PlainStep && fcnt <= math.MaxUint32 && m.open(uint32(fcnt)) {
			p.guesses = append(p.guesses, guess{meter: i, fcnt: uint32(fcnt), grounds: 1 << paired})
		}
	}
	if len(p.guesses) > before && !p.contested.Add([]byte{paired}, uint64(f.Layout.Addr(f.Data)), f.Station) {
		return 1 << paired
	}
	return 0
}

// charge pays for the guesses that would have been believed, when none has matched. It
// returns their number, and the receipt of one. Only a frame that has just come can get a test.
func (b *Budget) charge(now time.Duration, f Frame, guesses []guess, contested grounds, c *caution) (paid int, receipt Receipt) {
	p := &b.plain
	payers := make([]grounds, 0, 16) // as they stand before any is charged
	staked, tests, mayTest := stakesOf(guesses), p.refunds.mostTests(), c == &p.onArrival
	for _, g := range guesses {
		payers = append(payers, p.payers(now, f, g, staked, contested))
	}
	for i, g := range guesses {
		trial := uint64(f.Meters[g.meter].ID)<<32 | uint64(g.fcnt)
		switch {
		case f.Receipt != 0 && g.grounds != 0 && f.Receipt == receiptFor(f, g):
		case payers[i] != 0:
			if receipt == 0 && p.refunds.allowed {
				receipt = receiptFor(f, g)
			}
			if !p.charged.Add(f.Data, trial, 0) {
				continue
			}
			which := bits.TrailingZeros8(uint8(payers[i]))
			d, trials := p.debitFor(which, staked, f.Station), 1
			if d.tests = tests; mayTest && p.tests(f, g, which, staked) {
				trials, d.tests = p.test(f, g), p.refunds.mostTests()
				mayTest = staked[which] <= mostTestsOfAFrame
			}
			for range trials {
				b.pay(d)
			}
			if which == old {
				p.failedFarBack.Add(nil, uint64(f.Layout.Addr(f.Data)), f.Station)
			}
			if paid++; which == imported && trials > 0 {
				*c = p.cautionDue()
				p.allowAppeal(f, d, trials)
			}
		// A meter has one Unconfirmed counter. Beside another, a failure is found only at
		// the next look, and a station must not gain by being shut out in between.
		case g.grounds&^contested&(1<<paired) != 0 && p.charged.Add(f.Data, trial, 1):
			p.enter(debit{bucket: paired, station: f.Station, onlyOwed: true})
		}
	}
	return paid, receipt
}

// pay charges one failed trial.
func (b *Budget) pay(d debit) {
	b.plain.enter(d)
	b.totals.PlainRisk += priceAfter(d.tests)
	b.totals.PlainFailedTrials = uint64(math.Round(b.totals.PlainRisk / micRisk))
}
