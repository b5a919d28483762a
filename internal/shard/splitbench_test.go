package shard

import (
	"bytes"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
)

// newLargeShard has meters with an interval, each of which has been heard. One in so many has then been
// silent for three days, and so has a gap in its counters, and readings that are booked as unheard.
func newLargeShard(t testing.TB, meters, silentOneIn int) *rig {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
	s, none := r.state, sessions.NewTombstones()
	s.delivery.readings, s.delivery.verdicts = new(countingFeed), new(countingFeed)
	for i := range meters {
		m := newMeter(uint64(i+1), frame.Lean, 0)
		m.DevAddr, m.IntervalS, m.Type = 0x26000000+random.Uint32N(1<<25), new(uint32(900)), new("water")
		le.PutUint64(m.NwkSKey, m.DevEui)
		s.lifecycle.put(&commandpb.Put{Meters: []*api.Meter{m.Meter}}, none)
		s.directory.Enrol(m.refs().Refs)
		row, station := table.Row(i), random.Uint64N(1800)
		for visit, fcnt := range []uint32{0, 200} {
			if heard := record.AppendReport(nil, &api.Report{}, station, int64(20_000+3*visit)*api.DayMs); visit == 0 || i%silentOneIn == 0 {
				s.accounts.BeforeTake(row, fcnt, heard)
				s.counters.Take(row, &counters.Frame{FCnt: fcnt, PHY: make([]byte, 53)}, 0)
				s.totals.CountReading(stats.Airtime{}, false)
				s.accounts.CountReading(row, fcnt, heard, stats.Airtime{}, false, 0)
			}
		}
		s.traces.Edit(row, frame.DefaultReadingLen, frame.DefaultReadingLen).Push(0, payload(0, 0))
	}
	s.ShrinkToFit()
	s.ShrinkToFit()
	s.Capture().Release()
	return r
}

func liveHeap() float64 {
	var memory runtime.MemStats
	debug.FreeOSMemory()
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}

// resident reads a figure of the process's memory, such as VmHWM.
func resident(name string) float64 {
	status, _ := os.ReadFile("/proc/self/status") // elsewhere the figure is 0
	_, rest, _ := bytes.Cut(status, []byte(name+":"))
	kB, _, _ := bytes.Cut(bytes.TrimSpace(rest), []byte(" "))
	n, _ := strconv.Atoi(string(kB))
	return float64(n << 10)
}

// BenchmarkSplit times the pause of one of 12 shards of 27M meters, up to its children's leaders. Give it -benchtime 1x.
func BenchmarkSplit(b *testing.B) {
	const meters, mb = 27_000_000 / 12, 1e6
	for _, during := range []string{"nothing", "checkpoint", "outage"} {
		b.Run("during="+during, func(b *testing.B) {
			for range b.N {
				r := newLargeShard(b, meters, map[string]int{"nothing": 8, "checkpoint": 8, "outage": 1}[during])
				r.state.SetWorkers(sideBySide)
				var image *Image
				if during == "checkpoint" {
					image = r.state.Capture()
				}
				heap, before := liveHeap(), resident("VmRSS")
				_ = os.WriteFile("/proc/self/clear_refs", []byte("5"), 0) // it resets VmHWM
				began := time.Now()
				r.execute(splitOf(codec.Range{Of: 1}, 1, 2))
				var children []*rig
				for _, half := range r.state.TakeHalves() {
					child := &rig{t: b}
					child.state = half.State(&child.readings, &child.verdicts)
					child.lead()
					children = append(children, child)
				}
				b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms-paused")
				b.ReportMetric((resident("VmHWM")-before)/mb, "MB-more-at-peak")
				if image != nil {
					image.Release()
				}
				for _, child := range children {
					child.state.ShrinkToFit()
				}
				b.ReportMetric(heap/mb, "MB-before")
				b.ReportMetric(liveHeap()/mb, "MB-after")
				runtime.KeepAlive(children)
				b.ReportMetric(liveHeap()/mb, "MB-sealed")
				runtime.KeepAlive(r)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
