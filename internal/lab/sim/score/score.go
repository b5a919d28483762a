// Package score measures repair alone on a reception log.
//
// The method under test is told which copies belong together, but not who sent
// them. It sees what a node would see: each copy's bytes, the station's marks and
// the signal quality. Candidates go through the real tag check and risk budget,
// against a registry of the whole fleet. The truth is used only to count.
package score

import (
	"runtime"
	"sync"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/lab/sim"
)

// Method proposes frames for a group of damaged copies. The product's is
// *repair.Solver, which documents the calls.
type Method interface {
	Candidates(frame.Profile, []repair.Copy, repair.Hints, repair.Effort) []repair.Candidate
	Noise(frame.Profile, repair.Copy, repair.Hints) bool
	Learn(*repair.Habits, frame.Profile, repair.Copy, []byte)
}

// Log scores the product's repair. All of the result but the times depends only
// on the fleet and the log.
func Log(fleet sim.Fleet, log []sim.Transmission) Result {
	return With(fleet, log, func() Method { return repair.NewSolver(fleet.Format) })
}

// With scores another method. Each that newMethod returns is used by one goroutine.
func With(fleet sim.Fleet, log []sim.Transmission, newMethod func() Method) Result {
	lowest := sim.LowestCounters(log)
	var highest uint32
	for meter := range lowest {
		highest = max(highest, meter)
	}
	shards := make([]*shard, topology.DefaultShards)
	for i := range shards {
		shards[i] = newShard(fleet, lowest, highest, len(shards))
	}
	readings := sim.Readings(log)
	for i := range log {
		t := &log[i]
		if len(readings) > 0 && readings[0].Sent[0] == t {
			s := shards[int(fleet.Addr(t.Meter))%len(shards)]
			s.work, readings = append(s.work, readings[0]), readings[1:]
		} else if t.Noise && len(t.Copies) > 0 {
			s := shards[i%len(shards)]
			s.work = append(s.work, sim.Reading{Sent: []*sim.Transmission{t}})
		}
	}

	var workers sync.WaitGroup
	n := min(runtime.GOMAXPROCS(0), len(shards))
	for first := range n {
		workers.Go(func() {
			method := newMethod()
			for i := first; i < len(shards); i += n {
				shards[i].run(method)
			}
		})
	}
	workers.Wait()
	var sum tally
	for _, s := range shards {
		sum.add(&s.tally)
	}
	return sum.result(fleet.Layout())
}
