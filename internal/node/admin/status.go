package admin

import (
	"bytes"
	"cmp"
	"context"
	"runtime/metrics"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/release"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
)

func usage() (cpuSeconds float64, resident uint64) {
	var used syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &used) == nil {
		cpuSeconds = time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds()
	}
	if self, err := procfs.Self(); err == nil {
		if stat, err := self.Stat(); err == nil {
			return cpuSeconds, uint64(stat.ResidentMemory())
		}
	}
	// The runtime's own count misses what the kernel has added to its pages.
	memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(memory)
	return cpuSeconds, memory[0].Value.Uint64() - memory[1].Value.Uint64()
}

// GetStatus implements peerpb.PeerServer.
func (p PeerService) GetStatus(_ context.Context, r *api.StatusRequest) (*api.NodeStatus, error) {
	return p.Status(r), nil
}

// GetStatus implements api.AdminServer.
func (s Service) GetStatus(ctx context.Context, r *api.StatusRequest) (*api.ClusterStatus, error) {
	cluster := s.clusterStatus(ctx, r)
	s.askGoBetweens(ctx, r, cluster.Nodes)
	disconnectSilent(cluster.Nodes, s.Process.Wall())
	return cluster, nil
}

// disconnectSilent is for the stations whose agents run and whose gateways do not. An agent tells only one node
// of that, and keeps a standby at another. A gateway that has just reported is served by some other agent.
func disconnectSilent(nodes []*api.NodeStatus, now time.Time) {
	const lately = time.Minute
	silent, reporting := map[uint64]bool{}, map[uint64]bool{}
	for _, n := range nodes {
		for _, s := range n.Stations {
			silent[s.Station] = silent[s.Station] || s.ForwarderSilent
			reporting[s.Station] = reporting[s.Station] || now.Sub(time.UnixMilli(s.LastReportUnixMs)) < lately
		}
	}
	for _, n := range nodes {
		for _, s := range n.Stations {
			s.Connected = s.Connected && (!silent[s.Station] || reporting[s.Station])
		}
	}
}

// askGoBetweens fills in the nodes that this one does not hear, by way of one that does.
func (s Service) askGoBetweens(ctx context.Context, r *api.StatusRequest, nodes []*api.NodeStatus) {
	direct, calls := slices.Clone(nodes), loop.NewGroup(s.Process)
	for i, missing := range direct {
		if missing.Error == "" || s.hears(missing.Id) {
			continue
		}
		hears := func(n *api.NodeStatus) bool {
			return n.Error == "" && n.Id != s.ID && !slices.Contains(n.Unheard, missing.Id)
		}
		if via := slices.IndexFunc(direct, hears); via >= 0 {
			calls.Go(func() {
				if relayed, err := peers.Ask(ctx, s.Peers, direct[via].Id, peerpb.PeerClient.RelayStatus, &peerpb.RelayStatusRequest{Node: missing.Id, Request: r}); err == nil && (relayed.Error == "" || relayed.Slow != nil) {
					nodes[i] = relayed
				}
			})
		}
	}
	_ = calls.Wait() // none of them fails
}

// hears reports whether the link to a peer is neither cut nor choked.
func (n *Node) hears(peer uint32) bool { return n.Mesh.Alive(peer) && !n.Router.Choked(peer) }

// RelayStatus implements peerpb.PeerServer.
func (p PeerService) RelayStatus(ctx context.Context, r *peerpb.RelayStatusRequest) (*api.NodeStatus, error) {
	return p.Peers.Status(ctx, r.Node, cmp.Or(r.Request, new(api.StatusRequest))), nil
}

func (s Service) clusterStatus(ctx context.Context, r *api.StatusRequest) *api.ClusterStatus {
	cluster := &api.ClusterStatus{Topology: s.Layout.Get()}
	nodes := slices.DeleteFunc(slices.Clone(cluster.Topology.Nodes), func(n *api.Node) bool { return n.State == api.NodeState_NODE_STATE_REMOVED })
	cluster.Nodes = make([]*api.NodeStatus, len(nodes))
	calls := loop.NewGroup(s.Process)
	for i, node := range nodes {
		calls.Go(func() { cluster.Nodes[i] = s.Peers.Status(ctx, node.Id, r) })
	}
	_ = calls.Wait() // none of them fails
	return cluster
}

// Status describes this node.
func (n *Node) Status(r *api.StatusRequest) *api.NodeStatus {
	d := n.Replicas.Disk()
	s := &api.NodeStatus{
		Id: n.ID, Ready: n.Assessment().Ready, Version: release.Version(), UptimeS: n.Process.Now().Seconds(),
		DiskFreeBytes: d.Free, DiskTotalBytes: d.Total, DiskFull: d.Full, Alerts: slices.Concat(hosted.Alerts(n.Replicas), n.notices()),
		StationConnections: uint32(n.Intake.Streams()), Level: levels.Newest, ClusterLevel: n.Layout.Get().GetLevel(),
	}
	s.NowUnixMs = n.Process.Wall().UnixMilli()
	s.ReportsAcked, s.ReportsRefused = n.Intake.Counts()
	s.FailedTagTrials, s.ExpectedWrong = n.Replicas.Risk()
	s.FailedMicTrials = n.Replicas.FailedMICTrials()
	s.Unheard = slices.DeleteFunc(topology.Peers(n.Layout.Get(), n.ID), n.hears)
	s.CpuS, s.ResidentBytes = usage()
	s.Pace = n.pace()
	s.ReadersMissingSplits, s.Forwarders, s.SpareMemoryBytes = n.ReadersMissingSplits(), n.Forwarders(), n.SpareMemory()
	s.HistoryIndexing, s.SecondPass, s.Backlog = n.Predictor.Indexing(), n.SecondPass.Status(), n.Intake.Backlog()
	for h := range n.Replicas.All() {
		s.Replicas = append(s.Replicas, h.Status())
	}
	for _, shard := range n.Replicas.Shards() {
		s.TroubledMeters = append(s.TroubledMeters, shard.Troubled()...)
	}
	s.TroubledMeters = api.MostTroubled(s.TroubledMeters)
	if r.Detail {
		n.addDetail(s)
	}
	n.Describe(r, s)
	return s
}

func (n *Node) pace() *api.Pace {
	a := n.Assessment()
	return &api.Pace{
		CpuWaitS: a.Wait.CPU.Seconds(), DiskWaitS: a.Wait.Disk.Seconds(), LinkWaitS: a.Wait.Link.Seconds(), Relief: a.Relief.Proto(),
		CoresUsed: a.Cores.Used, CoresAvailable: a.Cores.Available, MemoryBytes: n.Memory,
	}
}

func (n *Node) addDetail(s *api.NodeStatus) {
	const most = 20
	s.Stations = n.Intake.Stations()
	for _, led := range n.Replicas.Shards() {
		if led.Replica.Status().Leading {
			s.WorstMeters = append(s.WorstMeters, led.Worst()...)
			s.RecentRecoveries = append(s.RecentRecoveries, recentRecoveries(led)...)
		}
	}
	slices.SortFunc(s.WorstMeters, api.WorstFirst)
	slices.SortFunc(s.RecentRecoveries, func(a, b *api.Reading) int { return cmp.Compare(b.TimeUnixMs, a.TimeUnixMs) })
	s.WorstMeters = s.WorstMeters[:min(stats.WorstListed, len(s.WorstMeters))]
	s.RecentRecoveries = s.RecentRecoveries[:min(most, len(s.RecentRecoveries))]
}

// notices are the alerts about what harms nothing yet.
func (n *Node) notices() (alerts []string) {
	if n.MemoryFull() {
		alerts = append(alerts, "Its memory is nearly full, so the cluster takes no meters or new keys, and their frames wait for at most 72 hours. Give it more memory, or add a node.")
	}
	return slices.Concat(alerts, n.PlacementAlerts(), hosted.SetAsideNotice(n.Replicas))
}

// recentRecoveries returns the recovered readings among the shard's last few. A status must not wait for the disk, which it may have to call hung.
func recentRecoveries(s *hosted.Shard) (recovered []*api.Reading) {
	const last = 100
	reader, end := s.Readings.NewReader(), s.Readings.End()
	for at := end - min(end, last); at < end; {
		run := reader.Recent(at)
		if run.End <= at {
			break
		}
		for offset, stored := range run.All() {
			if reading, err := new(record.Decoder).Reading(s.Readings.Numbered().Forks().Offset(offset), bytes.Clone(stored)); err == nil && reading.Recovered && !s.Erased().HasReading(offset, stored) {
				recovered = append(recovered, reading)
			}
		}
		at = run.End
	}
	return recovered
}
