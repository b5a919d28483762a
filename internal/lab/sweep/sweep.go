// Package sweep runs a simulation for many seeds.
package sweep

import (
	"flag"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	enough = flag.Int64("failures", 3, "how many seeds of a test may fail before it stops")
	within = flag.Duration("within", math.MaxInt64, "begin no seed after so long, so that machines of different speeds end together")
	start  = time.Now()
)

// running has a place for each core, so that parallel tests take no more memory or CPU than one does.
var running = make(chan struct{}, runtime.GOMAXPROCS(0))

// Seeds runs n seeds, and at least one, on all cores. It reports the first few
// that fail, and returns the sum of what the runs have counted.
func Seeds[Counts any](t *testing.T, first uint64, n int, run func(seed uint64) (Counts, error), add func(*Counts, Counts)) (total Counts) {
	var (
		failures atomic.Int64
		mu       sync.Mutex
		runs     int
		slowest  uint64
		longest  time.Duration
		workers  sync.WaitGroup
	)
	for seed := first; seed < first+uint64(max(n, 1)) && failures.Load() < *enough && time.Since(start) < *within; seed++ {
		running <- struct{}{}
		workers.Go(func() {
			defer func() { <-running }()
			began := time.Now()
			counts, err := run(seed)
			took := time.Since(began)
			if err != nil {
				failures.Add(1)
				t.Errorf("seed %d: %v", seed, err)
			}
			mu.Lock()
			defer mu.Unlock()
			if runs++; took > longest {
				slowest, longest = seed, took
			}
			add(&total, counts)
		})
	}
	workers.Wait()
	t.Logf("%d runs: %+v; the slowest was %d, with %v", runs, total, slowest, longest.Round(time.Millisecond))
	return total
}
