package node

import (
	"cmp"
	"context"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/replica"
)

// riskTotals adds up the failed tag trials of this node's shards.
type riskTotals struct {
	mu     sync.Mutex
	trials uint64
	risk   float64
}

func (r *riskTotals) add(trials uint64, risk float64) (uint64, float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trials, r.risk = r.trials+trials, r.risk+risk
	return r.trials, r.risk
}

var version = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
})

func (n *Node) status(detail bool) *api.NodeStatus {
	d := n.disk.Load()
	s := &api.NodeStatus{
		Id: n.ID, Ready: n.Ready(), Version: version(), UptimeS: n.now().Seconds(),
		DiskFreeBytes: d.free, DiskTotalBytes: d.total, DiskFull: d.full, Alerts: slices.Concat(n.diskAlerts(), n.damageAlerts(), n.keptAlerts(), n.twinAlerts(), n.notices()),
		StationConnections: uint32(n.intake.Streams()),
	}
	n.Network.Describe(s)
	s.ReportsAcked, s.ReportsRefused = n.intake.Counts()
	s.FailedTagTrials, s.ExpectedWrong = n.risk.add(0, 0)
	s.CpuS, s.ResidentBytes = usage()
	s.HistoryIndexing = n.historian.Indexing()
	for group := range n.hosted {
		if h := n.hosted[group].Load(); h != nil {
			s.Replicas = append(s.Replicas, h.status())
		}
	}
	if detail {
		n.addDetail(s)
	}
	return s
}

func usage() (cpuSeconds float64, resident uint64) {
	var used syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &used) == nil {
		cpuSeconds = time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds()
	}
	memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(memory)
	return cpuSeconds, memory[0].Value.Uint64() - memory[1].Value.Uint64()
}

// reported is the replica's status as operators see it, in which a planned change of leader is no trouble.
func (h *hosted) reported() replica.Status {
	s := h.group.Status()
	if s.Outgoing != 0 {
		s.Leader, s.Ready, s.Waiting = s.Outgoing, true, ""
	}
	return s
}

func (h *hosted) status() *api.ReplicaStatus {
	numbers := func(ids []replica.NodeID) (out []uint32) {
		for _, id := range ids {
			out = append(out, uint32(id))
		}
		return out
	}
	g := h.reported()
	s := &api.ReplicaStatus{
		Group: uint32(h.number), Leader: uint32(g.Leader), Term: g.Term, Applied: g.Applied, Ready: g.Ready, Waiting: g.Waiting,
		Voters: numbers(g.Voters), Learners: numbers(g.Learners), LastTerm: g.LastTerm, LastIndex: g.LastIndex, Vouchable: g.Vouchable,
	}
	if h.shard != nil {
		sum := h.shard.summary.Load()
		s.Totals, s.Consumers, s.Damaged = sum.totals, sum.lags, h.shard.damaged()
		s.Trend = h.trend.Observe(h.node.now(), s)
	}
	return s
}

func (n *Node) addDetail(s *api.NodeStatus) {
	const most = 20
	s.Stations = n.intake.Stations()
	for _, led := range n.hostedShards() {
		if led.group.Status().Leading {
			s.WorstMeters = append(s.WorstMeters, led.summary.Load().worst...)
			s.RecentRecoveries = append(s.RecentRecoveries, led.recentRecoveries()...)
		}
	}
	slices.SortFunc(s.WorstMeters, api.WorstFirst)
	slices.SortFunc(s.RecentRecoveries, func(a, b *api.Reading) int { return cmp.Compare(b.TimeUnixMs, a.TimeUnixMs) })
	s.WorstMeters = s.WorstMeters[:min(shard.WorstListed, len(s.WorstMeters))]
	s.RecentRecoveries = s.RecentRecoveries[:min(most, len(s.RecentRecoveries))]
}

// peerService answers the other nodes.
type peerService struct {
	control.UnimplementedPeerServer
	n *Node
}

func (p peerService) GetTopology(context.Context, *api.GetTopologyRequest) (*api.Topology, error) {
	return p.n.layout.get(), nil
}

func (p peerService) GetStatus(_ context.Context, r *api.StatusRequest) (*api.NodeStatus, error) {
	return p.n.status(r.Detail), nil
}

// peer returns a node's control service, which may be this node's own.
func (n *Node) peer(id uint32) (control.PeerClient, error) {
	if id == n.ID {
		return selfClient{peerService{n: n}}, nil
	}
	if !n.mesh.Alive(id) {
		return nil, status.Errorf(codes.Unavailable, "node %d gets no answer from it", n.ID)
	}
	return n.Network.Peer(id, n.mesh.Epoch(id))
}

func (s adminService) GetStatus(ctx context.Context, r *api.StatusRequest) (*api.ClusterStatus, error) {
	return s.n.clusterStatus(ctx, r), nil
}

func (n *Node) clusterStatus(ctx context.Context, r *api.StatusRequest) *api.ClusterStatus {
	ctx, cancel := n.Process.WithTimeout(ctx, time.Second)
	defer cancel()
	cluster := &api.ClusterStatus{Topology: n.layout.get()}
	nodes := slices.DeleteFunc(slices.Clone(cluster.Topology.Nodes), func(n *api.Node) bool { return n.State == api.NodeState_NODE_STATE_REMOVED })
	cluster.Nodes = make([]*api.NodeStatus, len(nodes))
	calls := loop.NewGroup(n.Process)
	for i, node := range nodes {
		calls.Go(func() {
			peer, err := n.peer(node.Id)
			if err == nil {
				cluster.Nodes[i], err = peer.GetStatus(ctx, r)
			}
			if err != nil {
				cluster.Nodes[i] = &api.NodeStatus{Id: node.Id, Error: status.Convert(err).Message()}
			}
		})
	}
	_ = calls.Wait() // none of them fails
	return cluster
}
