package shard

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// BenchmarkTableFile measures what checkpoints write over many rounds of readings, which at
// 27M meters would take hours, and the time to load the table file at its longest.
func BenchmarkTableFile(b *testing.B) {
	const meters, rounds, checkpointsInRound = 27_000_000 / 96, 16, 4 // enough meters for the shallowest digests
	for _, name := range []string{"water", "random"} {
		b.Run(name, func(b *testing.B) {
			source, err := sim.OpenSource(name, frame.DefaultReadingLen)
			r, dir, random := newRig(b), b.TempDir(), rand.New(rand.NewPCG(1, 2))
			r.must(err)
			r.state.delivery.readings, r.state.delivery.verdicts = new(countingFeed), new(countingFeed)
			fleet := sim.Population{Sources: []sim.Source{source}, Missed: sim.DefaultMissed}
			for i := range uint32(meters) {
				m := newMeter(uint64(i), frame.Lean, fleet.Reading(1, i, 0).FCnt)
				r.state.lifecycle.put(&commandpb.Put{Meters: []*api.Meter{m.Meter}}, sessions.NewTombstones())
				r.state.directory.Enrol(m.refs().Refs)
			}
			tables, order := &countingFile{File: tablefile.New(vfs.System, dir)}, random.Perm(meters)
			var longest time.Duration
			var from, until struct{ written, readings int64 } // two rewrites
			for round := range uint32(rounds) {
				for some := range slices.Chunk(order, meters/checkpointsInRound+1) {
					for _, i := range some {
						m, sent := newMeter(uint64(i), frame.Lean, 0), fleet.Reading(1, uint32(i), round)
						data, _, err := frame.Default().Encode(nil, &m.session, frame.Uplink{FCnt: sent.FCnt, Header: m.session.Usual, Payload: sent.Payload})
						r.must(err)
						proof := entry.Proof{Session: table.Row(i), FCnt: sent.FCnt, Usual: r.state.sessions.At(table.Row(i)).Usual()}
						r.must(r.state.delivery.clean(proof, record.AppendReport(nil, &api.Report{Frame: data}, 0, 0), nil))
					}
					var checkpoint bytes.Buffer
					image, before := r.state.Capture(), tables.Bytes()
					r.must(image.Save(&checkpoint, tables))
					image.Release()
					r.must(tables.Prune())
					if tables.Bytes() < before && round >= 4 {
						until.written, until.readings = tables.written, int64(r.state.totals.Readings())
						if from.readings == 0 {
							from = until
						}
					}
					began := time.Now()
					r.must(New(frame.Default(), nil, nil).Load(&checkpoint, tablefile.New(vfs.System, dir)))
					longest = max(longest, time.Since(began))
				}
			}
			b.ReportMetric(float64(until.written-from.written)/float64(until.readings-from.readings), "B/reading")
			b.ReportMetric(float64(longest)/meters, "load-ns/meter")
		})
	}
}

type countingFile struct {
	*tablefile.File
	written int64
}

func (l *countingFile) Begin(write func(io.Writer) error) (tablefile.Extent, error) {
	defer func() { l.written += l.Bytes() }()
	return l.File.Begin(write)
}

func (l *countingFile) Append(write func(io.Writer) error) (tablefile.Extent, error) {
	defer func(before int64) { l.written += l.Bytes() - before }(l.Bytes())
	return l.File.Append(write)
}
