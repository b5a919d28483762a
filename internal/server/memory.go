package server

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"fernmoor.example/reweave/internal/loop"
)

// memory returns the bytes that this process's container or machine has, or 0.
func memory() uint64 {
	bytes, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return bytes
}

// heap is what decides how much garbage may gather between collections.
type heap struct {
	live, scanned uint64
	churn         uint64 // bytes allocated in a second
}

// headroom is small beside a large node's heap. Nearly all of that is the meter
// table, which holds no pointers and is almost free to collect, so Go's default of
// doubling it would waste gigabytes. It grows with the copies that wait in a storm,
// which are dear to collect. And a node with few meters, whose tables leave much
// of its memory unused, spends some on collecting less often.
func (h heap) headroom(memory uint64) uint64 {
	const least, most, seconds, roomy = 256 << 20, 2 << 30, 5, 5 << 30
	unused := max(min(memory/3, roomy), h.live) - h.live
	return min(max(least, min(5*h.scanned, memory/8), min(seconds*h.churn, unused, most/2)), most)
}

// paceCollector keeps to that headroom, unless GOGC is set.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	const each = 5 // second
	var h heap
	var last, allocated uint64
	machine := memory()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	loop.Every(ctx, loop.System, time.Second/each, func() {
		metrics.Read(samples)
		total := samples[2].Value.Uint64()
		h = heap{samples[0].Value.Uint64(), samples[1].Value.Uint64(), h.churn - h.churn/each + total - allocated}
		allocated = total
		percent := min(max(100*h.headroom(machine)/(1+h.live), 4), 400)
		if percent != last {
			last = percent
			debug.SetGCPercent(int(percent))
		}
	})
}
