// Package node joins the parts of one server: it listens, keeps the replicas
// that the topology gives it, carries requests to shard leaders, and watches its
// own health.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/search"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/server/feedserver"
	"fernmoor.example/reweave/internal/server/historian"
	"fernmoor.example/reweave/internal/server/intake"
	"fernmoor.example/reweave/internal/server/mesh"
	"fernmoor.example/reweave/internal/server/metrics"
)

// Config is a node's settings. docs/operations.md describes them.
type Config struct {
	Credential   *pki.Credential
	Dir          string
	Listen       string // by default, all interfaces at the port of the node's address
	HTTP         string // none if empty
	StationRate  int
	History      time.Duration
	HistoryBytes uint64 // 0 for a share of the disk
	KeptBytes    uint64 // the same
	DeadAfter    time.Duration
	Pulse        time.Duration
	Logger       *slog.Logger
}

// Node is one running server.
type Node struct {
	Config
	id     uint32
	start  time.Time
	format *frame.Format
	shards int // and so the number of the metadata group

	layout    *layout
	gate      *gate
	peers     *peers
	mesh      *mesh.Mesh
	view      *view
	courier   *courier
	roll      *rollCall
	host      *replica.Host
	intake    *intake.Intake
	pool      *search.Pool
	historian *historian.Historian
	feeds     *feedserver.Server
	metrics   *metrics.Node

	hosted    []atomic.Pointer[hosted] // by group; nil where there is no replica here
	wanted    []atomic.Bool            // by group: it has asked for this node's vote, and does not run here
	assembled atomic.Bool
	disk      atomic.Pointer[diskState]
	measuring sync.Mutex // the disk
	risk      riskTotals
	// The address prefixes of the meters in its own shards, and in all.
	ownPrefixes, fleet atomic.Pointer[prefixSet]

	ready    atomic.Bool
	unfit    atomic.Bool // to lead
	far      atomic.Bool // its network is much slower than its peers'
	stopping atomic.Bool
}

func (n *Node) now() time.Duration { return time.Since(n.start) }

// Run serves until ctx ends, then hands its work to the other nodes.
func Run(ctx context.Context, cfg Config) error {
	n := &Node{Config: cfg, id: cfg.Credential.Identity().NodeID(), start: time.Now()}
	if n.id == 0 {
		return fmt.Errorf("the credential is for %s, and serving needs a node's", cfg.Credential.Identity())
	}
	n.Logger = cfg.Logger.With("node", n.id)
	stopHTTP, err := n.serveHTTP()
	if err != nil {
		return err
	}
	defer stopHTTP()
	if n.layout, err = openLayout(ctx, n.Dir, n.Credential, n.Logger); err != nil {
		return err
	}
	top := n.layout.get()
	if n.format = frame.FormatOf(int(top.ReadingBytes)); n.format == nil {
		return fmt.Errorf("no frame holds the cluster's readings of %d bytes", top.ReadingBytes)
	}
	_, port, _ := net.SplitHostPort(topology.Find(top, n.id).Address)
	n.Listen = cmp.Or(n.Listen, ":"+port)
	// Listening comes first: it fails if this node runs already, and it stops
	// peers from taking the node for dead while its log is read.
	listener, err := net.Listen("tcp", n.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := n.assemble(listener.Addr()); err != nil {
		return err
	}
	return n.run(ctx, listener)
}

func (n *Node) assemble(local net.Addr) (err error) {
	n.shards = len(n.layout.get().Shards)
	n.hosted = make([]atomic.Pointer[hosted], n.shards+1)
	n.wanted = make([]atomic.Bool, n.shards+1)
	n.disk.Store(&diskState{})
	n.feeds = feedserver.New(feedserver.Config{Node: n.id, Shards: n.allShards(), Topology: n.layout.get, Replica: n.feedsOf})
	n.gate = newGate(n.layout)
	n.peers = newPeers(n.Credential, n.layout, local)
	n.metrics = metrics.New(func() *api.NodeStatus { return n.status(false) })
	n.mesh = mesh.New(mesh.Config{
		Dial: func(ctx context.Context, peer uint32) (net.Conn, error) {
			return n.peers.dial(ctx, peer, mesh.Protocol)
		},
		Deliver: n.deliver,
		Gone: func(peer uint32) {
			n.view.forget(peer)
			n.host.PeerGone(replica.NodeID(peer))
		},
	})
	n.view = newView(n.id, n.shards+1, n.mesh)
	n.courier = newCourier(n, n.shards+1)
	n.roll = newRollCall()
	n.intake = intake.New(intake.Config{
		Format: n.format, Shards: n.shards, StationRate: n.StationRate, Store: n.store,
		Servers: n.layout.servers, KeepsRadio: n.raised, Acked: n.metrics.Acked, Refused: n.metrics.Refused,
	})
	n.historian = n.newHistorian()
	n.pool = search.New(search.Config{
		Format: n.format, Shards: n.shards, Node: n.id, Workers: max(1, runtime.GOMAXPROCS(0)/2),
		Try: n.try, Resolve: n.resolve, Gatherer: n.view.gatherer, SendStray: n.sendStray, Seek: n.seek, SeekElsewhere: n.seekElsewhere,
		Busy: n.intake.Busy, Searched: n.metrics.Searched, Dropped: n.metrics.SearchDropped,
	})
	n.useLengths(n.layout.get())
	n.metrics.WatchWaiting(n.waitingBytes)
	n.host, err = replica.Open(replica.Config{
		ID: replica.NodeID(n.id), Dir: replicaDir(n.Dir), Transport: transport{n}, Logger: n.Logger, SideBytes: n.tableBytes,
		Wanted: n.want, Grown: func() { _ = n.measureDisk() }, // keepDisk reports a failure
	})
	return err
}

func replicaDir(dir string) string { return filepath.Join(dir, "replicas") }

func (n *Node) run(ctx context.Context, listener net.Listener) error {
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	n.assembled.Store(true)
	for _, group := range n.host.Stored() {
		if int(group) <= n.shards {
			n.startGroup(int(group))
		}
	}
	n.removeOrphanFeeds()
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){n.pulseStations, n.pulseLeaders, n.watch, n.place, n.keepDisk, n.mend, n.raiseLevel, n.followLengths, n.remind, n.pool.Run, n.historian.Run, n.metrics.Run, paceCollector} {
		loops.Go(func() { loop(life) })
	}
	loops.Go(func() { n.accept(life, listener) })
	n.Logger.Info("serving", "listen", listener.Addr().String(), "shards", n.shards)

	var failure error
	select {
	case <-ctx.Done():
		n.handOver()
	case failure = <-n.host.Failed():
	}
	end()
	n.mesh.SetPeers(nil)
	for group := range n.hosted {
		if h := n.hosted[group].Load(); h != nil {
			h.close()
		}
	}
	loops.Wait()
	n.Logger.Info("stopped")
	return errors.Join(failure, n.host.Close())
}

// handOver waits, for a bounded time, until this node leads nothing and its
// stations have left.
func (n *Node) handOver() {
	n.Logger.Info("handing over")
	n.stopping.Store(true)
	for deadline := n.now() + 5*time.Second; n.now() < deadline && n.view.anyFitPeer(); time.Sleep(20 * time.Millisecond) {
		if n.view.leading() == 0 && n.intake.Streams() == 0 {
			return
		}
	}
}

// every calls f at once and then at an interval, until ctx ends.
func every(ctx context.Context, interval time.Duration, f func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		f()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
