// Package server is the shell around a node: the real clock, disk and sockets,
// TLS and who may connect, gRPC, and the health probes.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/node"
	"fernmoor.example/reweave/internal/node/roster"
	"fernmoor.example/reweave/internal/node/supply"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/pledges"
	"fernmoor.example/reweave/internal/store/protofile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Config is a server's settings. docs/operations.md describes them.
type Config struct {
	node.Settings
	Credential *pki.Credential
	Listen     string // by default, all interfaces at the port of the node's address
	HTTP       string // none if empty
	Logger     *slog.Logger
	Sweeping   leader.Sweeping // zero, but in a test
	// SilenceAfter is how long all stations may be silent before that is a problem.
	SilenceAfter time.Duration
}

// server is a node's node.Network.
type server struct {
	Config
	*peers
	gate    *gate
	roster  *roster.Roster
	refused refusals
	doorman doorman
	// node is nil until it is open.
	node atomic.Pointer[node.Node]
}

// Run serves until ctx ends, then hands its work to the other nodes.
func Run(ctx context.Context, cfg Config) error {
	id := cfg.Credential.Identity().NodeID()
	if id == 0 {
		return fmt.Errorf("the credential is for %s, and serving needs a node's", cfg.Credential.Identity())
	}
	s := &server{Config: cfg}
	s.Logger = cfg.Logger.With("node", id)
	stopHTTP, err := s.serveHTTP()
	if err != nil {
		return err
	}
	defer stopHTTP()
	n, err := node.Join(ctx, node.Config{
		Settings: cfg.Settings, ID: id, Cluster: cfg.Credential.ClusterID(), Logger: s.Logger, Sweeping: cfg.Sweeping,
		FS: vfs.System, Process: loop.System, Network: s, Cores: cores, CPUTime: cpuTime, Memory: memory(), MemoryUsed: memoryUsed,
		StorageKeys: cfg.Credential.StorageKeys, Supply: supply.OfProcess(cores, cpuTime),
	})
	s.doorman.close()
	if err != nil {
		return err
	}
	if pki.OfAnotherRestore(n.Topology().Revoked, cfg.Credential.Certificate()) {
		return fmt.Errorf("%s and the credential come from different restores: use the two that one `reweave restore` wrote, or an empty data directory", cfg.Dir)
	}
	_, port, _ := net.SplitHostPort(topology.Find(n.Topology(), id).Address)
	// Listening comes first: it fails if this node runs already, and it stops
	// peers from taking the node for dead while its log is read.
	listener, err := net.Listen("tcp", cmp.Or(cfg.Listen, ":"+port))
	if err != nil {
		return err
	}
	defer listener.Close()
	s.roster, err = roster.Open(vfs.System, cfg.Dir)
	if errors.Is(err, protofile.ErrCorrupt) {
		s.Logger.Warn("the other nodes will supply the roster again", "error", err)
	} else if err != nil {
		return err
	}
	s.gate, s.peers = newGate(n.Topology, s.roster), newPeers(cfg.Credential, n.Topology, n.Meet, listener.Addr())
	n.HangUp = s.hangUp
	if kept, err := pledges.Open(pledges.Path(pledges.Dir, n.Cluster, id)); err != nil {
		s.Logger.Warn("cannot keep marks in memory: after a restart this node will count as on an old disk", "error", err)
	} else {
		defer kept.Close()
		n.Marks = kept
	}
	if err := n.Open(); err != nil {
		return err
	}
	s.node.Store(n)
	s.Logger.Info("serving", "listen", listener.Addr().String(), "shards", len(topology.LiveShards(n.Topology())))
	return n.Run(ctx, s.paceCollector, s.governThreads, s.collapseHeap, s.watchCluster, s.keepRoster, n.KeepDays, func(life context.Context) { s.accept(life, listener) })
}

// TopologyChanged implements node.Network.
func (s *server) TopologyChanged() { s.gate.sweep(false) }
