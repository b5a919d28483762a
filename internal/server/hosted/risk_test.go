package hosted

import (
	"math"
	"testing"

	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/core/verify"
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
	const meters, readings, year = 27e6, 60_000, 31_557_600
	const openings = 48*6*640*0x1p-32 + (6000+500)*48*3.2e-11
	for _, shards := range []int{1, 12, 48, 384, topology.MaxShards} {
		n, every := float64(shards), diskEvery.Seconds()
		byMeters := n * poissonMean(meters/n, func(count uint64) float64 { return earningRate(shards, count, 0) })
		byReadings := n * poissonMean(readings*every/n, func(count uint64) float64 { return earningRate(shards, 0, surely(count)/every) })
		if risk := (byMeters+byReadings-leastTraffic)*year*verify.RiskPerTransmission + openings; risk > 0.001 || risk < 0.00099 {
			t.Errorf("%d shards may risk %.8f a year", shards, risk)
		}
	}
}
