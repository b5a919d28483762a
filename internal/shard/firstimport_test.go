package shard

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
)

func TestOnlyAHandoverClosesTheCountersBelowAFirstImport(t *testing.T) {
	for _, profile := range []frame.Profile{frame.Lean, frame.Full, frame.Plain} {
		for _, c := range []struct {
			handover bool
			want     []uint32
		}{{false, []uint32{5000, 4999, 4998}}, {true, []uint32{5000}}} {
			r, m := newRig(t), newMeter(1, profile, 5000)
			m.Handover = c.handover
			r.put(m)
			r.send(m, 5000, 4999, 4998, 4999)
			r.run(timing.HoldAtMost)
			r.wantCounters(m, c.want...)
		}
	}
}

// The same list is imported again after each event, and the stations send all that they have again.
func TestACounterBelowAFirstImportIsDeliveredOnceThroughRemovalsAndRestores(t *testing.T) {
	const next = 300
	rapid.Check(t, func(t *rapid.T) {
		r, m := (&rig{t: t, ample: true}).start(), newMeter(1, frame.Lean, next)
		m.Handover = false
		someCounters := rapid.SliceOfN(rapid.Uint32Range(0, next), 1, 8)
		var witnessed []uint32
		if rapid.Bool().Draw(t, "restored") {
			if rapid.Bool().Draw(t, "the backup has the meter") {
				r.put(m)
			}
			witnessed = someCounters.Draw(t, "witnessed")
			r.state.Reopen()
			for _, fcnt := range witnessed {
				r.state.Close(deliveryOf(m, fcnt))
			}
			r.lead()
		}
		spooled := slices.Clone(witnessed)
		for _, event := range rapid.SliceOfN(rapid.SampledFrom([]string{"an election", "a removal", "a long removal", "a corrected EUI"}), 1, 4).Draw(t, "events") {
			r.put(m)
			spooled = append(spooled, someCounters.Draw(t, "spooled")...)
			r.send(m, spooled...)
			r.run(timing.HoldAtMost)
			if r.elect(); event != "an election" {
				r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
			}
			switch event {
			case "a long removal":
				r.execute(&commandpb.Command{Op: &commandpb.Command_Bury{Bury: &commandpb.Rows{Rows: []uint32{0, 1, 2, 3}, Early: int64(30 * 24 * time.Hour)}}})
			case "a corrected EUI":
				m.DevEui++
			}
		}
		got := slices.Compact(slices.Sorted(slices.Values(witnessed)))
		for _, reading := range r.delivered() {
			got = append(got, reading.Fcnt)
		}
		if slices.Sort(got); !slices.Equal(got, slices.Compact(slices.Sorted(slices.Values(spooled)))) {
			t.Errorf("%v were delivered, of %v", got, spooled)
		}
		if lost := tallyOf(r).Lost; lost > 0 && witnessed == nil {
			t.Errorf("%d count as lost", lost)
		}
	})
}

// Every stranger's frame at an overdue meter's address costs risk, which the meters that really are overdue then lack.
func TestAPlainMeterIsNotSeldomHeardForItsCountersBeforeItsImport(t *testing.T) {
	for _, c := range []struct{ heard, want []uint32 }{{[]uint32{5000, 5100}, []uint32{5000}}, {[]uint32{5000, 5020, 5040, 5100}, []uint32{5000, 5020, 5040, 5100}}} {
		for _, handover := range []bool{true, false} {
			r, m := newRig(t), newMeter(1, frame.Plain, 5000)
			m.Handover = handover
			r.put(m)
			for _, fcnt := range c.heard {
				r.offer(r.heard(m, fcnt, 0))
			}
			r.wantCounters(m, c.want...)
		}
	}
}

// importFleet puts meters that have sent for up to two years, and returns how long that took.
func importFleet(r *rig, meters int, handover bool) (took time.Duration) {
	random, none := rand.New(rand.NewPCG(1, 2)), sessions.NewTombstones()
	for from := 0; from < meters; from += 1000 {
		var put commandpb.Put
		for eui := range uint64(1000) {
			m := newMeter(uint64(from)+eui+1, frame.Lean, random.Uint32N(70_000))
			m.Handover, put.Meters = handover, append(put.Meters, m.Meter)
		}
		start := time.Now()
		r.state.lifecycle.put(&put, none)
		took += time.Since(start)
	}
	return took
}

// BenchmarkFirstImport gives a meter's memory at once, and after 200 readings of which one in 50 is lost and one in 50 rebuilt. Give it -benchtime 1x.
func BenchmarkFirstImport(b *testing.B) {
	const meters = 300_000
	for _, handover := range []bool{false, true} {
		b.Run(fmt.Sprint("handover=", handover), func(b *testing.B) {
			r, random := newRig(b), rand.New(rand.NewPCG(3, 4))
			s, before := r.state, liveHeap()
			weigh := func(unit string) {
				s.ShrinkToFit()
				s.ShrinkToFit()
				s.Capture().Release()
				b.ReportMetric((liveHeap()-before)/meters, unit)
			}
			b.ReportMetric(float64(importFleet(r, meters, handover))/meters, "ns/put")
			weigh("B/meter")
			heard, f, start := record.AppendReport(nil, &api.Report{}, 1, 20_000*api.DayMs), counters.Frame{PHY: make([]byte, 53)}, time.Now()
			for i := range 200 * meters {
				row, luck := table.Row(i%meters), random.IntN(50)
				if f.FCnt = s.sessions.At(row).Next(); luck == 0 {
					f.FCnt++
				}
				s.accounts.BeforeTake(row, f.FCnt, heard)
				s.counters.Take(row, &f, 0)
				s.accounts.CountReading(row, f.FCnt, heard, stats.Airtime{}, luck == 1, 0)
			}
			b.ReportMetric(float64(time.Since(start))/(200*meters), "ns/reading")
			weigh("B/meter-in-use")
			runtime.KeepAlive(r)
		})
	}
}
