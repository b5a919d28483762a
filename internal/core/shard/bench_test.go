package shard

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/table"
	"fernmoor.example/reweave/internal/core/verify"
	"fernmoor.example/reweave/internal/store/ledger"
	"fernmoor.example/reweave/internal/store/vfs"
)

type countingFeed int

func (f *countingFeed) Append([]byte) { *f++ }

// BenchmarkCleanReports times a report's way through a leader and two followers,
// with tables far larger than the cache. Each reading is heard three times.
func BenchmarkCleanReports(b *testing.B) {
	const meters, readings, batch, lag = 1 << 21, 1 << 16, 16, 4096
	for _, crowd := range []int{1, 8} {
		b.Run(fmt.Sprintf("%d-at-an-address", crowd), func(b *testing.B) {
			format, random := frame.Default(), rand.New(rand.NewPCG(1, 2))
			meterAt := func(i int) meter {
				m := newMeter(uint64(i), frame.Lean, uint32(codec.Mix(uint64(i))%10_000))
				m.session.Addr = 0x26000000 + frame.DevAddr(i%(meters/crowd))
				le.PutUint64(m.session.NwkSKey[8:], uint64(i))
				m.DevAddr, m.NwkSKey = uint32(m.session.Addr), m.session.NwkSKey[:]
				return m
			}
			var delivered, judged countingFeed
			replicas := []*State{New(format, &delivered, &judged), New(format, &delivered, &judged), New(format, &delivered, &judged)}
			for _, s := range replicas {
				s.raiseTo(entry.Third)
				s.SetArrivals(NewArrivals())
			}
			for i := range meters {
				put := &control.Put{Meters: []*api.Meter{meterAt(i).Meter}}
				for _, s := range replicas {
					s.lifecycle.put(put, sessions.NewTombstones())
				}
			}
			leader := NewLeader(replicas[0], 0, 0, Settings{Budget: verify.NewBudget(0, 1e6), MaxHeld: 1000, RecentBytes: 32 << 20})
			rig, sent, now, rounds := &rig{t: b}, make([]uint32, meters), time.Duration(0), 0
			for ; b.Loop(); rounds++ {
				b.StopTimer()
				reports := make([][]byte, readings)
				for i := range reports {
					which := random.IntN(meters)
					m := meterAt(which)
					reports[i] = AppendReport(nil, rig.heard(m, m.NextFcnt+sent[which], 0), 1, 0)
					sent[which]++
				}
				batches := make([][]byte, readings/batch)
				for i := range readings {
					for heard := range 3 {
						batches[i/batch] = append(batches[i/batch], reports[(i+heard*lag)%readings]...)
					}
				}
				b.StartTimer()
				for _, reports := range batches {
					now += time.Millisecond
					leader.Admit(now, Nobody, reports)
					leader.Tick(now)
					next := leader.Flush(now)
					events, err := replicas[0].Apply(next)
					rig.must(err)
					leader.Applied(events)
					leader.Output()
					rig.must(applyAsFollower(replicas[1], next))
					rig.must(applyAsFollower(replicas[2], next))
					leader.Recycle(next)
				}
			}
			if want := countingFeed(len(replicas) * rounds * readings); delivered != want || judged != 3*want {
				b.Fatalf("%d readings and %d verdicts, for %d transmissions", delivered, judged, want)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(3*rounds*readings), "ns/report")
		})
	}
}

// BenchmarkLoad times the start of one of 48 shards of 27M meters, with its
// ledger at its shortest and at its longest.
func BenchmarkLoad(b *testing.B) {
	const meters, readings = 27_000_000 / 48, 50_000
	r, dir := newRig(b), b.TempDir()
	for from := uint64(0); from < meters; from += 2500 {
		r.register(from, from+2500)
	}
	tables, random := ledger.New(vfs.System, dir), rand.New(rand.NewPCG(1, 2))
	checkpoint := r.save(tables)
	whole := tables.Bytes()
	load := func(b *testing.B) {
		for b.Loop() {
			r.must(New(frame.Default(), nil, nil).Load(bytes.NewReader(checkpoint), ledger.New(vfs.System, dir)))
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
