package shard

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// BenchmarkLoad times the start of one of 48 shards of 27M meters, with its
// table file at its shortest and at its longest.
func BenchmarkLoad(b *testing.B) {
	const meters, readings = 27_000_000 / 48, 50_000
	r, dir := newRig(b), b.TempDir()
	for from := uint64(0); from < meters; from += 2500 {
		r.register(from, from+2500)
	}
	tables, random := tablefile.New(vfs.System, dir), rand.New(rand.NewPCG(1, 2))
	checkpoint := r.save(tables)
	whole := tables.Bytes()
	load := func(b *testing.B) {
		for b.Loop() {
			r.must(New(frame.Default(), nil, nil).Load(bytes.NewReader(checkpoint), tablefile.New(vfs.System, dir)))
		}
		b.ReportMetric(float64(tables.Bytes())/1e6, "MB")
	}
	b.Run("whole", load)
	for tables.Bytes()+32*readings < whole*3/2 {
		for range readings {
			r.state.sessions.Table().EditVolatile(table.Row(random.IntN(meters)))
		}
		checkpoint = r.save(tables)
	}
	b.Run("with-changes", load)
}
