// Package node wires the parts of one server together, and starts and stops them.
// It has the world only through its Config, so a simulation can run it.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/sparetime"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/absence"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/admin"
	"fernmoor.example/reweave/internal/node/daybook"
	"fernmoor.example/reweave/internal/node/feedserver"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/node/lateanswers"
	"fernmoor.example/reweave/internal/node/layout"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/node/metrics"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/node/predictor"
	"fernmoor.example/reweave/internal/node/pulse"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/node/searcher"
	"fernmoor.example/reweave/internal/node/secondpass"
	"fernmoor.example/reweave/internal/node/steering"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// Node is one running server.
type Node struct {
	Config
	format *frame.Format

	layout   *layout.Layout
	metrics  *metrics.Node
	mesh     *mesh.Mesh
	router   *routing.Router
	intake   *intake.Intake
	spare    *sparetime.Budget
	searcher *searcher.Searcher
	replicas *hosted.Set
	feeds    *feedserver.Server
	pulse    *pulse.Pulse
	watcher  *steering.Watcher
	admin    *admin.Node
	surge    space.Surge
	tasks    []func(context.Context)
}

// Join returns a node that knows its topology. If its disk has none, it waits for another node's.
func Join(ctx context.Context, cfg Config) (*Node, error) {
	known, err := layout.Open(ctx, layout.Config{
		Dir: cfg.Dir, LogDir: hosted.LogDir(cfg.Dir), Node: cfg.ID, Cluster: cfg.Cluster, Ask: cfg.Network.AskTopology, FS: cfg.FS, Process: cfg.Process, Logger: cfg.Logger,
	})
	if err != nil {
		return nil, err
	}
	top := known.Get()
	n := &Node{Config: cfg, layout: known, format: frame.FormatOf(int(top.ReadingBytes))}
	if n.format == nil {
		return nil, fmt.Errorf("no frame holds the cluster's readings of %d bytes", top.ReadingBytes)
	}
	return n, nil
}

// Open builds the parts, each from those before it, and reads the node's log. If it succeeds, Run must follow.
func (n *Node) Open() (err error) {
	n.openFront()
	n.spare = sparetime.New(n.Process, n.intake.Spare(), n.Cores)
	others := &peers.Peers{Self: n.ID, Process: n.Process, Mesh: n.mesh, Router: n.router, Connect: n.Network.Peer}
	models := predictor.New(predictor.Config{
		FS: n.FS, Process: n.Process, Path: filepath.Join(n.Dir, "models"), Borrow: others.FullestModels, Logger: n.Logger,
		Cores: n.Cores, Spare: n.spare,
		Starting: func() bool { return n.WithoutModels || n.watcher.Assessment().Mustering },
		Erased:   func() []uint64 { return n.replicas.ErasedMeters() },
	})
	waitingBytes := cmp.Or(n.WaitingBytes, space.WaitingRoom(n.Memory))
	n.searcher = searcher.New(
		searcher.Node{Process: n.Process, Mesh: n.mesh, Router: n.router, Intake: n.intake, Predictor: models, Metrics: n.metrics},
		search.Config{Format: n.format, Shards: n.router.Map, Node: n.ID, Workers: n.searchWorkers(), MaxBytes: waitingBytes})
	n.feeds = feedserver.New(feedserver.Config{
		Process: n.Process, Node: n.ID, Shards: n.router.Shards, Topology: n.layout.Get, Cores: max(2, n.Cores), HangUp: n.HangUp, CheckShard: others.CheckShard,
		ForwardingChanged: n.intake.TellForwarding,
		Spare:             n.spare,
		TypesOf: func(ctx context.Context, origins []record.Origin) ([]string, error) {
			return n.admin.TypesOf(ctx, origins)
		},
		LabelsOf: func(ctx context.Context, euis []uint64) ([]cold.Label, error) {
			return n.admin.LabelsForFeeds(ctx, euis)
		},
		NewTicket: func(ctx context.Context) *commandpb.Ticket { return n.admin.NewConsumerTicket(ctx) },
		Replica:   func(shard uint32) (*feedserver.Replica, error) { return n.replicas.Feeds(shard) },
	})
	keys, followKeys := n.openKeyring()
	n.replicas, err = hosted.Open(hosted.Config{
		ID: n.ID, Dir: n.Dir, Format: n.format, FS: n.FS, Process: n.Process, Logger: n.Logger,
		Retention: n.Retention, RetentionBytes: n.RetentionBytes, KeptBytes: n.KeptBytes, WaitingBytes: waitingBytes, FeedSegmentBlocks: n.FeedSegmentBlocks, RecentBytes: n.RecentBytes, Exit: n.Exit,
		Sweeping: n.Sweeping, Limits: n.Limits, Inspect: n.Inspect, FleetKey: n.FleetKey,
		Layout: n.layout, Router: n.router, Peers: others, Pool: n.searcher.Pool(), Arrivals: n.searcher.Arrivals(), Predictor: models, Metrics: n.metrics,
		Applied: n.feeds.Applied, Spare: n.spare, Strained: func() bool { return n.intake.Decision().ShortOfCPU }, Keys: keys,
	}, replica.Config{
		Transport: transport{n.mesh, n.Network, n.feeds}, Pledges: n.Marks, KeepVote: n.KeepVote, Cores: n.Cores, Spare: n.spare, DiskBytes: n.LogSizedFor,
		Lost: func(peer replica.NodeID) bool { return !n.mesh.Alive(uint32(peer)) },
		RoundTrip: func(peer replica.NodeID) time.Duration {
			trip, _ := n.mesh.RoundTrip(uint32(peer))
			return trip
		},
		Zone: func(id replica.NodeID) string { return topology.Find(n.layout.Get(), uint32(id)).GetZone() },
		TakenEra: func(group replica.GroupID, empty bool) uint64 {
			return topology.TakenEra(n.layout.Get(), int(group), empty)
		},
	})
	if err != nil {
		return err
	}
	n.metrics.WatchLevel(n.intake.Level)
	n.metrics.WatchWaiting(n.replicas.WaitingBytes)
	n.metrics.WatchPlainRepair(n.replicas.RepairTrials, n.intake.CRCsDropped)
	n.metrics.WatchConformantRepair(n.replicas.ConformantRepairs)
	n.pulse = pulse.New(n.phases())

	steered := steering.Node{
		ID: n.ID, Process: n.Process, Logger: n.Logger, Memory: n.Memory, MostReplicas: n.mostReplicas, MemoryFull: func() bool { return n.admin.MemoryFull() },
		Layout: n.layout, Mesh: n.mesh, Router: n.router, Intake: n.intake, Pool: n.searcher.Pool(), Replicas: n.replicas, Metrics: n.metrics,
		CPUTime: n.CPUTime, Supply: n.Supply, ReviewSearch: n.searcher.Review,
	}
	steered.UseFormats(n.layout.Get())
	n.watcher = steering.NewWatcher(steered)
	placer := &steering.Placer{Node: steered, Watcher: n.watcher, Absences: absence.NewJudge(n.DeadAfter), TopologyChanged: n.Network.TopologyChanged}
	splitter := &steering.Splitter{Node: steered, Peers: others}
	dropper := &steering.Dropper{Node: steered, Peers: others}
	again := secondpass.New(secondpass.Node{
		ID: n.ID, Format: n.format, Process: n.Process, Logger: n.Logger, Layout: n.layout, Router: n.router, Peers: others, Replicas: n.replicas,
		Pool: n.searcher.Pool(), Index: models.Index, Lengths: n.intake.Lengths, Searchers: n.searchWorkers(), Cores: n.Cores, Level: n.intake.Level, Spare: n.spare, Dropped: n.searcher.Dropped,
	})
	n.admin = &admin.Node{
		ID: n.ID, Format: n.format, Process: n.Process, Logger: n.Logger,
		Layout: n.layout, Mesh: n.mesh, Router: n.router, Peers: others, Intake: n.intake, Predictor: models, Replicas: n.replicas, SecondPass: again,
		Days: daybook.In(n.FS, n.Dir), Memory: n.Memory, FleetKey: n.FleetKey,
		Assessment: n.watcher.Assessment, PlacementAlerts: func() []string { return slices.Concat(placer.Alerts(), splitter.Alerts(), dropper.Alerts()) }, Describe: n.Network.Describe,
		ReadersMissingSplits: n.feeds.ReadersMissingSplits, Forwarders: n.feeds.Forwarders, SpareMemory: n.spareMemory, MostReplicas: n.mostReplicas,
	}
	others.Own = admin.PeerService{Node: n.admin}

	n.tasks = append(n.tasks, hosted.Upkeep(n.replicas)...)
	n.tasks = append(n.tasks, n.pulse.Run, n.feeds.Run, n.watcher.Run, placer.Run, splitter.Run, dropper.Run, steered.FollowFormats, steered.RemindOfRecovery,
		models.Run, func(ctx context.Context) { loop.Every(ctx, n.Process, time.Second, n.metrics.Look) })
	n.tasks = append(n.tasks, followKeys, again.Run, again.MeasureReach, n.layout.Run, func(ctx context.Context) {
		n.layout.Seek(ctx, func() bool {
			return len(n.router.Alive()) == 0 || n.router.Leader(topology.MetadataGroup(n.layout.Get())).Node == 0
		})
	})
	for range n.searchWorkers() {
		n.tasks = append(n.tasks, n.searcher.Work, n.searcher.Help)
	}
	return nil
}

// openFront builds the way from the stations to the leaders. What it calls of later parts, it calls only once the node runs.
func (n *Node) openFront() {
	n.metrics = metrics.New(func() *api.NodeStatus { return n.admin.Status(&api.StatusRequest{}) })
	n.mesh = mesh.New(mesh.Config{
		Process: n.Process,
		Dial: func(ctx context.Context, peer uint32) (net.Conn, error) {
			return n.Network.Dial(ctx, peer, mesh.Protocol)
		},
		Deliver: n.deliver,
		Gone: func(peer uint32) {
			n.router.Forget(peer)
			n.replicas.Host().PeerGone(replica.NodeID(peer))
		},
	})
	n.router = routing.New(routing.Config{
		Process: n.Process, Mesh: n.mesh, Self: n.ID, Topology: n.layout.Get, Rerouted: func() { n.pulse.Rerouted() },
		Accept: func(r routing.Request, group int) bool { return n.replicas.Accept(r, group, n.pulse.Idle()) },
		SoleVoter: func(group int) bool {
			g := n.replicas.Get(group)
			return g != nil && slices.Equal(g.Reported().Voters, []replica.NodeID{replica.NodeID(n.ID)})
		},
	})
	late := lateanswers.New(lateanswers.Node{Process: n.Process, Shards: n.router.Map, Execute: n.router.Execute})
	n.tasks = append(n.tasks, late.Run)
	n.intake = intake.New(intake.Config{
		Process: n.Process, TimeOfDay: n.mesh.AgreedTime, Format: n.format, Shards: n.router.Map, Cores: max(2, n.Cores), StationRate: n.StationRate, Store: n.router.Store,
		Leader:  func(shard int) uint32 { return n.router.Leader(shard).Node },
		Servers: n.layout.Servers, SameZone: func() []string { return topology.SameZone(n.layout.Get(), n.ID) },
		Acked: n.metrics.Acked, Refused: n.metrics.Refused, LateAnswers: late.Add,
		Forwarding: func() api.Forwarding { return n.feeds.Forwarding() },
		AddSignals: n.addSignals, NextPulse: func() (in, period time.Duration) { return n.pulse.Next() },
	})
}

// Idle reports whether next to no reports come.
func (n *Node) Idle() bool { return n.pulse.Idle() }

// Quickened signals that reports have begun to come faster, or are about to.
func (n *Node) Quickened() <-chan struct{} { return n.pulse.Quickened() }

// Pressed reports whether the node has work waiting for all its cores.
func (n *Node) Pressed() bool {
	return !n.watcher.Assessment().Started || n.Importing() || n.intake.Level() >= admit.Batch
}

// addSignals tells the overload controller what the intake does not know.
func (n *Node) addSignals(s *admit.Signals) {
	s.SearchWait, s.Searched = n.searcher.Load()
	wait := n.watcher.Assessment().Wait
	s.CPUWait, s.IOWait = wait.CPU, wait.Disk+wait.Link
	if s.CPU = s.Now * time.Duration(n.Cores); n.CPUTime != nil {
		s.CPU, s.Cores = n.CPUTime(), n.Cores
	}
}

// atLeast returns a function that reports whether the overload controller has reached a level.
func (n *Node) atLeast(level admit.Level) func() bool {
	return func() bool { return n.intake.Level() >= level }
}

// searchWorkers is how many the search usually has: one for every two cores.
func (n *Node) searchWorkers() int { return max(1, n.Cores/2) }

// Importing reports whether meters are being registered in bulk.
func (n *Node) Importing() bool { return n.replicas.Importing() }

// memoryNeeded is 0 if it is unknown. It counts what meters that were registered have yet to take, or an import could pass what fits.
func (n *Node) memoryNeeded() uint64 {
	if n.MemoryUsed == nil || n.MemoryUsed() == 0 {
		return 0
	}
	return n.MemoryUsed() + n.replicas.BytesToCome()
}

func (n *Node) mostReplicas() uint32 {
	lasting := n.surge.Lasting(n.Process.Now(), n.Memory, n.replicas.Sessions(), n.memoryNeeded())
	return space.MostReplicas(n.Memory, lasting, len(n.replicas.Live()))
}

func (n *Node) wide() bool {
	top := n.layout.Get()
	return len(top.Nodes) >= pulse.WideFrom && levels.Level(top.Level).Has(levels.WidePulse)
}

func (n *Node) phases() pulse.Config {
	return pulse.Config{
		Process: n.Process, Period: n.Pulse, Strained: n.atLeast(admit.Batch), Self: n.ID, Living: n.router.Living,
		Answered: n.intake.Answered(), RoundTrip: n.mesh.RoundTrip, Rouse: n.intake.Rouse, Searching: n.searcher.Pool().Searching,
		BehindAt: n.replicas.BehindAt, Rebuilt: n.replicas.Rebuilt, Wide: n.wide,
		Prompt: func() bool { return n.feeds.Forwarding() != api.Forwarding_FORWARDING_NONE },
		Gather: func() int {
			defer n.router.SendNotes()
			defer n.searcher.SendWanted()
			return n.intake.Gather()
		},
		Tell: func(stamp []byte, period time.Duration, steady bool) {
			if stamp != nil {
				n.mesh.Broadcast(mesh.Gathered, stamp, false)
			}
			n.mesh.Seal(period, steady)
		},
		Propose: func(turn pulse.Turn) {
			n.router.Pulse()
			n.replicas.Pulse(turn)
		},
		Answer: func() {
			n.intake.Answer()
			n.searcher.Pool().Pulse() // after the receipts, being less urgent
		},
	}
}

// Run serves until ctx ends, then hands its work to the other nodes. The caller's
// own tasks run beside the node's, and must return when the context given to them ends.
func (n *Node) Run(ctx context.Context, tasks ...func(context.Context)) error {
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	n.replicas.StartStored()
	// A task may accept a connection before the placer's first round, and the mesh hangs up on strangers.
	n.mesh.SetPeers(topology.Peers(n.layout.Get(), n.ID))
	tasks = append(tasks, n.tasks...)
	running := loop.NewGroup(n.Process)
	for _, task := range tasks {
		running.Go(func() { task(life) })
	}

	failure := n.awaitFailure(ctx)
	if failure == nil {
		n.watcher.HandOver(life)
	}
	end()
	n.replicas.CloseFeeds()
	_ = running.Wait()   // none of them fails
	n.mesh.SetPeers(nil) // after the placer, which would set them again
	n.Logger.Info("stopped")
	return errors.Join(failure, n.replicas.Host().Close())
}

// awaitFailure returns why this node or one of its groups cannot run at all, or nil when ctx ends.
func (n *Node) awaitFailure(ctx context.Context) error {
	for ticker := loop.NewTicker(n.Process, timing.Watch); ticker.Wait(ctx, nil); {
		select {
		case err := <-n.replicas.Host().Failed():
			return err
		default:
		}
		if err := n.layout.Failure(); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) spareMemory() *uint64 { return space.SpareMemory(n.Memory, n.memoryNeeded()) }
