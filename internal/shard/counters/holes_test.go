package counters

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/table"
)

// The limits are a large fleet's, which has only a few gaps for each session.
func TestALostCounterStaysOpenForAWeekInALargeFleet(t *testing.T) {
	const meters, fast, step = 400, 20, 5 * time.Minute
	w, rng := newWorld(Limits{UsualGaps: meters / 8, MostGaps: meters/8 + 4*meters}), rand.New(rand.NewPCG(1, 2))
	type hole struct {
		r    table.Row
		fcnt uint32
	}
	var next [meters]uint32
	for r := range next {
		next[r] = rng.Uint32N(100_000)
		w.add(next[r])
	}
	lost, mostGaps := map[time.Duration][]hole{}, 0
	for ; w.clock < 3*OpenFor; w.clock += step {
		for r := range table.Row(meters) {
			if r >= fast && (w.clock/step+time.Duration(r))%3 != 0 { // the rest send every 15 minutes
				continue
			}
			if next[r]++; rng.IntN(10) == 0 {
				lost[w.clock] = append(lost[w.clock], hole{r, next[r] - 1})
			} else {
				w.take(r, next[r]-1)
			}
		}
		for _, h := range lost[w.clock-OpenFor] {
			if w.State(h.r, h.fcnt) != Open || h.fcnt%8 == 0 && (!w.take(h.r, h.fcnt) || w.take(h.r, h.fcnt)) {
				t.Fatalf("at %v, counter %d of row %d is closed, or is delivered twice", w.clock, h.fcnt, h.r)
			}
		}
		mostGaps = max(mostGaps, w.gaps.Rows())
	}
	if err := w.Check(); err != nil || mostGaps > meters {
		t.Errorf("it took %d gaps: %v", mostGaps, err)
	}
}

// The meter sends every 10 s, so its single losses would need four times the pages that it may have.
func TestSingleLossesGiveWayBeforeAnOutage(t *testing.T) {
	w := newWorld(Limits{})
	r, outage := w.add(0), run{1000, 1283}
	for fcnt := uint32(0); w.clock < OpenFor; fcnt++ {
		if w.clock += 10 * time.Second; fcnt%50 != 7 && (fcnt < outage.from || fcnt >= outage.to) {
			w.take(r, fcnt)
		}
	}
	for fcnt := outage.from; fcnt < outage.to; fcnt++ {
		if !w.take(r, fcnt) {
			t.Errorf("counter %d of the backlog is closed", fcnt)
			break
		}
	}
}

func TestManySingleLossesAreNoOutage(t *testing.T) {
	for _, outage := range []run{{1000, 1100}, {1019, 1029}, {1000, 3000}} {
		w, rng := newWorld(Limits{}), rand.New(rand.NewPCG(1, 2))
		r := w.add(0)
		for fcnt := uint32(0); w.clock < 2*OpenFor; fcnt++ {
			if w.clock += 10 * time.Second; rng.IntN(5) > 0 && (fcnt < outage.from || fcnt >= outage.to) {
				w.take(r, fcnt)
			}
		}
		for fcnt := outage.from; fcnt < outage.to; fcnt++ {
			if !w.take(r, fcnt) {
				t.Errorf("counter %d of the backlog %v is closed", fcnt, outage)
				break
			}
		}
	}
}

func TestOldSingleLossesGiveWayBeforeAnOldOutage(t *testing.T) {
	w := newWorld(Limits{UsualGaps: 8})
	r := w.add(0)
	for fcnt := uint32(100); w.clock < 10*OpenFor; fcnt++ {
		if w.clock += 15 * time.Minute; fcnt%64 != 7 {
			w.take(r, fcnt)
		}
	}
	if w.Forgotten() == 0 || !w.take(r, 50) {
		t.Errorf("%d counters were closed, and the outage's should not be among them", w.Forgotten())
	}
}

func TestNeitherABacklogNorARetransmissionShowsAReset(t *testing.T) {
	w := newWorld(Limits{Digests: 1, LatestDigests: 1})
	imported, known := w.add(600), w.add(0)
	w.take(imported, 600)
	for fcnt := range uint32(600) {
		if got := w.WhyNot(imported, &Frame{FCnt: fcnt, PHY: phyOf(0)}); got != api.Reason_REASON_COUNTER_TOO_OLD {
			t.Fatalf("counter %d of a backlog is %v", fcnt, got)
		}
	}
	for fcnt := range uint32(3) {
		w.take(known, fcnt)
	}
	w.take(imported, 601)
	repeat := phyOf(0)
	repeat[len(repeat)-1]++ // its header has changed, and so has its MIC
	if got := w.WhyNot(known, &Frame{FCnt: 1, PHY: repeat}); got != api.Reason_REASON_COUNTER_USED {
		t.Errorf("a retransmission is %v", got)
	}
	other := phyOf(0)
	other[12]++
	other[len(other)-1]++
	if got := w.WhyNot(known, &Frame{FCnt: 1, PHY: other}); got != api.Reason_REASON_COUNTER_RESET {
		t.Errorf("another reading is %v", got)
	}
	w.take(known, 3)
	w.take(imported, 602)
	w.WhyNot(known, &Frame{FCnt: 1, PHY: other})
	if got := w.WhyNot(known, &Frame{FCnt: 2, PHY: phyOf(0)}); got != api.Reason_REASON_COUNTER_USED {
		t.Errorf("after a restart, a late copy from before it is %v", got)
	}
}

// BenchmarkTenDays gives a 48th of 27M meters a frame every 15 minutes, of which a tenth are lost.
// It reports the time for each, the memory of the open counters, and how many of those from a week ago are closed.
func BenchmarkTenDays(b *testing.B) {
	const meters, rounds, week = 27_000_000 / 48, 10 * 96, 7 * 96
	w, rng := newWorld(Limits{}), rand.New(rand.NewPCG(1, 2))
	first := func(r table.Row) uint32 { return uint32(r) * 7919 % 100_000 }
	for r := range table.Row(meters) {
		w.add(first(r))
	}
	var lost []table.Row
	f := Frame{PHY: phyOf(0)}
	b.ResetTimer()
	for round := range uint32(rounds) {
		w.clock += 15 * time.Minute
		for r := range table.Row(meters) {
			if f.FCnt = first(r) + round; rng.IntN(10) > 0 {
				w.Take(r, &f, w.clock)
			} else if round == rounds-week {
				lost = append(lost, r)
			}
		}
		w.Tables().Capture().Release() // as a checkpoint would, which forgets what has changed
		table.Tables{w.rows}.Capture().Release()
	}
	closed := len(slices.DeleteFunc(slices.Clone(lost), func(r table.Row) bool { return w.State(r, first(r)+rounds-week) == Open }))
	const indexBytes = 6
	b.ReportMetric(float64(b.Elapsed())/(0.9*meters*rounds), "ns/frame")
	b.ReportMetric(float64(w.holes.Bytes()+w.gaps.Rows()*(gapBytes+indexBytes))/meters, "B/session")
	b.ReportMetric(100*float64(closed)/float64(len(lost)), "%closed")
}
