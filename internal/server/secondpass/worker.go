// Package secondpass runs the second passes that a node's leaders are owed. Package passes says what those are.
//
// It works in rounds. A round reads some reports for each pass, looks for their siblings in all shards, and gives
// the copies of each transmission to the search together. Only when the search has had its time does it move the
// passes on, in their shards' logs. So a round that fails changes nothing, and one that is repeated costs only time.
package secondpass

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/admit"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/search"
	"fernmoor.example/reweave/internal/core/shard/leader"
	"fernmoor.example/reweave/internal/core/shard/passes"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/server/hosted"
	"fernmoor.example/reweave/internal/server/layout"
	"fernmoor.example/reweave/internal/server/peers"
	"fernmoor.example/reweave/internal/server/routing"
)

// Node is the parts of a node that a Worker uses.
type Node struct {
	ID      uint32
	Format  *frame.Format
	Process loop.Process
	Logger  *slog.Logger

	Layout   *layout.Layout
	Router   *routing.Router
	Peers    *peers.Peers
	Replicas *hosted.Set
	Pool     *search.Pool
	// Index has the senders of this node's replicas.
	Index *history.Index
	// Lengths returns the reading lengths in use.
	Lengths func() frame.Lengths
	// Searchers is how many workers the search usually has.
	Searchers int
	// Decision says how hard the node is driven.
	Decision func() admit.Decision
	// Dropped rises whenever the search may have lost some work of a second pass.
	Dropped func() uint64
}

// Worker is one node's.
type Worker struct {
	Node
	start    uint64         // tells this start of the node from others
	turn     int            // counts the passes that have been read, so that each comes first in some round
	sweepAt  time.Duration  // no sweep begins before this
	ledBy    map[int]uint32 // by group, as of the last survey. Only rounds use it
	reach    atomic.Int64   // a time.Duration
	searched atomic.Uint64
}

const lookEvery = time.Second

// New returns one, whose Run and MeasureReach its caller must start.
func New(node Node) *Worker { return &Worker{Node: node, start: node.Process.Uint64()} }

// Run works until ctx ends.
func (w *Worker) Run(ctx context.Context) {
	var rests rests
	for rest := lookEvery; loop.Sleep(ctx, w.Process, rest); {
		rest = lookEvery
		r := &round{Worker: w, began: w.Process.Now()}
		if r.owed = w.gather(ctx); len(r.owed) == 0 {
			continue
		}
		err := r.run(ctx)
		if err != nil {
			w.Logger.Debug("a second pass waits", "error", err)
		}
		if slices.ContainsFunc(r.owed, func(o *owed) bool { return o.Cause == passes.Sweep }) {
			w.putOffSweeps(r.worked)
		}
		rest += rests.after(r, err)
	}
}

// owed is a pass, as far as a round has read it.
type owed struct {
	passes.Pass
	shard   *hosted.Shard
	term    hosted.Term
	dropped []byte // the prefixes whose intact frames it looks for
	// moved says that the round has read some of it, and done all.
	moved, done bool
	// held says that it has come to a page which only an absent replica may have whole.
	held bool
}

// gather gives the passes that have only just begun the time to become ready, or they would wait out a round and its rest.
func (w *Worker) gather(ctx context.Context) []*owed {
	all := w.ready(ctx)
	for waited := lookEvery; waited <= timing.HoldAtMost && len(all) > 0 && len(all) < w.countOwed() && loop.Sleep(ctx, w.Process, lookEvery); waited += lookEvery {
		all = w.ready(ctx)
	}
	return all
}

func (w *Worker) countOwed() (count int) {
	for _, s := range w.Replicas.Live() {
		count += s.SecondPass.Owed()
	}
	return count
}

// ready returns the passes of the shards that this node leads, unless it is busy with live reports or some shard is shut.
func (w *Worker) ready(ctx context.Context) (all []*owed) {
	if w.Router.AnyShut() {
		return nil
	}
	sweep := w.Process.Now() >= w.sweepAt
	for _, s := range w.Replicas.Live() {
		if s.SecondPass.Owed() == 0 || !w.hasTime() {
			continue
		}
		reach := time.Duration(w.reach.Load())
		halfway, err := s.SecondPass.Since(ctx, reach/2)
		if err != nil {
			continue
		}
		var ready []passes.Pass
		var dropped []byte
		term, err := s.SecondPass.Lead(ctx, hosted.Term{}, func(l leader.SecondPass) {
			if sweep {
				l.BeginSweep()
			}
			ready, dropped = l.Ready(w.Process.Now())
			ready = l.NotAwaitingBacklog(w.Process.Now(), reach, halfway, ready)
		})
		if err != nil {
			continue
		}
		for _, p := range ready {
			all = append(all, &owed{Pass: p, shard: s, term: term, dropped: dropped})
		}
	}
	if len(all) == 0 {
		return nil
	}
	first := w.turn % len(all)
	return slices.Concat(all[first:], all[:first])
}

// hasTime reports whether neither live reports nor their searches wait for the node's cores.
func (w *Worker) hasTime() bool {
	const searchKeepsUp = 50 * time.Millisecond
	d := w.Decision()
	return d.Level < admit.Defer && !d.ShortOfCPU && w.Pool.Wait() < searchKeepsUp
}

// MeasureReach does so until ctx ends.
func (w *Worker) MeasureReach(ctx context.Context) {
	loop.Every(ctx, w.Process, 10*time.Second, func() {
		least := time.Duration(math.MaxInt64)
		for _, s := range w.Replicas.Shards() {
			if reach, err := s.SecondPass.Reach(ctx); err == nil {
				least = min(least, max(reach, time.Second))
			}
		}
		if least < math.MaxInt64 {
			w.reach.Store(int64(least))
		}
	})
}

// Status describes the second passes to operators.
func (w *Worker) Status() *api.SecondPassStatus {
	return &api.SecondPassStatus{ReachS: time.Duration(w.reach.Load()).Seconds(), Owed: uint32(w.countOwed()), Reports: w.searched.Load()}
}
