package hosted

import (
	"math"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/verify"
)

// poissonMean returns the mean of f over the counts that chance gives a shard.
func poissonMean(mean float64, f func(count uint64) float64) float64 {
	var sum, weights float64
	for n := math.Floor(max(0, mean-12*math.Sqrt(mean))); n < mean+12*math.Sqrt(mean); n++ {
		logFactorial, _ := math.Lgamma(n + 1)
		weight := math.Exp(n*math.Log(mean) - mean - logFactorial)
		sum, weights = sum+weight*f(uint64(n)), weights+weight
	}
	return sum / weights
}

// These are the figures of docs/risk.md.
func TestTheCapHoldsWithAnyNumberOfShards(t *testing.T) {
	const meters, leapYear, restores = 27e6, 366 * 86_400, 2
	const plainsSavings, starts = 48 * 6 * 640 * 0x1p-32, (6000 + 500) * 48 * 3.2e-11 // six buckets
	for _, shards := range []int{1, 12, 48, 384, topology.MaxShards} {
		n := float64(shards)
		rate := n * poissonMean(meters/n, func(count uint64) float64 { return new(income).rate(shards, count, 0, diskEvery) })
		earned, surplus := rate*(leapYear+300)*verify.PaidOut*verify.RiskPerTransmission, n*4*0x1p-32
		if risk := earned + surplus + (1+restores)*plainsSavings + starts; risk > 0.00098 || risk < 0.00097 {
			t.Errorf("%d shards may risk %.8f a year", shards, risk)
		}
	}
}

func TestReadingsEarnByTheirMeanRateHoweverTheyAreBunched(t *testing.T) {
	const shards, lasts, step = 12, 60 * 24 * time.Hour, time.Minute
	for _, c := range []struct {
		perSecond, want float64
		every           time.Duration
	}{
		{30_000, 30_000, 15 * time.Minute}, // meters that all send at once
		{60_000, 30_000, 15 * time.Minute},
		{30_000, 30_000, 6 * 24 * time.Hour}, // backlogs
		{60_000, 30_000, 3 * 24 * time.Hour},
		{300_000, 148_500, step},
	} {
		var in income
		var mean float64
		for now := time.Duration(0); now < lasts; now += step {
			var delivered uint64
			if now%c.every == 0 {
				delivered = uint64(c.perSecond * c.every.Seconds() / shards)
			}
			mean += shards * in.rate(shards, 1000, delivered, step) / float64(lasts/step)
		}
		if math.Abs(mean-c.want) > 1 {
			t.Errorf("%+v earned for %.0f transmissions a second", c, mean)
		}
	}
}
