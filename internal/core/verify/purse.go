package verify

import (
	"math"
	"time"
)

const (
	// savingTime is how much income a purse can hold, beyond its opening balance.
	savingTime = 5 * time.Minute
	// spareTime is how much income purse.spare remembers, either way.
	spareTime = time.Second
	// maxDebtors bounds a purse's memory. It is several times the largest fleet
	// of stations; past it, the smallest debts are forgiven.
	maxDebtors = 1 << 16
)

// purse is a token bucket of risk that stations share.
//
// A station may spend only while its debt, what it has spent lately, is below
// what is left in the purse. So one station alone can take at most half, and
// however many overspend, something is left for a station that has not. Debts
// are forgiven in proportion as income arrives, so that one station's lasting
// share of the income is at most half too.
type purse struct {
	opening float64
	rate    float64 // income a second
	level   float64
	at      time.Duration // when level was last brought up to date
	// overflow, if set, gets the income that comes while this purse is full.
	overflow *purse
	// spare is half of the recent income, less all the recent spending.
	spare float64

	debts      map[Station]float64
	mostOwed   float64 // no debt is larger
	unforgiven float64 // income since debts were last reduced
}

func newPurse(now time.Duration, opening float64) purse {
	return purse{opening: opening, level: opening, at: now, debts: map[Station]float64{}}
}

func (p *purse) capacity() float64 { return p.opening + p.rate*savingTime.Seconds() }

func (p *purse) setRate(now time.Duration, rate float64) {
	p.advance(now)
	p.rate = rate
}

func (p *purse) advance(now time.Duration) {
	if now <= p.at {
		return
	}
	income, capacity := p.rate*(now-p.at).Seconds(), p.capacity()
	if p.overflow != nil {
		p.overflow.receive(min(income, max(0, p.level+income-capacity)))
	}
	p.at = now
	p.receive(income)
	p.spare = min(max(p.spare+income/2, -p.rate*spareTime.Seconds()), p.rate*spareTime.Seconds())
}

func (p *purse) receive(income float64) {
	capacity := p.capacity()
	p.level = min(p.level+income, capacity)
	// Forgiving visits every debtor, so it waits until there is enough to forgive.
	p.unforgiven += income
	if p.unforgiven > capacity/64 {
		p.forgive(math.Exp(-p.unforgiven/capacity/2), 0x1p-64)
		p.unforgiven = 0
	}
}

// forgive scales every debt by keep, and drops those that end up below least.
func (p *purse) forgive(keep, least float64) {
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
// than is left above the reserve.
func (p *purse) available(now time.Duration, station Station, reserve float64) float64 {
	p.advance(now)
	return max(0, p.level-reserve-p.debts[station]) / 2
}

func (p *purse) spend(station Station, risk float64) {
	p.level, p.spare = p.level-risk, p.spare-risk
	p.owe(station, risk)
}

// owe adds to a station's debt, and takes nothing from the others.
func (p *purse) owe(station Station, risk float64) {
	p.debts[station] += risk
	p.mostOwed = max(p.mostOwed, p.debts[station])
	for least := risk; len(p.debts) > maxDebtors; least *= 2 {
		p.forgive(1, least)
	}
}
