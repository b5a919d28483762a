package verify

import (
	"bytes"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

// Repair proposes bodies for a damaged plain frame, each with a few MICs to accept. These rules keep its risk within the cap:
//
//  1. Bodies are tried in turn, up to the first match. Each that fails pays, and none after a match is computed.
//  2. A body's MICs, and whether it gets a test, are chosen before its MIC is computed, and never by an earlier body's test.
//  3. A failure with m MICs costs m trials. In a test it costs nothing if the MIC is near, and otherwise 32m one time in 32.
//  4. An attempt is its counter's test, under the stamps of refund.go, and tests each body once.
//
// The chances that come with a body only decide whether it is worth trying. journal/plain-repair-risk.md has the proof.

const (
	// MostMICs is how many one body may be tried with.
	MostMICs = 8
	// A test can leave a wider set of MICs likelier than a clean copy's does, so its proof holds for fewer.
	mostTestsInRepair = 22
	// earlyPrice is how much dearer a trial is while further copies may come.
	earlyPrice = 4
	// leastMiss is the limit of the chances' precision.
	leastMiss = 1e-7

	// repairBucket is its number in a debit.
	repairBucket = groundsCount
)

// Attempt is what repair proposes for one transmission.
type Attempt struct {
	Station Station
	Bodies  []Body // likeliest first
	Near    NearMICs
	Early   bool // further copies may come
}

// Body is a frame without its MIC, as one meter may have sent it.
type Body struct {
	Data  []byte
	Meter Meter
	MICs  []uint32 // likeliest first
	// Chances say for each MIC how likely the frame is with it. NearChance is that of the body with any MIC that is listed or near.
	Chances    []float32
	NearChance float32
}

// Repaired is a frame whose MIC has held.
type Repaired struct {
	Body  int
	FCnt  uint32
	Frame []byte
}

// repairs is the seventh of plain's buckets. It has no income but the surplus that clean frames leave.
type repairs struct {
	bucket
	// opened says that it has had its opening balance. Until then nothing of it is saved.
	opened  bool
	price   price
	refuted Seen
	// mostIncome is the shard's whole income, in trials a second.
	mostIncome float64
	micOf      func(body []byte, s *frame.Session, fcnt uint32) uint32
	isNear     func(n NearMICs, body []byte, mic uint32) bool
}

func micOf(body []byte, s *frame.Session, fcnt uint32) uint32 {
	var space [frame.MaxSize]byte
	return frame.MICErrors(le.AppendUint32(append(space[:0], body...), 0), s, fcnt)
}

func (p *plainBuckets) openRepairs() *repairs {
	r := &p.repairs
	if !r.opened {
		r.opened, r.level = true, p.opening
	}
	return r
}

// allowance is what the price aims at. It falls steeply with the level, which so settles where the real charges equal the real income.
func (r *repairs) allowance() float64 {
	const least = 1e-9
	full := r.level / r.opening
	return max(r.mostIncome*full*full*full, least)
}

// HoldRepairPrice fixes the price and keeps the bucket full, and so lifts the cap. It is for a
// scorer that seeks the price at which the charges equal the income.
func (b *Budget) HoldRepairPrice(readings float64) {
	b.plain.repairs.price = price{doublings: math.Log2(readings), held: true}
}

// RepairPrice returns how many readings a trial must be expected to save.
func (b *Budget) RepairPrice() float64 { return math.Exp2(b.plain.repairs.price.doublings) }

// CounterFor returns the counter with which a meter would have sent a body, and whether a repair may deliver that.
func CounterFor(l *frame.Layout, data []byte, m *Meter) (fcnt uint32, wanted bool) {
	guess := CounterOf(l, data).guess(m.Next)
	return uint32(guess), guess <= math.MaxUint32 && groundsFor(m, uint32(guess)) != 0
}

// Repair tries the bodies that are worth their price, and returns the first frame that matches.
func (b *Budget) Repair(now time.Duration, l *frame.Layout, a Attempt) (_ Repaired, ok bool) {
	p := &b.plain
	if !p.refunds.allowed || len(a.Bodies) == 0 {
		return Repaired{}, false
	}
	r := p.openRepairs()
	if r.price.held {
		r.level = r.opening
		clear(r.debts)
	}
	s := attempt{Attempt: a, budget: b, now: now, left: 1}
	for i := range a.Bodies {
		body := &a.Bodies[i]
		whole := le.AppendUint32(slices.Clip(body.Data), 0)
		fcnt, wanted := CounterFor(l, whole, &body.Meter)
		isSame := func(o Body) bool { return o.Meter.ID == body.Meter.ID && bytes.Equal(o.Data, body.Data) }
		if !wanted || !l.Intact(whole) || l.Addr(whole) != body.Meter.Session.Addr || slices.ContainsFunc(a.Bodies[:i], isSame) {
			continue
		}
		if mic, matched := s.try(body, fcnt); matched {
			le.PutUint32(whole[len(body.Data):], mic)
			return Repaired{i, fcnt, whole}, true
		}
	}
	return Repaired{}, false
}

type attempt struct {
	Attempt
	budget  *Budget
	now     time.Duration
	left    float64 // the chance that no frame which has failed was the true one
	stamped []stamp // by this attempt
}

// A wager is how a body is tried.
type wager struct {
	mics   []uint32
	tested bool
	gain   float64 // the chance that it matches
	cost   float64 // expected, in trials
}

func (s *attempt) try(body *Body, fcnt uint32) (mic uint32, matched bool) {
	p, r := &s.budget.plain, &s.budget.plain.repairs
	w := s.choose(body, fcnt)
	if len(w.mics) == 0 {
		return 0, false
	}
	cost := w.cost / max(s.left, w.cost/MostMICs) * p.price() / micRisk // now that it has come to this body
	r.price.expect(cost, r.allowance())
	s.budget.totals.RepairExpected += cost * micRisk
	if mic = r.micOf(body.Data, body.Meter.Session, fcnt); slices.Contains(w.mics, mic) {
		return mic, true
	}
	s.left -= w.gain
	for _, failed := range w.mics {
		r.refuted.Add(body.Data, trialOf(&body.Meter, fcnt), uint64(failed))
	}
	trials := len(w.mics)
	if r.price.held && (!w.tested || !r.isNear(s.Near, body.Data, mic)) {
		s.budget.totals.RepairMean += float64(trials) * p.price()
	}
	if w.tested {
		if k := stampFor(&body.Meter, fcnt); !slices.Contains(s.stamped, k) {
			s.stamped = append(s.stamped, k)
			p.addStamp(heldStamp{k, shortName(s.Station), true})
		}
		if trials *= lump; s.secret(body, fcnt, w.mics)%lump != 0 || r.isNear(s.Near, body.Data, mic) {
			trials = 0
		}
	}
	for range trials {
		s.budget.pay(debit{bucket: repairBucket, station: s.Station, tests: p.refunds.mostTests()})
		s.budget.totals.RepairRisk += p.price()
	}
	return 0, false
}

// trialOf names a meter's counter. Taking one for another would only leave a body untried.
func trialOf(m *Meter, fcnt uint32) uint64 {
	key := m.Session.NwkSKey.Fingerprint()
	return uint64(key[0])<<48 | uint64(key[1])<<40 | uint64(key[2])<<32 | uint64(fcnt)
}

// secret is a test's draw. It covers all that makes the test, since a station that met one draw twice would know it the second time.
func (s *attempt) secret(body *Body, fcnt uint32, mics []uint32) uint64 {
	all := append(append(slices.Clone(body.Meter.Session.NwkSKey[:]), byte(len(body.Data)), byte(len(mics))), body.Data...)
	for _, mic := range mics {
		all = le.AppendUint32(all, mic)
	}
	return fingerprint(s.Near.append(all), uint64(fcnt), 1)
}

// choose returns the wager that is worth most at the price, of those that the station can pay for. It may have no MICs.
func (s *attempt) choose(body *Body, fcnt uint32) (best wager) {
	p, r := &s.budget.plain, &s.budget.plain.repairs
	mics, chances, near := make([]uint32, 0, MostMICs), make([]float64, 0, MostMICs), float64(body.NearChance)
	for i, mic := range body.MICs[:min(len(body.MICs), len(body.Chances), MostMICs)] {
		if chance := float64(body.Chances[i]); r.refuted.Has(body.Data, trialOf(&body.Meter, fcnt), uint64(mic)) {
			s.left, near = s.left-chance, near-chance
		} else {
			mics, chances = append(mics, mic), append(chances, chance)
		}
	}
	price, reserve := r.price.advance(s.now), 0.0
	if s.Early {
		price *= earlyPrice
	}
	if body.Meter.Unproven { // under a wrong key, even a certain frame fails
		reserve = r.opening / 2
	}
	affordable := r.available(s.now, s.Station, reserve) / priceAfter(max(eachHistory, p.refunds.mostTests()))
	var gain, mostWorth float64
	for i := range mics {
		gain += chances[i]
		m := float64(i + 1)
		w := wager{mics: mics[:i+1], gain: gain, cost: m * max(s.left-gain, leastMiss)}
		// A test never costs more on average. It also covers the damaged MICs that the chances have overlooked.
		if cost := m * max(s.left-max(near, gain), leastMiss); lump*m <= affordable && s.mayTest(&body.Meter, fcnt) {
			w.tested, w.cost = true, cost
		}
		if worth := gain - price*w.cost; m <= affordable && worth > mostWorth {
			best, mostWorth = w, worth
		}
	}
	return best
}

func (s *attempt) mayTest(m *Meter, fcnt uint32) bool {
	p, k := &s.budget.plain, stampFor(m, fcnt)
	if k.zone == noZone || !m.Current || p.repairs.opening < leastForLumps || p.refunds.mostTests() > mostTestsInRepair {
		return false
	}
	return slices.Contains(s.stamped, k) || p.refunds.stamps.hasRoomFor(heldStamp{k, shortName(s.Station), true})
}
