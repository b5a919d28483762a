package predict

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

var indexMeters = flag.Int("meters", 1_000_000, "the fleet in BenchmarkIndex")

// BenchmarkLayouts reports how well each layout is predicted, and what a fit takes.
func BenchmarkLayouts(b *testing.B) {
	for _, layout := range append([]*testLayout{
		shiftedLog, decimalTotals, ownInterval, packedLog, slowLog, dailyLog, halfEncrypted, textLine, ringLog, short, long,
	}, heldBack...) {
		b.Run(layout.name, func(b *testing.B) {
			f := newFleet(100, 200, layout)
			n := trained(f, 6000)
			next := f.send(3000)
			got := n.play(next)
			for b.Loop() {
				n.models.refit(next[0].kind(), n.models.find(next[0].kind()), nearAhead)
			}
			b.ReportMetric(got.surprise(), "bits")
			b.ReportMetric(100*got.share(got.found), "%found")
		})
	}
}

func BenchmarkReading(b *testing.B) {
	f := newFleet(1, 1000, shiftedLog)
	n := trained(f, 6000)
	next, kind := f.send(900), record.ReadingKind{Len: 40}
	traces, ciphers := make([]record.Trace, len(next)), make([][]byte, len(next))
	for k, s := range next {
		traces[k], ciphers[k] = n.traces[s.meter], s.cipher()
	}
	m, stream := n.models.For(kind, traces[0]), keyStream(next[0].session())
	scratch := slices.Clone(traces[0])
	var p Prediction
	run := func(name string, step func(i int, t record.Trace, s *sent)) {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				step(i, traces[i%len(next)], &next[i%len(next)])
			}
		})
	}
	run("Push", func(_ int, t record.Trace, s *sent) {
		copy(scratch, t)
		scratch.Push(s.fcnt, s.reading)
	})
	run("For", func(_ int, t record.Trace, _ *sent) { n.models.For(kind, t) })
	run("Predict", func(_ int, t record.Trace, s *sent) { m.Predict(&p, t, s.fcnt) })
	run("PredictBits", func(_ int, t record.Trace, s *sent) {
		m.Predict(&p, t, s.fcnt)
		for i := range p.Bytes {
			p.Bytes[i].Ones()
		}
	})
	run("Match28Wrong", func(_ int, t record.Trace, s *sent) { m.Match(t, stream, s.fcnt+1, 28, ciphers[:1]) })
	run("LearnAndFit", func(i int, t record.Trace, s *sent) {
		n.models.Learn(kind, uint64(i), t, s.fcnt, s.reading)
		if i%30_000 == 0 {
			n.models.Fit()
		}
	})
}

func BenchmarkIndex(b *testing.B) {
	f := newFleet(1, 1000, shiftedLog)
	n := trained(f, 6000)
	next := f.send(900)
	n.index.Reserve(*indexMeters)
	fill(n, next, *indexMeters)
	b.Run("Lookup", func(b *testing.B) {
		cipher, r := make([]byte, 40), rand.New(rand.NewPCG(1, 1))
		var hits []frame.NwkAddr
		for b.Loop() {
			for i := 0; i < len(cipher); i += 8 {
				le.PutUint64(cipher[i:], r.Uint64())
			}
			hits = n.lookUp(hits[:0], cipher)
		}
		found, others := hitRates(n, next, *indexMeters)
		b.ReportMetric(100*found, "%found")
		b.ReportMetric(others, "false/op")
		b.ReportMetric(float64(n.index.Bytes())/1e6, "MB")
	})
	before, after := make([]record.Trace, len(next)), make([]record.Trace, len(next))
	for k, s := range next {
		before[k], after[k] = n.traces[s.meter], slices.Clone(n.traces[s.meter])
		after[k].Push(s.fcnt, s.reading)
	}
	b.Run("Enter", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			meter := i % *indexMeters
			k := meter % len(next)
			addr, key := sent{meter: meter}.session()
			n.scribe.Enter(record.ReadingKind{Len: 40}, addr, keyStream(addr, key), next[k].fcnt, before[k], after[k])
		}
	})
}
