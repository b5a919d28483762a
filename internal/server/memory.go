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

// heapHeadroom is how much garbage may gather between collections.
const heapHeadroom = 256 << 20

// paceCollector gives the heap a fixed headroom, unless GOGC is set. Nearly all
// of a large node's heap is the meter table, which holds no pointers and is
// almost free to collect, so Go's default of doubling it would waste gigabytes.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	var last uint64
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	loop.Every(ctx, loop.System, 200*time.Millisecond, func() {
		metrics.Read(live)
		percent := min(max(100*heapHeadroom/(1+live[0].Value.Uint64()), 4), 400)
		if percent != last {
			last = percent
			debug.SetGCPercent(int(percent))
		}
	})
}
