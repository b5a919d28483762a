package searcher

import (
	"context"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/repair/search"
)

// Go has no priorities. A worker that uses spare time gives way to the reports by
// yielding every yieldEvery, and one that may use none asks again after askEvery.
const yieldEvery, askEvery = 200 * time.Microsecond, 10 * time.Millisecond

// Load returns the search's part of admit.Signals.
func (s *Searcher) Load() (wait, searched time.Duration) {
	return s.pool.Wait(), time.Duration(s.searched.Load()) / time.Duration(s.cfg.Workers)
}

// Work runs one of the pool's usual workers, of which there is one for every two cores.
func (s *Searcher) Work(ctx context.Context) {
	p, worker := s.node.Process, s.pool.NewWorker()
	for ctx.Err() == nil {
		last := p.Now()
		s.search(ctx, worker, func(now time.Duration) bool {
			s.searched.Add(int64(now - last)) // its waits for a core count too
			last = now
			if s.mayUseAllCores() {
				loop.Signal(s.late)
			}
			return true
		})
		if s.straysQueued.Swap(false) { // or else they go with the next pulse
			s.node.Mesh.Flush()
		}
		p.Wait(ctx, s.due, loop.Forever)
	}
}

// Help runs a worker that joins in only while the search may use all cores. Even a node
// that is short of CPU has a tenth of it idle, between the phases of its pulse.
func (s *Searcher) Help(ctx context.Context) {
	var worker *search.Worker
	for s.node.Process.Wait(ctx, s.late, loop.Forever) {
		if worker == nil {
			worker = s.pool.NewWorker()
		}
		s.search(ctx, worker, func(time.Duration) bool { return s.mayUseAllCores() })
		worker.Rest()
	}
}

func (s *Searcher) mayUseAllCores() bool { return s.node.Intake.Decision().SearchLate }

// search goes on while any search is due and it is wanted. Within the search's share it keeps its core.
func (s *Searcher) search(ctx context.Context, worker *search.Worker, wanted func(now time.Duration) bool) {
	p := s.node.Process
	for began := p.Now(); ctx.Err() == nil && wanted(began); began = p.Now() {
		before := worker.Searched()
		for p.Now()-began < yieldEvery {
			if !worker.Step() {
				wanted(p.Now())
				return
			}
		}
		s.giveWay(ctx, worker.Searched()-before)
	}
}

// giveWay pays for some work from the search's share, or else lets the reports go first.
func (s *Searcher) giveWay(ctx context.Context, worked time.Duration) {
	for p := s.node.Process; ; worked = 0 {
		d := s.node.Intake.Decision()
		if s.share.pay(p.Now(), worked, d.SearchShare) {
			return
		}
		if d.SearchSpare {
			loop.Sleep(ctx, p, 0)
			return
		}
		if !loop.Sleep(ctx, p, askEvery) {
			return
		}
	}
}

// share is the time for which workers may still keep their cores.
type share struct {
	mu       sync.Mutex
	left, at time.Duration
}

// mostSaved bounds what a share saves up or owes. A worker on a saturated node may wait nearly this long for its turn.
const mostSaved = 500 * time.Millisecond

// pay adds what so many cores have earned, takes what was worked, and reports whether any time is left.
func (s *share) pay(now, worked time.Duration, cores float64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	most := time.Duration(float64(mostSaved) * cores)
	s.left = max(min(s.left+time.Duration(float64(now-s.at)*cores), most)-worked, -most)
	s.at = now
	return s.left > 0
}
