package verify

import (
	"math"
	"math/bits"
	"time"

	"fernmoor.example/reweave/frame"
)

// A plain frame has only a 32-bit MIC, and the whole budget buys about one failed
// trial in eight seconds. So computing a MIC and believing it are kept apart.
// Computing is free. A match is believed only if it is the frame's only one, and
// there are grounds to expect its counter. A failure is a risk, and is paid for,
// only if a match would have been believed and no other meter explains the frame.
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
	// A station needs an allowance of a frame's whole stake, or of this many trials, or of a
	// quarter of a small shard's opening balance. The bucket is charged in full, so any excess is paid back.
	mostStaked = 64

	// Computing the MICs of a frame that nobody sent takes only time, but much of
	// it at a crowded address. These are in trials.
	workOpening, workPerTransmission = 100_000, 32
)

type plainBuckets struct {
	risk     [groundsCount]bucket
	work     bucket
	opening  float64 // of which reserves are a part
	unsaved  []byte  // the charges since AppendPlain or AppendCharges
	refilled bool    // by ShareSurplus, since AppendPlain
	// Each has its own, so that a list which has been put right is not held back by its earlier failures.
	onArrival, afterPut caution
	putFailedAt         time.Duration
	// charged has the failed trials that are paid for: the same one is no new
	// risk. contested has the stations that heard an unverified frame near a meter's counter.
	charged, contested Seen
	matches            func(l *frame.Layout, data []byte, s *frame.Session, fcnt uint32) bool
	guesses            []guess // scratch
}

func newPlainBuckets(now time.Duration, overflow *bucket) plainBuckets {
	p := plainBuckets{opening: plainOpening, work: newBucket(now, workOpening), matches: (*frame.Layout).Verify}
	for i := range p.risk {
		p.risk[i] = newBucket(now, plainOpening)
		p.risk[i].overflow = overflow
	}
	return p
}

// setRate also says how much the buckets may save. Years of savings can be spent in one, so
// a cluster's may pass those of fundedShards only as far as its traffic, and so its cap, has grown.
func (p *plainBuckets) setRate(now time.Duration, perSecond float64) {
	for i, share := range plainShares {
		p.risk[i].setRate(now, share*RiskPerTransmission*perSecond)
		if perSecond > 0 {
			p.risk[i].limitSavings(max(p.opening, plainOpening*min(1, perSecond*fundedShards/LeastTraffic)))
		}
	}
	p.work.setRate(now, workPerTransmission*perSecond)
}

// guess is one meter and counter that a frame was tried with.
type guess struct {
	meter   int // among the frame's
	fcnt    uint32
	matched bool
	grounds grounds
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

// cleanPlain tries a frame that has just come with every meter's Window.
func (b *Budget) cleanPlain(now time.Duration, f Frame) Result {
	p := &b.plain
	if p.work.available(now, f.Station, 0) < 1 {
		b.totals.Starved++
		return Result{Starved: true}
	}
	var r Result
	var match int
	counter, matches, nearby := CounterOf(f.Layout, f.Data), 0, false
	p.guesses = p.guesses[:0]
	for i := range f.Meters {
		m := &f.Meters[i]
		fcnt := counter.guess(m.Next)
		if fcnt > math.MaxUint32 {
			continue
		}
		g := guess{i, uint32(fcnt), p.matches(f.Layout, f.Data, m.Session, uint32(fcnt)), groundsFor(m, uint32(fcnt))}
		p.guesses = append(p.guesses, g)
		nearby = nearby || m.Overdue || max(fcnt-int64(m.Next), int64(m.Next)-fcnt) <= plainBehind
		if g.matched {
			match, r.Meter, r.FCnt = len(p.guesses)-1, i, g.fcnt
			matches++
		}
	}
	addr := uint64(f.Layout.Addr(f.Data))
	var contested grounds
	if p.contested.Has(nil, addr, f.Station) {
		contested = allGrounds &^ (1 << paired)
	}
	p.sitOut(&p.onArrival, p.guesses, contested)
	switch matches {
	case 0:
		contested |= p.guessBesideUnconfirmed(f)
		r.Failed = b.charge(now, f, p.guesses, contested, &p.onArrival)
		p.work.spend(f.Station, float64(len(f.Meters)))
		if nearby {
			p.contested.Add(nil, addr, f.Station)
		}
	case 1: // a counter that is used delivers nothing, so it needs no grounds
		r.OK = !f.Meters[r.Meter].open(r.FCnt) || p.payers(now, f, p.guesses[match], stakesOf(p.guesses), contested) != 0
	}
	r.Unconfirmed = matches > 0 && !r.OK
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

// reserve returns the part of its opening that a guess must leave in a bucket. A station that hears an unverified frame
// at the address leaves more, so that however many unverified frames there are, other frames are
// still believed. As the overdue bucket runs low, the longest jumps are the first to go.
func reserve(which int, contested bool, ahead uint32) (part float64) {
	if which == overdue {
		part = 0.04 * float64(bits.Len32(ahead/PlainStep/2))
	}
	switch {
	case contested && which == overdue:
		part += 0.5
	case contested && which == imported:
		part += cautionBelow
	case contested:
		part += 0.25
	}
	return part
}

// stakes counts a frame's guesses on each ground, which is the most that its failure can cost that bucket.
type stakes [groundsCount]int

func stakesOf(guesses []guess) (all stakes) {
	for _, g := range guesses {
		for left := uint8(g.grounds); left != 0; left &= left - 1 {
			all[bits.TrailingZeros8(left)]++
		}
	}
	return all
}

// credit returns by how much more the buckets may be overdrawn. Between them they may
// owe one's opening balance, for which the cap has room: see docs/risk.md.
func (p *plainBuckets) credit(now time.Duration) float64 {
	left := p.opening
	for i := range p.risk {
		if b := &p.risk[i]; b.level < 0 {
			b.advance(now)
			left += min(0, b.level)
		}
	}
	return max(0, left)
}

// payers returns those of a guess's grounds on which it may be believed. It must not depend on
// whether the frame matched. So paired gets its credit last: as a frame arrives, only a failure has that ground.
func (p *plainBuckets) payers(now time.Duration, f Frame, g guess, staked stakes, contested grounds) (all grounds) {
	credit := p.credit(now)
	for which := groundsCount - 1; which >= 0; which-- {
		b, bit, stake := &p.risk[which], grounds(1)<<which, float64(staked[which])*micRisk
		allows := func(ahead uint32) bool {
			return b.available(now, f.Station, p.opening*reserve(which, contested&bit != 0, ahead)) >= min(stake, mostStaked*micRisk, p.opening/4)
		}
		if stake == 0 || !allows(0) {
			continue
		}
		overdraft := max(0, stake-b.level)
		if overdraft > credit {
			continue
		}
		if credit -= overdraft; g.grounds&bit != 0 && allows(g.fcnt-f.Meters[g.meter].Next) {
			all |= bit
		}
	}
	return all
}

// charge pays for the guesses that would have been believed, when none has
// matched, and returns their number.
func (b *Budget) charge(now time.Duration, f Frame, guesses []guess, contested grounds, c *caution) (paid int) {
	p := &b.plain
	payers := make([]grounds, 0, 16) // as they stand before any is charged
	staked := stakesOf(guesses)
	for _, g := range guesses {
		payers = append(payers, p.payers(now, f, g, staked, contested))
	}
	for i, g := range guesses {
		trial := uint64(f.Meters[g.meter].ID)<<32 | uint64(g.fcnt)
		switch {
		case payers[i] != 0 && p.charged.Add(f.Data, trial, 0):
			which := bits.TrailingZeros8(uint8(payers[i]))
			p.enter(debit{bucket: which, station: f.Station})
			if paid++; which == imported {
				*c = p.cautionDue()
			}
		// A meter has one Unconfirmed counter. Beside another, a failure is found only at
		// the next look, and a station must not gain by being shut out in between.
		case payers[i] == 0 && g.grounds&^contested&(1<<paired) != 0 && p.charged.Add(f.Data, trial, 1):
			p.enter(debit{bucket: paired, station: f.Station, onlyOwed: true})
		}
	}
	b.totals.PlainFailedTrials += uint64(paid)
	b.totals.PlainRisk += float64(paid) * micRisk
	return paid
}

// MostAtOneAddress is how many meters may share an address, in a shard that has one in so many of the cluster's. A plain frame
// stakes a trial on each that expects its counter. That must stay near half of a bucket, or a stranger's frame would leave too little to believe any.
func MostAtOneAddress(oneIn int) int { return max(1, 16384/max(128, oneIn)) }
