package server

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"fernmoor.example/reweave/internal/base/hugepage"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/space"
)

// memory returns the bytes that this process's container or machine has, or 0.
func memory() uint64 {
	bytes, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return bytes
}

// memoryUsed returns what the last collection left of the heap.
func memoryUsed() uint64 {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return live[0].Value.Uint64()
}

// collapseHeap keeps up with a large import, which outgrows the usual pace by gigabytes. Small pages slow
// every look-up, and a failover too: a killed process closes its sockets only when its memory has been freed.
func (s *server) collapseHeap(ctx context.Context) {
	const large = 1 << 30
	hugepage.CollapseHeap(ctx, func() bool { return s.node.Load().Importing() && memoryUsed() > large }, s.node.Load().Idle)
}

// heap is what decides how much garbage may gather between collections.
type heap struct {
	live, scanned uint64 // after the last collection
	churn         uint64 // bytes allocated in a second
}

const samplesPerSecond = 5

// observe takes in one of the samples of a second. The runtime's figure of what it must scan
// includes the garbage since the last collection, and a headroom that grew with that would never be used up.
func (h *heap) observe(live, scannable, allocated uint64) {
	if live != h.live {
		h.live, h.scanned = live, scannable
	}
	h.churn += allocated - h.churn/samplesPerSecond
}

// headroom is small beside a large node's heap. Nearly all of that is the meter
// table, which holds no pointers and is almost free to collect, so Go's default of
// doubling it would waste gigabytes. It grows with the fleet, as traffic does, and with the copies
// that wait in a surge, which are expensive to collect. And a node with few meters, whose
// tables leave much of its memory unused, spends some on collecting less often.
// On a machine that is nearly full, it is no more than fits.
func (h heap) headroom(memory uint64) uint64 {
	const least, most, seconds, roomy = 192 << 20, 2 << 30, 5, 5 << 30
	const usualScanned = 256 << 20 // what an ordinary storm comes to
	unused := max(min(memory/3, roomy), h.live) - h.live
	surge := 5 * (max(h.scanned, usualScanned) - usualScanned)
	storm := min(4*h.scanned, h.live/16, 2*least) // with only the least, marking takes a tenth of a storm's CPU
	// Marking slows down as the heap outgrows the caches, and a node with so many meters has more reports.
	vast := min(8*h.scanned, (max(h.live, roomy)-roomy)/6)
	wanted := max(h.live/32, storm, vast, min(surge, memory/8), min(max(5*h.scanned, min(seconds*h.churn, most/2)), unused))
	return max(least, min(wanted, most, space.GarbageRoom(memory, h.live)))
}

// limit is the most that the runtime should hold of the system's memory, given what it needs beside the heap.
// Without one it keeps a tenth more than the heap can use, which for a large fleet is over half a gigabyte.
//
// It gives back what is free within 5% of a limit. That must not be the headroom, which would be given back and faulted
// in again, on small pages, in every cycle. Only a node with no room for more pays that, and its limit just allows for the 3% under it at which Go collects.
func (h heap) limit(headroom, beside, room uint64) int64 {
	const large = 4 << 30
	if h.live < large {
		return math.MaxInt64
	}
	tight, easy := (h.live+headroom)*100/97+beside, (h.live+headroom+beside)*100/95
	return int64(max(tight, h.live+min(easy-h.live, room)))
}

// paceCollector keeps to that headroom and limit, unless the environment sets its own.
func (s *server) paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	limited := os.Getenv("GOMEMLIMIT") != ""
	var h heap
	var last, allocated uint64
	machine := memory()
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	loop.Every(ctx, loop.System, time.Second/samplesPerSecond, func() {
		metrics.Read(samples)
		total := samples[2].Value.Uint64()
		importing := s.node.Load().Importing()
		if importing { // room for its garbage would cost more to get and give back than it saves
			allocated = total
		}
		h.observe(samples[0].Value.Uint64(), samples[1].Value.Uint64(), total-allocated)
		allocated = total
		headroom := h.headroom(machine)
		if !limited {
			beside := samples[3].Value.Uint64() - samples[4].Value.Uint64() - samples[5].Value.Uint64() - samples[6].Value.Uint64()
			room := space.GarbageRoom(machine, h.live)
			if importing { // it reaches any limit, and so sets the node's peak
				room = 0
			}
			debug.SetMemoryLimit(h.limit(headroom, beside, room))
		}
		percent := min(max(100*headroom/(1+h.live), 3), 400)
		if percent != last {
			last = percent
			debug.SetGCPercent(int(percent))
		}
	})
}
