package verify

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
)

const (
	// savingTime is how much income a bucket can hold, beyond its opening balance.
	savingTime = 5 * time.Minute
	// spareTime is how much income bucket.spare remembers, either way.
	spareTime = time.Second
	// maxDebtors bounds a bucket's memory. It is several times the largest fleet
	// of stations; past it, the smallest debts are forgiven.
	maxDebtors = 1 << 16
)

// bucket is a token bucket of risk that stations share.
//
// They share it by the rule of package admit. What a station has is its debt, what it
// has spent lately. Debts are forgiven in proportion as income arrives, so that one
// station's lasting share of the income is at most half too.
type bucket struct {
	opening float64
	rate    float64 // income a second
	level   float64
	at      time.Duration // when level was last brought up to date
	until   time.Duration // when its income ends
	// overflow, if set, gets the income that comes while this bucket is full.
	overflow *bucket
	// spilt is the income that it has had no room for, since that was last taken.
	spilt float64
	// spare is half of the recent income, less all the recent spending.
	spare float64

	debts      map[Station]float64
	mostOwed   float64 // no debt is larger
	unforgiven float64 // income since debts were last reduced
}

func newBucket(now time.Duration, opening float64) bucket {
	return bucket{opening: opening, level: opening, at: now, until: math.MaxInt64, debts: map[Station]float64{}}
}

func (p *bucket) capacity() float64 { return p.opening + p.rate*savingTime.Seconds() }

func (p *bucket) setRate(now time.Duration, rate float64) {
	p.advance(now)
	p.rate = rate
}

// limitSavings gives it the capacity of one with another opening balance.
func (p *bucket) limitSavings(opening float64) {
	if opening != p.opening {
		p.opening = opening
		p.level = min(p.level, p.capacity())
	}
}

func (p *bucket) advance(now time.Duration) {
	if now <= p.at {
		return
	}
	income, capacity := p.rate*max(0, min(now, p.until)-p.at).Seconds(), p.capacity()
	if p.overflow != nil {
		p.overflow.receive(min(income, max(0, p.level+income-capacity)))
	}
	p.at = now
	p.receive(income)
	p.spare = min(max(p.spare+income/2, -p.rate*spareTime.Seconds()), p.rate*spareTime.Seconds())
}

func (p *bucket) receive(income float64) {
	capacity := p.capacity()
	p.spilt += min(income, max(0, p.level+income-capacity))
	p.level = min(p.level+income, capacity)
	// Forgiving visits every debtor, so it waits until there is enough to forgive.
	p.unforgiven += income
	if p.unforgiven > capacity/64 {
		p.forgive(math.Exp(-p.unforgiven/capacity/2), 0x1p-64)
		p.unforgiven = 0
	}
}

// forgive scales every debt by keep, and drops those that end up below least.
func (p *bucket) forgive(keep, least float64) {
	p.mostOwed *= keep
	for station, debt := range p.debts {
		debt *= keep
		if debt < least {
			delete(p.debts, station)
		} else {
			p.debts[station] = debt
		}
	}
}

// available returns the most that a station can spend and still owe no more
// than is left above the reserve. A shared agent counts as one station, and its
// gateways share what it can spend by the same rule.
func (p *bucket) available(now time.Duration, station Station, reserve float64) float64 {
	p.advance(now)
	holder := admit.HolderOf(station)
	room := admit.Quota[float64]{Limit: p.level, Used: reserve}.Room(p.debts[holder])
	if holder != station {
		room = admit.Quota[float64]{Limit: room}.Room(p.debts[station])
	}
	return room
}

// availableWithoutDebt returns what a station that owes nothing could spend.
func (p *bucket) availableWithoutDebt(now time.Duration, reserve float64) float64 {
	p.advance(now)
	return admit.Quota[float64]{Limit: p.level, Used: reserve}.Room(0)
}

// leastAvailable is what even the gateway that owes most can spend, if its agent owes as much.
func (p *bucket) leastAvailable() float64 { return ((p.level-p.mostOwed)/2 - p.mostOwed) / 2 }

func (p *bucket) spend(station Station, risk float64) {
	p.level, p.spare = p.level-risk, p.spare-risk
	p.owe(station, risk)
}

// pardon takes some risk off a station's debt, and off its agent's. The level stays as it is.
func (p *bucket) pardon(station Station, risk float64) {
	risk = min(risk, p.debts[station])
	for _, debtor := range slices.Compact([]Station{station, admit.HolderOf(station)}) {
		if p.debts[debtor] -= risk; p.debts[debtor] <= 0 {
			delete(p.debts, debtor)
		}
	}
}

// owe adds to a station's debt, and takes nothing from the others.
func (p *bucket) owe(station Station, risk float64) {
	holder := admit.HolderOf(station)
	if p.debts[station] += risk; holder != station {
		p.debts[holder] += risk
	}
	p.mostOwed = max(p.mostOwed, p.debts[holder])
	for least := risk; len(p.debts) > maxDebtors; least *= 2 {
		p.forgive(1, least)
	}
}
