package play

import (
	"context"
	"iter"
	"runtime"
	"time"

	"fernmoor.example/reweave/internal/lab/sim"
)

// Rush gives a sink the reports of a log that is over, as fast as it takes them. Each station gets its own in the log's order.
func Rush(ctx context.Context, log iter.Seq[sim.Transmission], fleet sim.Fleet, start time.Time, sink Sink) error {
	const perWorker = 4096
	workers := make([]*worker, runtime.GOMAXPROCS(0))
	for i := range workers {
		workers[i] = &worker{fleet: fleet, outlet: oneByOne{sink}, all: workers, outboxes: make([]bucket, len(workers))}
	}
	round := make([]sim.Transmission, 0, perWorker*len(workers))
	flush := func() {
		together(workers, func(i int, w *worker) {
			for j := i * len(round) / len(workers); j < (i+1)*len(round)/len(workers); j++ {
				w.encode(&round[j])
			}
		})
		together(workers, func(i int, w *worker) {
			for _, from := range workers {
				w.taken.take(&from.outboxes[i])
			}
			w.taken.sort()
			w.outlet.take(&w.taken, start)
			w.taken.empty()
		})
		round = round[:0]
	}
	for t := range log {
		if round = append(round, t); len(round) == cap(round) {
			if flush(); ctx.Err() != nil {
				break
			}
		}
	}
	flush()
	return ctx.Err()
}
