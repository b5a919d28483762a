package sim

import (
	"flag"
	"math/rand/v2"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

var traceSources = flag.String("sources", "water gas random water+gas", "what BenchmarkTraceMemory's fleets send; a + mixes sources")

// BenchmarkTraceMemory gives the bytes of a meter's trace after 2 and after 24 readings, of which 3% are lost. Give it -benchtime 1x.
func BenchmarkTraceMemory(b *testing.B) {
	const meters = 1 << 17
	for fleet := range strings.FieldsSeq(*traceSources) {
		b.Run(fleet, func(b *testing.B) {
			var sources []Source
			longest := waterBytes
			for name := range strings.SplitSeq(fleet, "+") {
				source, err := OpenSource(name, waterBytes)
				if err != nil {
					b.Fatal(err)
				}
				sources, longest = append(sources, source), max(longest, source.ReadingBytes)
			}
			traces, random := table.NewPacked(1+record.TraceSize(longest), nil), rand.New(rand.NewPCG(1, 2))
			traces.Extend(meters)
			for n := range uint32(24) {
				for r := range table.Row(meters) {
					source := sources[int(r)%len(sources)]
					reading := make([]byte, source.ReadingBytes)
					if fcnt := source.reading(reading, streamDevice.draw(1, uint64(r)), n); random.IntN(100) >= 3 {
						row := traces.Edit(r)
						row[0] = byte(len(reading))
						record.Trace(row[1:][:record.TraceSize(len(reading))]).Push(fcnt+uint32(r)*7919, reading)
					}
					if r%1000 == 0 {
						traces.ShrinkToFit()
					}
				}
				if n == 1 {
					b.ReportMetric(float64(traces.Bytes())/meters, "B/new")
				}
			}
			b.ReportMetric(float64(traces.Bytes())/meters, "B/settled")
			b.ReportMetric(float64(traces.Width()), "B/whole")
		})
	}
}
