package stats

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
)

// Each station has its own lag, counter and way to round a frequency. Some report ghosts, before or after the true reception.
func TestOneTransmissionIsNeverTakenForSeveral(t *testing.T) {
	for seed := range uint64(20_000) {
		r := rand.New(rand.NewPCG(seed, 0))
		var copies []record.Report
		for station := range 1 + r.Uint64N(8) {
			tmst, lagMs, channels := r.Uint32()<<20-2, r.Int64N(3000), []uint32{0}
			for r.IntN(4) == 0 {
				channels = slices.Insert(channels, r.IntN(len(channels)+1), 1+r.Uint32N(7))
			}
			for _, n := range channels {
				report := &api.Report{Frame: []byte{1}, Tmst: tmst + r.Uint32N(4), FrequencyHz: 867_100_000 + 200_000*n - r.Uint32N(30)}
				copies = append(copies, record.AppendReport(nil, report, station, 1e12+lagMs))
			}
		}
		if retries := retriesAmong(copies); retries != 0 {
			t.Fatalf("seed %d: %d retries were counted", seed, retries)
		}
	}
}
