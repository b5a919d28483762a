package steering

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/absence"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// Placer makes this node's replicas and leaderships follow the topology. It never waits for the disk or a peer.
type Placer struct {
	Node
	Watcher  *Watcher
	Absences *absence.Judge
	// TopologyChanged is called for each new one.
	TopologyChanged func()

	top     *api.Topology
	weights map[uint32]int // of the fit nodes, as leaders was computed for them
	leaders []uint32
	heirs   map[uint32][]uint32 // what leaders would be without a node
	chosen  time.Duration       // when that was
	marking loop.Lock           // held while a node's state is being changed

	alerts atomic.Pointer[[]string]
}

// Run places until ctx ends.
func (p *Placer) Run(ctx context.Context) {
	p.marking = loop.NewLock(1)
	loop.Every(ctx, p.Process, timing.Place, func() { p.Step(ctx) })
}

// Step is one round of Run.
func (p *Placer) Step(ctx context.Context) {
	p.Replicas.StartOrphans()
	top, alive := p.Layout.Get(), p.Router.Alive()
	changed := top != p.top
	if p.top != nil && top.History() != p.top.History() {
		p.shutOutLost(top)
	}
	p.top = top
	if changed {
		p.meetPeers()
		p.TopologyChanged()
		p.Intake.SetBarred(topology.Barred(top))
	}
	p.followAbsences(ctx, alive)
	weights := p.followFitness(alive)
	if len(weights) == 0 && p.Replicas.Disk().Full { // if all are full, they share the work
		for _, node := range append(slices.Collect(maps.Keys(alive)), p.ID) {
			weights[node] = fitness.FullWeight
		}
	}
	if changed || !maps.Equal(weights, p.weights) {
		p.weights, p.leaders = weights, topology.WeighedLeaders(top, func(node uint32) int { return weights[node] })
		p.chosen, p.heirs = p.Process.Now(), map[uint32][]uint32{}
	}
	for group, placement := range topology.Groups(top) {
		if !topology.Unused(placement) {
			p.placeGroup(group, placement)
		}
	}
}

// shutOutLost ends any connection that a node made just before it was given up.
func (p *Placer) shutOutLost(top *api.Topology) {
	for _, peer := range topology.Peers(top, p.ID) {
		if !slices.Contains(topology.OwnHistory(top).Survivors, peer) {
			p.Mesh.Reconnect(peer)
		}
	}
}

func (p *Placer) meetPeers() {
	for _, node := range p.top.Nodes {
		if node.State == api.NodeState_NODE_STATE_REMOVED {
			p.Router.Forget(node.Id)
		}
	}
	p.Mesh.SetPeers(topology.Peers(p.top, p.ID))
}

// followFitness returns the weights of the nodes that are fit to lead, and forgets the claims of those that are lost.
func (p *Placer) followFitness(alive map[uint32]*peerpb.Beacon) map[uint32]int {
	a, weights := p.Watcher.Assessment(), map[uint32]int{}
	for id, peer := range a.Peers {
		if peer.Fit {
			weights[id] = peer.Relief.Weight()
		}
	}
	if a.Unfit == "" {
		weights[p.ID] = a.Relief.Weight()
	}
	for _, node := range p.top.Nodes {
		if a.Peers[node.Id].Lost() && alive[node.Id] == nil {
			p.Router.Forget(node.Id)
		}
	}
	return weights
}

// followAbsences marks nodes dead or active, if this node leads the metadata group.
func (p *Placer) followAbsences(ctx context.Context, alive map[uint32]*peerpb.Beacon) {
	seen := map[uint32]absence.Sighting{p.ID: {Here: true, Relief: p.Watcher.Assessment().Relief, Speed: p.Watcher.Assessment().Speed, Machine: space.Machine{MemoryBytes: p.Memory, MostReplicas: p.MostReplicas()}}}
	for id, peer := range p.Watcher.Assessment().Peers {
		machine := space.Machine{MemoryBytes: alive[id].GetMemoryBytes(), MostReplicas: alive[id].GetMostReplicas()}
		seen[id] = absence.Sighting{Here: alive[id] != nil || peer.Lost() && peer.Estranged == 0, Away: peer.Estranged, Relief: peer.Relief, Speed: float64(alive[id].GetSpeed()), Machine: machine}
	}
	p.Absences.See(p.top, seen, p.Process.Now())
	var verdict absence.Verdict
	if p.Router.Leads(topology.MetadataGroup(p.top)) {
		verdict = p.Absences.Decide()
	}
	p.alerts.Store(&verdict.Alerts)
	if verdict.Mark != nil {
		p.mark(ctx, verdict.Mark)
	}
}

// Alerts says why silent nodes keep their replicas, or returned ones get none.
func (p *Placer) Alerts() []string {
	if alerts := p.alerts.Load(); alerts != nil {
		return *alerts
	}
	return nil
}

func (p *Placer) mark(ctx context.Context, to *api.Node) {
	if !loop.Try(p.marking) {
		return
	}
	p.Process.Go(func() {
		defer p.marking.Release()
		_, err := p.Router.Execute(ctx, topology.MetadataGroup(p.Layout.Get()), &commandpb.Command{Op: &commandpb.Command_Mark{Mark: to}})
		p.Logger.Warn("marking a node", "peer", to.Id, "state", to.State.String(), "spared_quarters", to.SparedQuarters, "error", err)
	})
}

func (p *Placer) placeGroup(group int, placement *api.Placement) {
	h, belongs := p.Replicas.Get(group), slices.Contains(placement.Nodes, p.ID)
	wanted := p.Replicas.TakeWanted(group)
	switch leader := p.Router.Leader(group); {
	case h == nil && (!belongs && !wanted || !p.Replicas.MayStart(group, wanted || leader.Node != 0)):
		return
	case h == nil:
		if h = p.Replicas.Start(group); h == nil {
			return
		}
	}
	preferred := p.leaders[group]
	h.Replica.Bequeath(replica.NodeID(p.heirsOf(preferred)[group]))
	if p.keepsLeading(group, h.LedSince()) {
		preferred = 0
	}
	h.Place(placement, replica.NodeID(preferred))
}

// heirsOf returns who would be asked to lead each group if a node were lost.
func (p *Placer) heirsOf(lost uint32) []uint32 {
	if p.heirs[lost] == nil {
		left := maps.Clone(p.weights)
		delete(left, lost)
		p.heirs[lost] = topology.WeighedLeaders(p.top, func(node uint32) int { return left[node] })
	}
	return p.heirs[lost]
}

// keepsLeading says whether it is too soon to pass a group on, merely to share the work.
func (p *Placer) keepsLeading(group int, ledSince time.Duration) bool {
	now := p.Process.Now()
	switch {
	case p.Watcher.stopping.Load():
		return false
	case now-ledSince < timing.LeadAtLeast:
		return true // nodes that disagree on who is fit would pass it back and forth
	case p.Watcher.Assessment().FailingOver():
		return true // reports that have waited out the failover would wait for this too
	}
	// On long round trips a handover stops the shard for seconds, and for longer beside
	// a node that is catching up. So the groups wait for calm, and then go in turn.
	turn := timing.Rebalance + timing.Rebalance*time.Duration(group)/time.Duration(len(p.top.Shards))
	far := p.Watcher.Assessment().LeastRoundTrip > timing.LongTrip
	return far && now-p.chosen < turn && p.Router.Leader(group).Node == p.ID
}
