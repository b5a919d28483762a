package search_test

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
)

func liveHeap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

// The most expensive copies are those that only the pool keeps alive, each with a group
// and a finding of its own. Groups that keep gaining copies must not keep old ones.
func TestAFloodStaysWithinMaxBytes(t *testing.T) {
	for _, readingLen := range []int{40, frame.MaxReadingLen} {
		for _, transmissions := range []int{1 << 30, 5000} {
			synctest.Test(t, func(t *testing.T) { flood(t, readingLen, transmissions) })
		}
	}
}

func flood(t *testing.T, readingLen, transmissions int) {
	format, _ := frame.NewFormat(readingLen)
	solver := repair.NewSolver(format) // the tables are not the pool's
	before := liveHeap()
	pool, work := newPool(search.Config{
		Format: format, Shards: shardmap.Even(shards).Fixed, Node: 1, Workers: 1,
		Try: func(int, *peerpb.Candidates, func([]byte)) {}, Resolve: func(int, *peerpb.Resolution) {},
		Seek: func(*peerpb.Stray) bool { return false }, Predicts: func() bool { return false },
		Gatherer: func(uint64) uint32 { return 1 }, Level: func() admit.Level { return admit.Calm },
		Searched: func(string, time.Duration) {}, Dropped: func() {},
	})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go work(ctx)

	data, batch := make([]byte, format.Layout(frame.Strong).Size()), make([]*leader.SearchRequest, 1000)
	// More copies come than the ring has places.
	for n := 0; n < 280_000; {
		for i := range batch {
			n++
			r := rand.NewPCG(uint64(n%transmissions), 1)
			for at := range data {
				data[at] = byte(r.Uint64())
			}
			data[0] = byte(n / transmissions)
			report := slices.Clone(record.AppendReport(nil, &api.Report{Frame: data, Crc: api.RadioCRC_RADIO_CRC_ABSENT}, uint64(n), 0))
			batch[i] = &leader.SearchRequest{Copy: &held.Copy{Report: report}, Foreign: true}
			pool.Add(&search.Copy{Report: report, Origin: 1, Request: batch[i]})
		}
		pool.Pulse()
		synctest.Wait()
		for i := 0; i < len(batch) && n < transmissions; i++ {
			batch[i].Explain(&record.Finding{Frame: data, Repeat: data[:readingLen+13]})
		}
	}
	used := liveHeap() - before
	if bound := pool.Bytes(); used > bound || bound > maxBytes || bound < maxBytes*3/4 {
		t.Errorf("%d-byte readings, %d transmissions: %d bytes are used, and the pool says %d", readingLen, transmissions, used, bound)
	}
	runtime.KeepAlive(solver)
}
