package server

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"fernmoor.example/reweave/internal/loop"
)

// cores is how many the process may use. GOMAXPROCS is often fewer.
var cores = runtime.GOMAXPROCS(0)

const (
	governEvery = 100 * time.Millisecond
	// A number of threads is too few while they work for more than crowded of their time, and for crowdedLasts after.
	crowded, crowdedLasts = 0.7, 2 * time.Second
)

// governor chooses how many threads may run goroutines: one, two, or enough for all cores. Whenever a goroutine
// becomes ready, Go wakes a spare thread to look for work. On a calm node that is a large part of all its CPU.
type governor struct {
	crowdedUntil [3]time.Duration // by the number of threads
}

// threads takes the cores that the process has used since the last call, and the fewest threads that it should have.
func (g *governor) threads(now time.Duration, used float64, least, all int) int {
	for n := 1; n < len(g.crowdedUntil); n++ {
		if n < least || used > crowded*float64(n) {
			g.crowdedUntil[n] = now + crowdedLasts
		}
	}
	for n := 1; n < len(g.crowdedUntil); n++ {
		if now >= g.crowdedUntil[n] {
			return min(n, all)
		}
	}
	return all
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
	var g governor
	var at, spent time.Duration
	n, most := s.node.Load(), mostThreads()
	for ticker, rising := loop.NewTicker(loop.System, governEvery), false; ctx.Err() == nil; rising = !ticker.Wait(ctx, n.Quickened()) {
		now, least := loop.System.Now(), 2
		switch {
		case rising || n.Pressed(): // how far a load will rise is not known yet
			least = most
		case n.Idle():
			least = 1
		}
		total := cpuTime()
		used := float64(total-spent) / float64(now-at)
		runtime.GOMAXPROCS(g.threads(now, used, least, most)) // the same number again costs nothing
		at, spent = now, total
	}
}

// cpuTime returns all the processor time that the process has had.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
