package server

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
)

// cores is how many the process may use. GOMAXPROCS is often fewer.
var cores = runtime.GOMAXPROCS(0)

const (
	governEvery = 100 * time.Millisecond
	// A number of threads is too few while they work for more than crowded of their time, and for crowdedLasts after.
	crowded, crowdedLasts = 0.7, 500 * time.Millisecond
	// wantedLasts is how long threads stay that the node has asked for.
	wantedLasts = 2 * time.Second
	// With fewer than leastThreads, those that wait for the disk hold up readings, unless the node is idle.
	leastThreads = 3
)

// governor chooses how many threads may run goroutines: as few as the load needs. Whenever a goroutine becomes ready, Go wakes
// a spare thread to look for work, on a core whose cache is cold. See journal/fewer-threads-and-receipts.md.
type governor struct {
	crowdedUntil []time.Duration // for one thread, for two, and so on to one for each core
}

func newGovernor(cores int) governor { return governor{make([]time.Duration, cores)} }

// threads takes the cores that the process has used since the last call, and the fewest and most threads that it should have.
func (g governor) threads(now time.Duration, used float64, least, most int) int {
	chosen := most
	for i := len(g.crowdedUntil) - 1; i >= 0; i-- {
		until := &g.crowdedUntil[i]
		if i+1 < least {
			*until = now + wantedLasts
		} else if used > crowded*float64(i+1) {
			*until = max(*until, now+crowdedLasts)
		}
		if now >= *until {
			chosen = i + 1
		}
	}
	return chosen
}

// mostThreads is more than the cores. A thread that waits for the disk keeps its place for up to 20 ms, which left an eighth of
// a saturated node's cores idle. Under a quota of CPU time, more threads would only get the whole process stopped sooner.
func mostThreads() int {
	if cores < runtime.NumCPU() {
		return cores
	}
	return cores + min(cores, 3)
}

func (s *server) governThreads(ctx context.Context) {
	defer runtime.GOMAXPROCS(cores)
	g := newGovernor(cores)
	var calm placeholder
	defer calm.hold(false)
	var at, spent time.Duration
	n, most := s.node.Load(), mostThreads()
	for ticker, rising := loop.NewTicker(loop.System, governEvery), false; ctx.Err() == nil; rising = !ticker.Wait(ctx, n.Quickened()) {
		now, least := loop.System.Now(), min(leastThreads, cores)
		switch {
		case rising || n.Pressed(): // how far a load will rise is not known yet
			least = most
		case n.Idle():
			least = 1
		}
		total := cpuTime()
		used := float64(total-spent) / float64(max(now-at, governEvery/2))
		threads := g.threads(now, used, least, most)
		runtime.GOMAXPROCS(threads + calm.hold(1 < threads && threads < most)) // the same number again costs nothing
		at, spent = now, total
	}
}

// cpuTime returns all the processor time that the process has had.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
