package shard

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/timing"
)

func TestOnlyAHandoverClosesTheCountersBelowAFirstImport(t *testing.T) {
	for _, profile := range []frame.Profile{frame.Lean, frame.Full, frame.Plain} {
		for _, c := range []struct {
			level    levels.Level
			handover bool
			want     []uint32
		}{{levels.Fifth, false, []uint32{5000, 4999, 4998}}, {levels.Fifth, true, []uint32{5000}}, {levels.Fourth, false, []uint32{5000}}} {
			r, m := (&rig{t: t, upTo: c.level}).start(), newMeter(1, profile, 5000)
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
				r.execute(&control.Command{Op: &control.Command_End{End: m.refs()}})
			}
			switch event {
			case "a long removal":
				r.execute(&control.Command{Op: &control.Command_Bury{Bury: &control.Rows{Rows: []uint32{0, 1, 2, 3}, Early: int64(30 * 24 * time.Hour)}}})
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
