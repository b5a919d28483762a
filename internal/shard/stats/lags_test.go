package stats

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/shard/record"
)

// A backhaul gives the time at which a copy arrives. Both times count from the reading's first transmission.
type backhaul func(sentMs int64) (arrivesMs int64)

func sound(r *rand.Rand) backhaul {
	return func(sentMs int64) int64 { return sentMs + r.Int64N(togetherMs) }
}

func lagging(byMs int64) backhaul { return func(sentMs int64) int64 { return sentMs + byMs } }

func stalled(untilMs int64) backhaul { return func(sentMs int64) int64 { return max(sentMs, untilMs) } }

type listener struct {
	station uint64
	tmst    uint32
	backhaul
}

func (l listener) copyOf(sentMs int64, channel uint32) record.Report {
	report := &api.Report{Frame: []byte{1}, Tmst: l.tmst + uint32(sentMs*1000), FrequencyHz: 867_100_000 + 200_000*channel}
	return record.AppendReport(nil, report, l.station, 1e12+l.backhaul(sentMs))
}

// drawReading has one to six stations, of which the first has the given backhaul. It also counts the transmissions that any of them heard.
func drawReading(r *rand.Rand, channels uint32, first, others backhaul) (copies []record.Report, transmissions int) {
	listeners := []listener{{0, r.Uint32(), first}}
	for station := range r.Uint64N(6) {
		listeners = append(listeners, listener{1 + station, r.Uint32(), others})
	}
	hears := 0.3 + 0.7*r.Float64()
	for try, sentMs := 0, int64(0); try == 0 || try < 8 && r.IntN(2) == 0; try, sentMs = try+1, sentMs+shortestPauseMs+r.Int64N(2000) {
		channel, before := r.Uint32N(channels), len(copies)
		for _, l := range listeners {
			if r.Float64() < hears {
				copies = append(copies, l.copyOf(sentMs, channel))
			}
		}
		if len(copies) > before {
			transmissions++
		}
	}
	return copies, transmissions
}

func byArrival(a, b record.Report) int { return cmp.Compare(a.UnixMs(), b.UnixMs()) }

func retriesAmong(copies []record.Report) int {
	slices.SortStableFunc(copies, byArrival)
	w, shown := make(watch, watchBytes), [falseRetry + 1]int{}
	w.begin(copies[0])
	for _, c := range copies {
		shown[w.hear(c)]++
		shown[w.hear(c)]++ // once as a frame, and once as a verdict
	}
	return shown[newRetry] - shown[falseRetry]
}

// The limits are per thousand true retries. journal/bugs/lagging-station-adds-retries.md has other rules' figures.
func TestRetriesAreCountedNearTheTruth(t *testing.T) {
	for name, c := range map[string]struct {
		first       func(*rand.Rand) backhaul
		over, under int
	}{
		"sound backhauls":      {sound, 0, 14},
		"a lag of 4 to 6 s":    {func(r *rand.Rand) backhaul { return lagging(4000 + r.Int64N(2000)) }, 40, 22},
		"a stall of 4 to 6 s":  {func(r *rand.Rand) backhaul { return stalled(4000 + r.Int64N(2000)) }, 18, 32},
		"a stall of 6 to 12 s": {func(r *rand.Rand) backhaul { return stalled(6000 + r.Int64N(6000)) }, 90, 45},
	} {
		r := rand.New(rand.NewPCG(2, 0))
		var retries, over, under int
		for range 50_000 {
			if copies, transmissions := drawReading(r, 8, c.first(r), sound(r)); transmissions > 0 {
				excess := retriesAmong(copies) - (transmissions - 1)
				retries, over, under = retries+transmissions-1, over+max(excess, 0), under+max(-excess, 0)
			}
		}
		if 1000*over > c.over*retries || 1000*under > c.under*retries {
			t.Errorf("%s: %d retries were added to %d, and %d missed", name, over, retries, under)
		}
	}
}

var quick = listener{backhaul: lagging(0)}

// sentTwice has two transmissions, 3 s apart, that both a quick station and another one heard.
func sentTwice(other backhaul) (copies []record.Report) {
	for _, l := range []listener{quick, {station: 1, backhaul: other}} {
		copies = append(copies, l.copyOf(0, 0), l.copyOf(shortestPauseMs, 1))
	}
	return copies
}

func TestALaggingStationAddsNoRetry(t *testing.T) {
	for ms := int64(0); ms < 20_000; ms += 50 {
		if retries := retriesAmong(sentTwice(stalled(ms))); retries != 1 {
			t.Errorf("after a stall of %d ms, one retry was counted as %d", ms, retries)
		}
		if retries := retriesAmong(sentTwice(lagging(ms))); retries != 1 && ms < 5750 {
			t.Errorf("with a lag of %d ms, one retry was counted as %d", ms, retries)
		}
	}
}

// No rule can get both of these right, since they are the same reports.
func TestALagOfTwoPausesIsToldFromFurtherRetries(t *testing.T) {
	const lagMs = 8000
	other := listener{station: 1, tmst: 1<<32 - lagMs*1000, backhaul: lagging(0)}
	twice := sentTwice(lagging(lagMs))
	fourTimes := []record.Report{quick.copyOf(0, 0), quick.copyOf(3000, 1), other.copyOf(8000, 0), other.copyOf(11_000, 1)}
	if !reflect.DeepEqual(twice, fourTimes) {
		t.Fatal("the reports differ")
	}
	if retries := retriesAmong(fourTimes); retries != 3 {
		t.Errorf("with sound backhauls, three retries were counted as %d", retries)
	}
	knownbug.Expect(t, "lagging-station-adds-retries", func() error {
		if retries := retriesAmong(twice); retries != 1 {
			return fmt.Errorf("one retry was counted as %d", retries)
		}
		return nil
	})
}
