package stats

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/lab/knownbug"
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
		slices.SortStableFunc(copies, func(a, b record.Report) int { return cmp.Compare(a.UnixMs(), b.UnixMs()) })
		w, shown := make(watch, watchBytes), map[hearing]int{}
		w.begin(copies[0])
		for _, c := range copies {
			shown[w.hear(c)]++
			shown[w.hear(c)]++ // once as a frame, and once as a verdict
		}
		if shown[newRetry] != shown[falseRetry] {
			t.Fatalf("seed %d: %d retries were counted, and %d taken back", seed, shown[newRetry], shown[falseRetry])
		}
	}
}

// A meter sends twice, 3 s apart. Both stations hear both, and the second one's copies come 5 s late.
func TestALaggingStationAddsNoRetry(t *testing.T) {
	copyOf := func(station uint64, try uint32) record.Report {
		report := &api.Report{Frame: []byte{1}, Tmst: try * shortestPauseMs * 1000, FrequencyHz: 867_100_000 + 200_000*try}
		return record.AppendReport(nil, report, station, 1e12+int64(try)*shortestPauseMs+int64(station)*5000)
	}
	w, shown := make(watch, watchBytes), map[hearing]int{}
	w.begin(copyOf(0, 0))
	for _, c := range []record.Report{copyOf(0, 1), copyOf(1, 0), copyOf(1, 1)} {
		shown[w.hear(c)]++
	}
	knownbug.Expect(t, "lagging-station-adds-retries", func() error {
		if retries := shown[newRetry] - shown[falseRetry]; retries != 1 {
			return fmt.Errorf("one retry was counted as %d", retries)
		}
		return nil
	})
}
