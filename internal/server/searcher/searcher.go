// Package searcher runs a search.Pool, and connects it to the shards and the other nodes.
package searcher

import (
	"context"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/admit"
	"fernmoor.example/reweave/internal/core/search"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/server/historian"
	"fernmoor.example/reweave/internal/server/intake"
	"fernmoor.example/reweave/internal/server/mesh"
	"fernmoor.example/reweave/internal/server/metrics"
	"fernmoor.example/reweave/internal/server/routing"
)

// A search worker lets other goroutines have its core after this long.
const yieldEvery = 200 * time.Microsecond

// One whose search is withheld asks again after this long.
const askEvery = 20 * time.Millisecond

// Node is the parts of a node that the search uses.
type Node struct {
	Process   loop.Process
	Mesh      *mesh.Mesh
	Router    *routing.Router
	Intake    *intake.Intake
	Historian *historian.Historian
	Metrics   *metrics.Node
}

// Searcher is one node's.
type Searcher struct {
	node         Node
	cfg          search.Config
	pool         *search.Pool
	due, behind  chan struct{}
	straysQueued atomic.Bool
}

// New fills in the functions that cfg lacks.
func New(node Node, cfg search.Config) *Searcher {
	s := &Searcher{node: node, due: loop.NewBell(), behind: loop.NewBell()}
	cfg.Now, cfg.Wake, cfg.Busy = s.node.Process.Now, func() { loop.Signal(s.due) }, s.node.Intake.Busy
	cfg.Try, cfg.Resolve, cfg.Gatherer, cfg.SendStray = s.try, s.node.Router.Resolve, s.node.Router.Gatherer, s.sendStray
	cfg.Seek, cfg.SeekElsewhere, cfg.Refer, cfg.Arrivals = s.Seek, s.seekElsewhere, s.refer, shard.NewArrivals()
	cfg.Predicts, cfg.Lengths = s.node.Historian.Predicts, s.node.Intake.Lengths
	cfg.Searched, cfg.Dropped = s.node.Metrics.Searched, s.node.Metrics.SearchDropped
	s.cfg, s.pool = cfg, search.New(cfg)
	return s
}

// Pool returns the copies that wait.
func (s *Searcher) Pool() *search.Pool { return s.pool }

// Arrivals returns where the node's replicas note the frames that they deliver.
func (s *Searcher) Arrivals() *shard.Arrivals { return s.cfg.Arrivals }

// Work runs one of the pool's workers.
func (s *Searcher) Work(ctx context.Context) {
	p, worker := s.node.Process, s.pool.NewWorker()
	for ctx.Err() == nil {
		s.search(ctx, worker, func() bool {
			if s.pool.Behind() {
				loop.Signal(s.behind)
			}
			return true
		})
		if s.straysQueued.Swap(false) { // or else they go with the next pulse
			s.node.Mesh.Flush()
		}
		p.Wait(ctx, s.due, loop.Forever)
	}
}

// Reserve runs a worker that joins in only while the pool is behind. Even a node that is
// short of CPU has a tenth of it idle, between the phases of its pulse.
func (s *Searcher) Reserve(ctx context.Context) {
	var worker *search.Worker
	for s.node.Process.Wait(ctx, s.behind, loop.Forever) {
		if worker == nil {
			worker = s.pool.NewWorker()
		}
		s.search(ctx, worker, s.pool.Behind)
		worker.Rest()
	}
}

// search goes on while any is due and it is wanted. Go has no priorities, so a worker gives way to
// the reports by yielding often, and keeps its core only if its searches are overdue or owed.
func (s *Searcher) search(ctx context.Context, worker *search.Worker, wanted func() bool) {
	p := s.node.Process
	for yieldedAt := p.Now(); ctx.Err() == nil && wanted(); {
		turn := s.awaitTurn(ctx)
		if !worker.Step() {
			return
		}
		if turn != admit.Owed && !s.pool.Overdue() && p.Now()-yieldedAt > yieldEvery {
			loop.Sleep(ctx, p, 0)
			yieldedAt = p.Now()
		}
	}
}

// awaitTurn returns once a search is not withheld.
func (s *Searcher) awaitTurn(ctx context.Context) admit.Turn {
	turn := s.node.Intake.NextSearch()
	for turn == admit.Withheld && loop.Sleep(ctx, s.node.Process, askEvery) {
		turn = s.node.Intake.NextSearch()
	}
	return turn
}

func (s *Searcher) try(number int, candidates *control.Candidates, found func(finding []byte)) {
	s.node.Router.Try(number, candidates, func(finding []byte, ok bool) {
		if !ok {
			s.node.Metrics.SearchDropped()
		} else if len(finding) > 0 {
			found(finding)
		}
	})
}

func (s *Searcher) sendStray(to uint32, stray *control.Stray) {
	s.node.Mesh.Queue(to, mesh.Stray, control.Encode(stray))
	s.straysQueued.Store(true)
}

// Gather takes another node's stray.
func (s *Searcher) Gather(from uint32, stray *control.Stray) {
	for r := range shard.Reports(stray.Report) {
		if l := r.Layout(s.cfg.Format); l != nil && l.Profile() != frame.Plain {
			s.pool.Add(&search.Copy{Shard: int(stray.Shard), Number: stray.Held, Report: r, Origin: from})
		}
	}
}
