package main

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

// A copy lags if its station holds it up for longer than this, on top of the backhaul.
const lagsAfter = 200 * time.Millisecond

type result struct {
	play.Result
	Answers answers `json:"answers"`
}

// answers is described in ../README.md.
type answers struct {
	Confirmed int `json:"confirmed"`

	CleanMs       percentiles `json:"clean_ms"`
	RepairedMs    percentiles `json:"repaired_ms"`
	UnconfirmedMs percentiles `json:"unconfirmed_ms"`

	RX1OfPrompt    float64 `json:"rx1_of_prompt"`
	RX1            float64 `json:"rx1"`
	RX2            float64 `json:"rx2"`
	BestGateway    float64 `json:"best_gateway"`
	LongestPauseMs int64   `json:"longest_pause_ms"`

	SentPerReading          float64 `json:"sent_per_reading"`
	SentPerConfirmedReading float64 `json:"sent_per_confirmed_reading"`
	Retries                 retries `json:"retries"`
	Downlinks               uint64  `json:"downlinks"`
	ForwarderCores          float64 `json:"forwarder_cores"`

	True     counts `json:"true"`
	Reported counts `json:"reported"`
}

// percentiles are the 50th, the 99th and the greatest.
type percentiles [3]int64

func percentilesOf(waits []time.Duration) percentiles {
	if slices.Sort(waits); len(waits) == 0 {
		return percentiles{}
	}
	return percentiles{waits[len(waits)/2].Milliseconds(), waits[len(waits)*99/100].Milliseconds(), waits[len(waits)-1].Milliseconds()}
}

// share counts how often something holds.
type share struct{ part, whole int }

func (s *share) add(holds bool) {
	if s.whole++; holds {
		s.part++
	}
}

func (s share) value() float64 { return float64(s.part) / float64(max(s.whole, 1)) }

// cause returns the copy that let the frame reach the server: its first clean one, unless it was repaired sooner.
func (a *attempt) cause() *sim.Copy {
	cause := a.first
	for i, c := range a.copies {
		if c.Clean() && a.at+c.Lag < a.arrived && (!cause.Clean() || c.Lag < cause.Lag) {
			cause = &a.copies[i]
		}
	}
	return cause
}

// missedBetter reports whether the server would have had a stronger copy to choose, had the meter been unmodified.
func (a *attempt) missedBetter(first *sim.Copy) bool {
	return slices.ContainsFunc(a.copies, func(c sim.Copy) bool { return c.Clean() && c.Lag < first.Lag+collectFor && c.RSSI > a.bestRSSI })
}

func sumUp(m *meters, shards *shardmap.Map, duration time.Duration) (sum answers) {
	var clean, repaired, unconfirmed []time.Duration
	var prompt, inRX1, inRX2, best, sent, sentConfirmed share
	answeredAt := map[int][]time.Duration{} // by shard
	for _, r := range m.all {
		r.mu.Lock()
		reached := slices.DeleteFunc(slices.Clone(r.attempts), func(a *attempt) bool { return a.first == nil })
		sent.part, sent.whole = sent.part+len(r.attempts), sent.whole+min(len(reached), 1)
		if r.confirmed {
			sentConfirmed.part, sentConfirmed.whole = sentConfirmed.part+len(r.attempts), sentConfirmed.whole+min(len(reached), 1)
			sum.Confirmed++
			sum.Retries.add(r)
			if len(reached) > 0 && reached[0] == r.attempts[len(r.attempts)-1] && !slices.ContainsFunc(reached[0].copies, sim.Copy.Clean) {
				sum.True.RetriesSaved++
			}
		}
		for _, a := range reached {
			cause := a.cause()
			switch took := a.arrived - a.at - cause.Lag; {
			case !r.confirmed:
				unconfirmed = append(unconfirmed, took)
				continue
			case cause.Clean():
				clean = append(clean, took)
				best.add(!a.missedBetter(cause))
			default:
				repaired = append(repaired, took)
			}
			inRX1.add(a.answered == rx1)
			inRX2.add(a.answered == rx2)
			lags := func(c sim.Copy) bool { return c.Lag-m.oneWay > lagsAfter }
			if cause.Clean() && !lags(*cause) || !slices.ContainsFunc(a.copies, lags) {
				prompt.add(a.answered == rx1)
			}
			if shard := shards.OfAddr(r.addr.NwkAddr()); a.answered != unanswered && a.arrived < duration {
				answeredAt[shard] = append(answeredAt[shard], a.arrived)
			}
		}
		r.mu.Unlock()
	}
	sum.True.RetriesHeard = sum.Retries.Heard
	sum.CleanMs, sum.RepairedMs, sum.UnconfirmedMs = percentilesOf(clean), percentilesOf(repaired), percentilesOf(unconfirmed)
	sum.RX1OfPrompt, sum.RX1, sum.RX2, sum.BestGateway = prompt.value(), inRX1.value(), inRX2.value(), best.value()
	sum.SentPerReading, sum.SentPerConfirmedReading = sent.value(), sentConfirmed.value()
	for _, times := range answeredAt {
		sum.LongestPauseMs = max(sum.LongestPauseMs, longestGap(append(times, duration)).Milliseconds())
	}
	return sum
}

func longestGap(times []time.Duration) (longest time.Duration) {
	slices.Sort(times)
	for i := range times[1:] {
		longest = max(longest, times[i+1]-times[i])
	}
	return longest
}
