package shard

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// Sync puts a session from 0 and then with its counter, which leaves the lower ones open. A restart, and a
// backlog from a station with a wrong clock, then make the same reports.
func TestNoTimeOfDayClosesASyncedMetersCounters(t *testing.T) {
	for _, next := range []uint32{30, 600, 800, 8000, 371_735} {
		for _, heard := range []int64{noon - api.DayMs, noon + 1, noon + api.DayMs} {
			r, m := synced(t, next)
			r.reasonAt(m, next, noon)
			r.elect()
			want := []uint32{next}
			for fcnt := range uint32(20) {
				if got := r.reasonAt(m, fcnt, heard); got != api.Reason_REASON_UNSPECIFIED {
					t.Fatalf("after %d, counter %d got %v", next, fcnt, got)
				}
				want = append(want, fcnt)
			}
			r.wantCounters(m, want...)
			if totals, worst := r.state.Totals(), Worst(r.state); totals.Losses > 0 || len(worst) > 0 || r.describe(m).CounterReset {
				t.Errorf("after %d, nothing shows a loss or a restart: %v, %v, %v", next, totals, worst, r.describe(m))
			}
			if v := r.offer(r.heard(m, 0, 1)); v.GetReason() != api.Reason_REASON_COUNTER_RESET {
				t.Errorf("after %d, a second reading with counter 0 got %v", next, v)
			}
			r.checkFollower()
		}
	}
}

const noon = 20_000*api.DayMs + api.DayMs/2

// synced returns a rig with a meter that sync has loaded at some counter.
func synced(t rapid.TB, next uint32) (*rig, meter) {
	r, m := newRig(t), newMeter(1, frame.Lean, next)
	m.InUse = true
	r.putFromZero(m, false)
	return r, m
}

func (r *rig) putFromZero(m meter, replaces bool) {
	r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{newMeter(1, frame.Lean, 0).Meter, m.Meter}, Replaces: []bool{replaces, replaces}}}})
}

func (r *rig) reasonAt(m meter, fcnt uint32, unixMs int64) api.Reason {
	report := r.heard(m, fcnt, 0)
	r.reports++
	report.Id = r.reports
	r.refusals(record.AppendReport(nil, report, 1, unixMs))
	r.run(timing.HoldAtMost)
	return r.verdictOf(report).Reason
}

func TestABacklogOfTheSameDayIsNoRestart(t *testing.T) {
	for _, order := range [][]uint32{{8000, 0, 1, 2}, {0, 1, 8000, 2}} {
		r, m := synced(t, 8000)
		for _, fcnt := range order {
			r.reasonAt(m, fcnt, noon+1000*int64(fcnt))
		}
		r.wantCounters(m, order...)
	}
}

func TestNoClockClosesTheCountersOfAKnownMeter(t *testing.T) {
	for _, rejoined := range []bool{false, true} {
		r, m := newRig(t), newMeter(1, frame.Lean, 1000)
		if m.InUse = true; !rejoined {
			r.put(newMeter(1, frame.Lean, 0))
		}
		r.putFromZero(m, rejoined)
		r.reasonAt(m, 1000, noon)
		r.reasonAt(m, 0, noon+api.DayMs)
		r.wantCounters(m, 1000, 0)
	}
}

func TestOnlyCountersFromAMetersRegistrationOnAreLost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		next := rapid.SampledFrom([]uint32{5, 200, 8000}).Draw(t, "next")
		r, m := synced(t, next)
		near := rapid.OneOf(rapid.Uint32Range(next-5, next+5), rapid.Uint32Range(next-min(next, 200), next+100), rapid.Uint32Range(0, 3))
		came := rapid.SliceOfNDistinct(near, 1, 12, rapid.ID).Draw(t, "counters")
		first, top := uint32(math.MaxUint32), next
		for _, fcnt := range came {
			r.reasonAt(m, fcnt, noon+1000*int64(fcnt))
			if fcnt >= next || top-fcnt <= record.WindowBits { // one from long before is not the session's first reading
				first, top = min(first, fcnt), max(top, fcnt+1)
			}
		}
		r.wantCounters(m, came...)
		var lost uint64
		for fcnt := max(next, first); fcnt < top; fcnt++ {
			if !slices.Contains(came, fcnt) {
				lost++
			}
		}
		if got := tallyOf(r).Lost; got != lost {
			t.Errorf("%d are lost, want %d", got, lost)
		}
	})
}

func TestARestartLosesNothingFromBeforeAnImportWithNoCounter(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	m.CounterUnknown = true
	r.put(m)
	for _, fcnt := range []uint32{3000, 3002, 0, 2} {
		r.reasonAt(m, fcnt, noon)
	}
	if got := tallyOf(r); got.Delivered != 4 || got.Lost != 1 {
		t.Errorf("only 3001 is lost: %v", got)
	}
}

func TestTheBacklogOfALateRejoinIsAccountedFor(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 1000)
	r.putFromZero(m, true)
	for _, fcnt := range []uint32{0, 1, 3} {
		r.reasonAt(m, fcnt, noon+1000*int64(fcnt))
	}
	if totals := r.state.Totals(); totals.Losses-totals.LossesTakenBack != 997 {
		t.Errorf("997 counters have no reading: %v", totals)
	}
}

// The shard has never seen these counters' frames, so it has nothing to compare them with.
func TestBelowAHandoverNoTimeOfDayShowsARestart(t *testing.T) {
	for _, heard := range []int64{noon - api.DayMs, noon + 60_000, noon + api.DayMs} {
		r, m := newRig(t), newMeter(1, frame.Lean, 600)
		m.Handover = true
		r.put(m)
		r.reasonAt(m, 600, noon)
		for _, fcnt := range []uint32{0, 1, 10} {
			if got := r.reasonAt(m, fcnt, heard); got != api.Reason_REASON_COUNTER_TOO_OLD || r.describe(m).CounterReset {
				t.Errorf("counter %d got %v", fcnt, got)
			}
		}
	}
}

// What a session inherits lies in the bytes that will hold its first delivered counter.
func TestALateReadingAfterARejoinTakesItsLossBack(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{
		Meters: []*api.Meter{m.Meter}, Replaces: []bool{true}, Troubles: []*api.MeterTrouble{{Counters: 128, Lost: 3, Recovered: 4}},
	}}})
	r.send(m, 0, 3, 1)
	r.run(timing.HoldAtMost)
	if got := tallyOf(r); got.Delivered != 3 || got.Lost != 1 {
		t.Errorf("only 2 is lost: %v", got)
	}
}
