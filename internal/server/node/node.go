// Package node joins the parts of one server: it keeps the replicas that the
// topology gives it, carries requests to shard leaders, and watches its own
// health. It has the world only through its Config, so a simulation can run it.
package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/fitness"
	"fernmoor.example/reweave/internal/core/search"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/server/feedserver"
	"fernmoor.example/reweave/internal/server/historian"
	"fernmoor.example/reweave/internal/server/intake"
	"fernmoor.example/reweave/internal/server/mesh"
	"fernmoor.example/reweave/internal/server/metrics"
	"fernmoor.example/reweave/internal/server/pulse"
	"fernmoor.example/reweave/internal/server/routing"
)

// Node is one running server.
type Node struct {
	Config
	format *frame.Format
	shards int // and so the number of the metadata group

	layout    *layout
	mesh      *mesh.Mesh
	router    *routing.Router
	pulse     *pulse.Pulse
	searcher  *searcher
	host      *replica.Host
	intake    *intake.Intake
	pool      *search.Pool
	historian *historian.Historian
	feeds     *feedserver.Server
	metrics   *metrics.Node

	// ticketBase keeps one start of a node from taking another's clock for its own.
	ticketBase uint64

	hosted    []atomic.Pointer[hosted] // by group; nil where there is no replica here
	wanted    []atomic.Bool            // by group: it has asked for this node's vote, and does not run here
	disk      atomic.Pointer[diskState]
	measuring sync.Mutex // the disk
	risk      riskTotals
	// The address prefixes of the meters in its own shards, and in all.
	ownPrefixes, fleet atomic.Pointer[prefixSet]

	assessment atomic.Pointer[fitness.Assessment]
	stopping   atomic.Bool
}

func (n *Node) now() time.Duration { return n.Process.Now() }

// Join returns a node that knows its topology. If its disk has none, it waits for another node's.
func Join(ctx context.Context, cfg Config) (n *Node, err error) {
	n = &Node{Config: cfg, ticketBase: cfg.Process.Uint64() >> 1}
	n.assessment.Store(&fitness.Assessment{Unfit: "starting"})
	if n.layout, err = openLayout(ctx, cfg); err != nil {
		return nil, err
	}
	readingBytes := n.layout.get().ReadingBytes
	n.format = frame.FormatOf(int(readingBytes))
	if n.format == nil {
		return nil, fmt.Errorf("no frame holds the cluster's readings of %d bytes", readingBytes)
	}
	return n, nil
}

// Open reads the node's log. If it succeeds, Run must follow.
func (n *Node) Open() (err error) {
	n.shards = len(n.layout.get().Shards)
	n.hosted = make([]atomic.Pointer[hosted], n.shards+1)
	n.wanted = make([]atomic.Bool, n.shards+1)
	n.disk.Store(&diskState{})
	n.metrics = metrics.New(func() *api.NodeStatus { return n.status(false) })
	n.mesh = mesh.New(mesh.Config{
		Process: n.Process,
		Dial: func(ctx context.Context, peer uint32) (net.Conn, error) {
			return n.Network.Dial(ctx, peer, mesh.Protocol)
		},
		Deliver: n.deliver,
		Gone: func(peer uint32) {
			n.router.Forget(peer)
			n.host.PeerGone(replica.NodeID(peer))
		},
	})
	n.router = routing.New(routing.Config{Process: n.Process, Mesh: n.mesh, Self: n.ID, Groups: n.shards + 1, Accept: n.accept})
	n.feeds = feedserver.New(feedserver.Config{Process: n.Process, Node: n.ID, Shards: n.router.Shards(), Topology: n.layout.get, Replica: n.feedsOf})
	n.intake = intake.New(intake.Config{
		Process: n.Process, Format: n.format, Shards: n.shards, StationRate: n.StationRate, Store: n.router.Store,
		Servers: n.layout.servers, KeepsRadio: n.raised, Acked: n.metrics.Acked, Refused: n.metrics.Refused,
	})
	n.historian = n.newHistorian()
	n.searcher = &searcher{process: n.Process, mesh: n.mesh, router: n.router, intake: n.intake, historian: n.historian, metrics: n.metrics}
	n.pool = n.searcher.open(search.Config{Format: n.format, Shards: n.shards, Node: n.ID, Workers: n.SearchWorkers, MaxBytes: waitingRoom(n.Memory)})
	n.pulse = pulse.New(n.phases())
	n.useLengths(n.layout.get())
	n.metrics.WatchWaiting(n.waitingBytes)
	n.host, err = replica.Open(replica.Config{
		ID: replica.NodeID(n.ID), Dir: replicaDir(n.Dir), Transport: transport{n}, Logger: n.Logger, SideBytes: n.tableBytes, Marks: n.Marks, DiskBytes: n.LogSizedFor,
		FS: n.FS, Process: n.Process, Wanted: n.want, Grown: func() { _ = n.measureDisk() }, // survey reports a failure
	})
	return err
}

func (n *Node) phases() pulse.Config {
	return pulse.Config{
		Process: n.Process, Period: n.Pulse, Strained: n.intake.Strained, Self: n.ID, Living: n.router.Living,
		Answered: n.intake.Answered(), Beat: n.feeds.Beat, BeatEvery: feedserver.BeatEvery,
		Gather: func() {
			n.intake.Gather()
			n.mesh.Broadcast(mesh.Gathered, nil)
		},
		Propose: func() {
			n.router.Pulse()
			for group := range n.hosted {
				if h := n.hosted[group].Load(); h != nil {
					h.pulse()
				}
			}
		},
		Answer: func() {
			n.intake.Answer()
			n.pool.Pulse() // after the receipts, being less urgent
		},
	}
}

func replicaDir(dir string) string { return filepath.Join(dir, "replicas") }

// Run serves until ctx ends, then hands its work to the other nodes. The caller's
// own tasks run beside the node's, and must return when the context given to them ends.
func (n *Node) Run(ctx context.Context, tasks ...func(context.Context)) error {
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	for _, group := range n.host.Stored() {
		if int(group) <= n.shards {
			n.startGroup(int(group))
		}
	}
	n.removeOrphanFeeds()
	tasks = append(tasks, n.pulse.RunStations, n.pulse.RunLeaders, n.watch, n.place, n.survey, n.trimFeeds, n.followConfirmations, n.mend,
		n.raiseLevel, n.followLengths, n.remind, n.historian.Run, n.countMetrics, n.tick)
	for range n.SearchWorkers {
		tasks = append(tasks, n.searcher.work)
	}
	running := loop.NewGroup(n.Process)
	for _, task := range tasks {
		running.Go(func() { task(life) })
	}

	failure := n.awaitFailure(ctx)
	if failure == nil {
		n.handOver(life)
	}
	end()
	for group := range n.hosted {
		if h := n.hosted[group].Load(); h != nil {
			h.close()
		}
	}
	_ = running.Wait()   // none of them fails
	n.mesh.SetPeers(nil) // after the placer, which would set them again
	n.Logger.Info("stopped")
	return errors.Join(failure, n.host.Close())
}

// awaitFailure returns why a group cannot run at all, or nil when ctx ends.
func (n *Node) awaitFailure(ctx context.Context) error {
	for loop.Sleep(ctx, n.Process, timing.Watch) {
		select {
		case err := <-n.host.Failed():
			return err
		default:
		}
	}
	return nil
}

// handOver waits, for a bounded time, until this node leads nothing and its
// stations have left.
func (n *Node) handOver(ctx context.Context) {
	n.Logger.Info("handing over")
	n.stopping.Store(true)
	for deadline := n.now() + timing.HandOver; n.now() < deadline && fitness.AnyFit(n.router.Alive()); {
		if len(n.router.Claims()) == 0 && n.intake.Streams() == 0 {
			return
		}
		loop.Sleep(ctx, n.Process, 20*time.Millisecond)
	}
}

func (n *Node) tick(ctx context.Context) {
	loop.Every(ctx, n.Process, timing.ShardTick, func() {
		for group := range n.hosted {
			if h := n.hosted[group].Load(); h != nil {
				h.tick()
			}
		}
	})
}

func (n *Node) countMetrics(ctx context.Context) {
	loop.Every(ctx, n.Process, time.Second, n.metrics.Look)
}
