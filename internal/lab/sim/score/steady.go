package score

import (
	"math"
	"slices"

	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/verify"
)

// A log lasts seconds, and a shard's opening balance would pay for trials of plain frames that no year's income could.
// So the log is played at a fixed price of a trial, and that is moved until the trials cost what a fleet earns.

const (
	micRisk = 0x1p-32
	// cleanTrials is what clean frames take of the income, for each reading. It is the most that any damage model has caused.
	cleanTrials = 0.098 / fleetRate
)

// RepairIncome returns the failed trials a second that are left for the repair of plain frames, in a fleet with so many readings a second.
func RepairIncome(rate float64) float64 {
	return verify.PaidOut*verify.RiskPerTransmission*max(rate, verify.LeastTraffic)/micRisk - cleanTrials*rate
}

// Steady is a plain fleet's risk budget in its steady state. All costs are in failed trials for each reading.
type Steady struct {
	Income float64 `json:"income"`
	// Price is how many readings a trial had to be expected to save.
	Price float64 `json:"price"`
	// Expected is what the candidates' chances foretold. Charged is what they cost, without the luck of the refunds' draws.
	Expected float64 `json:"expected"`
	Charged  float64 `json:"charged"`
}

// HasPlain reports whether a fleet sends any of a log's readings as plain frames.
func HasPlain(fleet sim.Fleet, log []sim.Transmission) bool {
	return slices.ContainsFunc(log, func(t sim.Transmission) bool { return !t.Noise && fleet.LayoutOf(&t).IsStandard() })
}

// InSteadyState scores a log whose repairs of plain frames may cost so many failed trials for each reading.
func InSteadyState(fleet sim.Fleet, log []sim.Transmission, income float64) Result {
	r, steady := settle(fleet, log, income, nil)
	result := r.result()
	result.Steady = &steady
	return result
}

// settle returns the play with the lowest price that it has found to be within the income.
func settle(fleet sim.Fleet, log []sim.Transmission, income float64, proceed func(done float64) bool) (best *run, found Steady) {
	const (
		mostPlays, closeEnough = 5, 0.8
		leastPrice, mostPrice  = 0.25, 1 << 20
		// The charges count beside the expectations once there are over about fewCharges.
		fewCharges = 3
	)
	readings, lost := 0.0, 0.0
	for _, r := range sim.Readings(log) {
		if readings++; !r.HasCleanCopy() {
			lost++
		}
	}
	budget, low, high := income*readings, 0.0, math.Inf(1)
	price := min(max(0.03*lost/budget, leastPrice), mostPrice) // about right for water readings
	for plays := 1; ; plays++ {
		o, stopped := options{price: price}, false
		if proceed != nil { // each play is taken for half of what is left
			o.proceed = func(done float64) bool {
				stopped = !proceed(1 - math.Ldexp(2-done, -plays))
				return !stopped
			}
		}
		r := playWhile(fleet, log, o)
		var expected, charged float64
		for _, s := range r.node.shards {
			totals := s.leader.Budget.Totals()
			expected, charged = expected+totals.RepairExpected/micRisk, charged+totals.RepairMean/micRisk
		}
		cost := expected * max(1, (charged+fewCharges)/(expected+fewCharges))
		if stopped || !slices.ContainsFunc(r.subjects, func(s subject) bool { return s.stake != stake{} }) { // then no price makes a difference
			found.Income = income
			return r, found
		} else if cost <= budget || price == mostPrice {
			best, found, high = r, Steady{income, price, share(expected, readings), share(charged, readings)}, price
		} else {
			low = price
		}
		if best != nil && (plays >= mostPlays || high == leastPrice || high < 1.2*low || best == r && cost >= closeEnough*budget) {
			return best, found
		}
		price = r.priceFor(0.92*budget*share(r.costAt(price), cost), leastPrice, mostPrice)
		if price <= low || price >= high {
			price = math.Sqrt(max(low, leastPrice) * min(high, mostPrice))
		}
		if best == nil && plays >= mostPlays {
			price = min(4*max(price, low), mostPrice)
		}
	}
}

// A stake is the best candidate of a reading's last search.
type stake struct{ chance, risk float64 }

func (r *run) proposed(report uint64, c *peerpb.Candidates) {
	if best := c.Candidates[0]; len(best.Chances) > 0 {
		s := &r.offers[report].of.stake
		if *s = (stake{float64(best.Chances[0]), 1 - float64(best.NearChance)}); c.Early && r.offers[report].of.HasCleanCopy() {
			s.chance /= 4 // about what a leader takes off for that
		}
	}
}

// costAt guesses what the log would cost at some price. It only chooses the next price to play.
func (r *run) costAt(price float64) float64 {
	cost := 1e-3
	for i := range r.subjects {
		if s := r.subjects[i].stake; s.chance >= price*s.risk {
			cost += s.risk
		}
	}
	return cost
}

func (r *run) priceFor(cost, low, high float64) float64 {
	if cost == 0 || r.costAt(low) <= cost {
		return low
	}
	for high > 1.001*low {
		if middle := math.Sqrt(low * high); r.costAt(middle) > cost {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}
