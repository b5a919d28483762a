package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
)

// BenchmarkThreeWeeks imports a fleet whose meters then send every 15 minutes. Some readings are lost, and as many are rescued.
// It reports the bytes a session of the two tables whose size depends on that, and the time to take and count a reading.
func BenchmarkThreeWeeks(b *testing.B) {
	const meters, rounds, interval = 4096, 21 * 96, 15 * time.Minute
	for _, percent := range []int{1, 3, 10} {
		b.Run(fmt.Sprintf("%d%%", percent), func(b *testing.B) {
			s, random, put := New(frame.Default(), nil, nil), rand.New(rand.NewPCG(1, 2)), &commandpb.Put{}
			s.raiseTo(levels.Newest)
			for i := range uint64(meters) {
				m := newMeter(1+i, frame.Full, random.Uint32N(100_000))
				m.Handover, m.IntervalS = false, new(uint32(interval.Seconds()))
				put.Meters = append(put.Meters, m.Meter)
			}
			s.lifecycle.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: put}, UnixMs: newYear.UnixMilli()})
			f := counters.Frame{PHY: make([]byte, 53)}
			for round := range uint32(rounds) {
				s.clock += interval
				report := record.AppendReport(nil, &api.Report{Frame: f.PHY}, 1, newYear.Add(s.clock).UnixMilli())
				for r := range table.Row(meters) {
					if luck := random.IntN(100); luck >= percent {
						f.FCnt, f.Rebuilt = put.Meters[r].NextFcnt+round, luck < 2*percent
						s.accounts.BeforeTake(r, f.FCnt, report)
						s.counters.Take(r, &f, s.clock)
						s.accounts.CountReading(r, f.FCnt, report, stats.Airtime{}, f.Rebuilt, s.clock)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/(meters*rounds), "ns/reading")
			b.ReportMetric(float64(table.Sparse{Table: s.counters.Tables()[2]}.Bytes())/meters, "ring-B")
			b.ReportMetric(float64(s.accounts.Ledgers.Bytes())/meters, "ledger-B")
		})
	}
}
