// Package secondpass runs the second passes that a node's leaders are owed. Package passes says what those are.
//
// It works in rounds. A round reads some reports for each pass, looks for their siblings in all shards, and gives
// the copies of each transmission to the search together. Only when the search has had its time does it move the
// passes on, in their shards' logs. So a round that fails changes nothing, and one that is repeated costs only time.
//
// The next round reads on while that time passes. All the work is done in the node's spare time.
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
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/sparetime"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/node/layout"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/shard/passes"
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
	Index *predict.Index
	// Lengths returns the reading lengths in use.
	Lengths func() frame.Lengths
	// Searchers is how many workers the search usually has.
	Searchers, Cores int
	// Level says how hard the node is driven.
	Level func() admit.Level
	Spare *sparetime.Budget
	// Dropped rises whenever the search may have lost some work of a second pass.
	Dropped func() uint64
}

// Worker is one node's.
type Worker struct {
	Node
	start        uint64 // tells this start of the node from others
	turn         int    // counts the passes that have been read, so that each comes first in some round
	keys, sweeps thrift
	bookings     bookings
	reach        atomic.Int64 // a time.Duration
	searched     atomic.Uint64
}

const (
	lookEvery = 500 * time.Millisecond
	// Up to mostRounds are under way.
	mostRounds = 3
)

// New returns one, whose Run and MeasureReach its caller must start.
func New(node Node) *Worker { return &Worker{Node: node, start: node.Process.Uint64()} }

// Run works until ctx ends.
func (w *Worker) Run(ctx context.Context) {
	settling := loop.NewGroup(w.Process)
	defer settling.Wait() //nolint:errcheck // each round keeps its own error
	var open []*round     // oldest first
	var failures failures
	var resumeAt time.Duration
	var inReach []uint32
	for pause := lookEvery; loop.Sleep(ctx, w.Process, pause); {
		pause = lookEvery
		for ; len(open) > 0 && loop.Try(open[0].ended); open = open[1:] {
			r := open[0]
			resumeAt = max(resumeAt, w.Process.Now()+failures.after(r.err, r.worked, r.waited))
		}
		if nodes := w.Router.InReach(); !slices.Equal(nodes, inReach) { // which may have ended the cause
			inReach, resumeAt, failures.factor = nodes, 0, 0
		}
		if w.Process.Now() < resumeAt || len(open) == mostRounds {
			continue
		}
		r := &round{Worker: w, began: w.Process.Now(), ended: make(chan struct{}), refusals: map[uint32]int{}}
		if r.owed = w.goOn(w.ready(ctx), open); len(r.owed) == 0 {
			continue
		}
		spent := w.Spare.Spent(admit.SecondPass)
		r.err = r.begin(ctx)
		r.worked = (w.Spare.Spent(admit.SecondPass) - spent) / time.Duration(max(1, w.Cores))
		r.waited = max(0, w.Process.Now()-r.began-r.worked)
		w.payFor(r)
		if r.err == nil && slices.ContainsFunc(r.owed, (*owed).hasMore) {
			pause = 0
		}
		open = append(open, r)
		settling.Go(func() {
			defer close(r.ended)
			defer r.log(ctx, len(r.groups))
			if r.err == nil {
				r.err = r.settle(ctx)
			}
		})
	}
}

// goOn leaves out the passes that the open rounds have read as far as they can, and has the others go on from where those stopped.
func (w *Worker) goOn(ready []*owed, open []*round) []*owed {
	return slices.DeleteFunc(ready, func(o *owed) bool {
		for _, r := range slices.Backward(open) {
			if i := slices.IndexFunc(r.owed, func(earlier *owed) bool { return earlier.term == o.term && earlier.ID == o.ID }); i >= 0 {
				o.Pass, o.after = r.owed[i].Pass, r
				o.Advances++
				return !r.read || !r.owed[i].hasMore()
			}
		}
		return o.Cause == passes.NewKeys && o.Advances == 0 && !w.keys.allows(w.Process.Now())
	})
}

// payFor charges a round's work to the keys that it served.
func (w *Worker) payFor(r *round) {
	of := func(cause passes.Cause) map[int]uint64 {
		read := map[int]uint64{}
		for _, o := range r.owed {
			if o.Cause == cause {
				read[o.shard.Number()] = o.ID
			}
		}
		return read
	}
	if read := of(passes.Sweep); len(read) > 0 {
		w.sweeps.spend(w.Process.Now(), r.worked, read, longestForSweeps)
	} else if read := of(passes.NewKeys); len(read) > 0 {
		w.keys.spend(w.Process.Now(), r.worked, read, longestForKeys)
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
	// after is the round from whose place in memory it goes on, if any. That must move it on first.
	after *round
}

func (o *owed) hasMore() bool { return !o.done && !o.held }

func (w *Worker) countOwed() (count int) {
	for _, s := range w.Replicas.Live() {
		count += s.SecondPass.Owed()
	}
	return count
}

// ready returns the passes of the shards that this node leads, unless its search is pressed or some shard is shut.
func (w *Worker) ready(ctx context.Context) (all []*owed) {
	if w.Router.AnyShut() {
		return nil
	}
	sweep := w.sweeps.allows(w.Process.Now())
	for _, s := range w.Replicas.Live() {
		if s.SecondPass.Owed() == 0 || !s.SecondPass.Settled() || !w.searchKeepsUp() {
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
