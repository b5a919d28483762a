package shard

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

// BenchmarkOneMetersBacklog delivers frames that all lie behind their meter's counter. They have waited for its keys, or at
// their station. Each frame should cost the same at any depth, and no tick so much that it holds up verdicts.
func BenchmarkOneMetersBacklog(b *testing.B) {
	for _, profile := range []frame.Profile{frame.Lean, frame.Plain} {
		for _, waited := range []string{"keys", "station"} {
			for _, depth := range []uint32{1000, 4000, 16_000} {
				b.Run(fmt.Sprintf("%v/%s/%d", profile, waited, depth), func(b *testing.B) {
					for b.Loop() {
						deliverBacklog(b, profile, depth, waited == "keys")
					}
					b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N)/float64(depth), "µs/frame")
				})
			}
		}
	}
}

func deliverBacklog(b *testing.B, profile frame.Profile, depth uint32, lateKeys bool) {
	r, m := newRig(b), newMeter(1, profile, 0)
	r.leader.Budget.SetRate(r.now, 30_000.0/12)
	for eui := range uint64(checkedRows + 1) { // so that the rig does not check each entry
		r.put(newMeter(2+eui, profile, 0))
	}
	var longest time.Duration
	tick := func() {
		began := time.Now()
		r.wait(20 * time.Millisecond)
		longest = max(longest, time.Since(began))
	}
	if !lateKeys {
		r.put(m)
		r.offer(r.heard(m, depth, 0))
		r.offer(r.heard(m, depth+1, 0))
		r.run(time.Second)
	}
	want := len(r.readings) + int(depth)
	for fcnt := uint32(0); fcnt < depth; {
		report := r.heard(m, fcnt, 0)
		if report.Id = 10 + uint64(fcnt); r.refusals(record.AppendReport(nil, report, 1, 0)) > 0 {
			tick()
		} else if fcnt++; fcnt%100 == 0 {
			tick()
		}
	}
	if lateKeys {
		r.put(newMeter(1, profile, depth))
	}
	for len(r.readings) < want && r.now < time.Hour {
		tick()
	}
	if len(r.readings) != want {
		b.Fatalf("%d readings, want %d", len(r.readings), want)
	}
	b.ReportMetric(longest.Seconds()*1000, "ms/longest-tick")
	b.ReportMetric(r.now.Seconds(), "simulated-s")
	b.ReportMetric(float64(r.leader.Budget.Totals().FailedTrials)/float64(depth), "failures/frame")
}
