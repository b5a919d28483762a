package counters

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/table"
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

func TestNeitherABacklogNorARetransmissionShowsAReset(t *testing.T) {
	w := newWorld(Limits{Digests: 1, LatestDigests: 1})
	imported, known := w.add(600), w.add(0)
	w.take(imported, 600)
	const today = 100
	le.PutUint16(w.edit(imported).Session[record.LastDayAt:], today)
	for fcnt := range uint32(600) {
		if got := w.WhyNot(imported, &Frame{FCnt: fcnt, PHY: phyOf(0), Day: today - uint16(fcnt%2)}); got != api.Reason_REASON_COUNTER_TOO_OLD {
			t.Fatalf("counter %d of a backlog is %v", fcnt, got)
		}
	}
	if got := w.WhyNot(imported, &Frame{PHY: phyOf(0), Day: today + 1}); got != api.Reason_REASON_COUNTER_RESET {
		t.Errorf("counter 0, on the day after counter 600, is %v", got)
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
}
