// Package searcher runs a search.Pool, and connects it to the shards and the other nodes.
package searcher

import (
	"sync/atomic"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/node/metrics"
	"fernmoor.example/reweave/internal/node/predictor"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// Node is the parts of a node that the search uses.
type Node struct {
	Process   loop.Process
	Mesh      *mesh.Mesh
	Router    *routing.Router
	Intake    *intake.Intake
	Predictor *predictor.Predictor
	Metrics   *metrics.Node
}

// Searcher is one node's.
type Searcher struct {
	node         Node
	cfg          search.Config
	pool         *search.Pool
	due, late    chan struct{} // wake a usual worker, and a further one
	share        share
	searched     atomic.Int64 // a time.Duration, summed over the usual workers
	untriedAgain atomic.Uint64
	straysQueued atomic.Bool
	wanted       wanted
}

// New fills in the functions that cfg lacks.
func New(node Node, cfg search.Config) *Searcher {
	s := &Searcher{node: node, due: loop.NewBell(), late: loop.NewBell()}
	s.wanted.asks.Store(new([]ask))
	cfg.Now, cfg.Wake, cfg.Level = s.node.Process.Now, func() { loop.Signal(s.due) }, s.node.Intake.Level
	cfg.Try, cfg.Resolve, cfg.Gatherer, cfg.SendStray = s.try, s.node.Router.Resolve, s.node.Router.Gatherer, s.sendStray
	cfg.Seek, cfg.Refer, cfg.Arrivals = s.Seek, s.refer, arrivals.Within(cfg.MaxBytes/8)
	cfg.Partial, cfg.Advertise, cfg.Reroutes = s.wanted.partial, s.advertise, s.node.Router.Reroutes
	cfg.Predicts, cfg.Lengths = s.node.Predictor.Predicts, s.node.Intake.Lengths
	cfg.Searched, cfg.Dropped = s.node.Metrics.Searched, s.node.Metrics.SearchDropped
	s.cfg, s.pool = cfg, search.New(cfg)
	s.node.Metrics.WatchYields(s.pool.Yields)
	return s
}

// Dropped counts the searches of second passes that have been left out, or whose candidates found no leader,
// and the times when strays may have missed their siblings, or referrals their shards.
func (s *Searcher) Dropped() uint64 {
	return s.pool.DroppedAgain() + s.untriedAgain.Load() + uint64(s.node.Router.Reroutes()) + s.node.Router.LostNotes()
}

// Pool returns the copies that wait.
func (s *Searcher) Pool() *search.Pool { return s.pool }

// Arrivals returns where the node's replicas note the frames that they deliver.
func (s *Searcher) Arrivals() *arrivals.Table { return s.cfg.Arrivals }

func (s *Searcher) try(number int, candidates *peerpb.Candidates, found func(finding []byte)) {
	again := candidates.Again
	s.node.Router.Try(number, candidates, func(finding []byte, ok bool) {
		if !ok {
			if s.node.Metrics.SearchDropped(); again {
				s.untriedAgain.Add(1)
			}
		} else if len(finding) > 0 {
			found(finding)
		}
	})
}

func (s *Searcher) sendStray(to uint32, stray *peerpb.Stray) {
	s.node.Router.Enclose(to, mesh.Stray, commandpb.Encode(stray))
	s.straysQueued.Store(true)
}

// Gather takes another node's stray.
func (s *Searcher) Gather(from uint32, stray *peerpb.Stray) {
	for r := range record.Reports(stray.Report) {
		if r.Layout(s.cfg.Format) != nil {
			s.pool.Add(search.CopyOf(from, stray, r, nil))
		}
	}
}
