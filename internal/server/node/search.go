package node

import (
	"context"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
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

// searcher runs a search.Pool, and connects it to the shards and the other nodes.
type searcher struct {
	process   loop.Process
	mesh      *mesh.Mesh
	router    *routing.Router
	intake    *intake.Intake
	historian *historian.Historian
	metrics   *metrics.Node

	cfg          search.Config
	pool         *search.Pool
	due          chan struct{}
	straysQueued atomic.Bool
}

// open fills in the functions that cfg lacks.
func (s *searcher) open(cfg search.Config) *search.Pool {
	s.due = loop.NewBell()
	cfg.Now, cfg.Wake, cfg.Busy = s.process.Now, func() { loop.Signal(s.due) }, s.intake.Busy
	cfg.Try, cfg.Resolve, cfg.Gatherer, cfg.SendStray = s.try, s.router.Resolve, s.router.Gatherer, s.sendStray
	cfg.Seek, cfg.SeekElsewhere, cfg.Refer, cfg.Arrivals = s.seek, s.seekElsewhere, s.refer, shard.NewArrivals()
	cfg.Searched, cfg.Dropped = s.metrics.Searched, s.metrics.SearchDropped
	s.cfg, s.pool = cfg, search.New(cfg)
	return s.pool
}

// work runs one of the pool's workers.
func (s *searcher) work(ctx context.Context) {
	p, worker := s.process, s.pool.NewWorker()
	for yieldedAt := p.Now(); ctx.Err() == nil; {
		if !worker.Step() {
			if s.straysQueued.Swap(false) { // or else they go with the next pulse
				s.mesh.Flush()
			}
			p.Wait(ctx, s.due, loop.Forever)
			yieldedAt = p.Now()
		} else if p.Now()-yieldedAt > yieldEvery {
			loop.Sleep(ctx, p, 0)
			yieldedAt = p.Now()
		}
	}
}

func (s *searcher) try(number int, candidates *control.Candidates, found func(finding []byte)) {
	s.router.Try(number, candidates, func(finding []byte, ok bool) {
		if !ok {
			s.metrics.SearchDropped()
		} else if len(finding) > 0 {
			found(finding)
		}
	})
}

func (s *searcher) sendStray(to uint32, stray *control.Stray) {
	s.mesh.Queue(to, mesh.Stray, control.Encode(stray))
	s.straysQueued.Store(true)
}

// gather takes another node's stray.
func (s *searcher) gather(from uint32, stray *control.Stray) {
	for r := range shard.Reports(stray.Report) {
		if l := r.Layout(s.cfg.Format); l != nil && l.Profile() != frame.Plain {
			s.pool.Add(&search.Copy{Shard: int(stray.Shard), Number: stray.Held, Report: r, Origin: from})
		}
	}
}
