// Package score measures repair alone on a reception log.
//
// The method under test is told which copies belong together, but not who sent
// them. It sees what a node would see: each copy's bytes, the station's marks, the
// signal quality, and the readings delivered so far. Candidates go through the real
// tag check and risk budget, against a registry of the whole fleet. The truth is
// used only to count.
package score

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/infer"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/lab/sim"
)

// Method proposes frames for a group of damaged copies. The product's is an
// *infer.Searcher and its *repair.Solver, which document the calls.
type Method interface {
	Candidates(*frame.Layout, []repair.Copy, *infer.Match, repair.Hints, repair.Effort) []repair.Candidate
	Noise(*frame.Layout, repair.Copy, repair.Hints) bool
	Learn(*repair.Habits, *frame.Layout, repair.Copy, []byte)
}

type product struct {
	*infer.Searcher
	solver *repair.Solver
}

func (p product) Noise(l *frame.Layout, c repair.Copy, hints repair.Hints) bool {
	return p.solver.For(l).Noise(l.Profile(), c, hints)
}

func (p product) Learn(h *repair.Habits, l *frame.Layout, c repair.Copy, sent []byte) {
	p.solver.For(l).Learn(h, l.Profile(), c, sent)
}

// Log scores the product's repair. All of the result but the times depends only
// on the fleet and the log.
func Log(fleet sim.Fleet, log []sim.Transmission) Result {
	return With(fleet, log, productFor(fleet))
}

// Deliveries runs a log as Log does. For each reading that was delivered right, it
// gives the time in the log at which the copy that sufficed was offered.
func Deliveries(fleet sim.Fleet, log []sim.Transmission) map[sim.ReadingID]time.Duration {
	all := map[sim.ReadingID]time.Duration{}
	run(fleet, log, productFor(fleet), func(d delivery) { all[d.ReadingID] = d.offered })
	return all
}

func productFor(fleet sim.Fleet) func() Method {
	return func() Method {
		solver := repair.NewSolver(fleet.Format)
		return product{infer.NewSearcher(solver), solver}
	}
}

// With scores another method. Each that newMethod returns is used by one goroutine at a time.
func With(fleet sim.Fleet, log []sim.Transmission, newMethod func() Method) Result {
	return run(fleet, log, newMethod, func(delivery) {})
}

func run(fleet sim.Fleet, log []sim.Transmission, newMethod func() Method, delivered func(delivery)) Result {
	meters := newRegistry(fleet, log)
	shards := make([]*shard, topology.DefaultShards)
	for i := range shards {
		shards[i] = newShard(meters, len(shards))
	}
	methods := make([]Method, min(runtime.GOMAXPROCS(0), len(shards)))
	for i := range methods {
		methods[i] = newMethod()
	}

	// The shards work side by side on a batch, while the registry stands still. No
	// meter is in a batch twice, so each reading finds the one before it delivered.
	const maxBatch = 4096
	batch := map[uint32]bool{}
	work := func() {
		runAll(shards, methods)
		for _, s := range shards {
			for _, d := range s.delivered {
				delivered(d)
			}
		}
	}
	finish := func() {
		work()
		for _, s := range shards {
			meters.deliver(s.delivered)
		}
		meters.fit()
		clear(batch)
	}
	readings := sim.Readings(log)
	for i := range log {
		t := &log[i]
		if len(readings) > 0 && readings[0].Sent[0] == t {
			if batch[t.Meter] || len(batch) >= min(maxBatch, meters.history.fitEvery()) {
				finish()
			}
			s := shards[int(fleet.Addr(t.Meter))%len(shards)]
			s.work, readings, batch[t.Meter] = append(s.work, readings[0]), readings[1:], true
		} else if t.Noise && len(t.Copies) > 0 {
			s := shards[i%len(shards)]
			s.work = append(s.work, sim.Reading{Sent: []*sim.Transmission{t}})
		}
	}
	work()

	var sum tally
	for _, s := range shards {
		s.tally.Totals = s.budget.Totals()
		sum.add(&s.tally)
	}
	return sum.result(fleet.Layout())
}

// runAll does the work of every shard, with a goroutine for each method.
func runAll(shards []*shard, methods []Method) {
	var workers sync.WaitGroup
	var next atomic.Int32
	for _, method := range methods {
		workers.Go(func() {
			for i := int(next.Add(1)); i <= len(shards); i = int(next.Add(1)) {
				shards[i-1].run(method)
			}
		})
	}
	workers.Wait()
}
