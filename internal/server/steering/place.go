package steering

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/space"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/server/hosted"
)

// Placer makes this node's replicas and leaderships follow the topology. It never waits for the disk or a peer.
type Placer struct {
	Node
	Watcher   *Watcher
	DeadAfter time.Duration
	// TopologyChanged is called for each new one.
	TopologyChanged func()

	top     *api.Topology
	fit     []uint32 // the nodes that leaders was computed for
	leaders []uint32
	heirs   map[uint32][]uint32 // what leaders would be without a node
	chosen  time.Duration       // when that was
	marking loop.Lock           // held while a node's state is being changed

	without map[uint32]*api.Topology // what top would be if a silent node were dead
	alerts  atomic.Pointer[[]string]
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
		p.without = map[uint32]*api.Topology{}
		p.meetPeers()
		p.TopologyChanged()
		p.Intake.SetBarred(topology.Barred(top))
	}
	fit := p.followFitness(ctx, alive)
	if len(fit) == 0 && p.Replicas.Disk().Full { // if all are full, they share the work
		fit = append(slices.Sorted(maps.Keys(alive)), p.ID)
	}
	if changed || !slices.Equal(fit, p.fit) {
		p.fit, p.leaders = fit, topology.Leaders(top, func(node uint32) bool { return slices.Contains(fit, node) })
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

// followFitness marks nodes dead or active, and returns those that are fit to lead.
func (p *Placer) followFitness(ctx context.Context, alive map[uint32]*control.Beacon) (fit []uint32) {
	a := p.Watcher.Assessment()
	var alerts []string
	for _, node := range p.top.Nodes {
		peer, self := a.Peers[node.Id], node.Id == p.ID
		if self || alive[node.Id] != nil || peer.Lost() && peer.Estranged == 0 {
			p.mark(ctx, node, api.NodeState_NODE_STATE_DEAD, api.NodeState_NODE_STATE_ACTIVE)
		} else if peer.Estranged >= p.DeadAfter {
			alerts = append(alerts, p.giveUp(ctx, node, alive)...)
		}
		if peer.Lost() && alive[node.Id] == nil {
			p.Router.Forget(node.Id)
		}
		if peer.Fit || self && a.Unfit == "" {
			fit = append(fit, node.Id)
		}
	}
	p.alerts.Store(&alerts)
	return fit
}

// giveUp marks a silent node dead, so that its replicas are rebuilt on the others.
// If they would not fit, it says so instead.
func (p *Placer) giveUp(ctx context.Context, node *api.Node, alive map[uint32]*control.Beacon) (alerts []string) {
	if p.Router.Leader(topology.MetadataGroup(p.top)).Node != p.ID {
		return nil
	}
	if p.without[node.Id] == nil {
		p.without[node.Id] = topology.Mark(p.top, node.Id, api.NodeState_NODE_STATE_DEAD)
	}
	overfilled := space.Overfilled(p.top, p.without[node.Id], func(other uint32) uint32 {
		if other == p.ID {
			return p.MostReplicas()
		}
		return alive[other].GetMostReplicas()
	})
	if len(overfilled) > 0 {
		return []string{fmt.Sprintf("Node %d's replicas are not being rebuilt, because nodes %v lack the memory for them. Start it, or replace it.", node.Id, overfilled)}
	}
	p.mark(ctx, node, api.NodeState_NODE_STATE_ACTIVE, api.NodeState_NODE_STATE_DEAD)
	return nil
}

// Alerts says why silent nodes keep their replicas.
func (p *Placer) Alerts() []string {
	if alerts := p.alerts.Load(); alerts != nil {
		return *alerts
	}
	return nil
}

// mark changes a node's state, if this node leads the metadata group.
func (p *Placer) mark(ctx context.Context, node *api.Node, from, to api.NodeState) {
	if node.State != from || p.Router.Leader(topology.MetadataGroup(p.top)).Node != p.ID {
		return
	}
	if !loop.Try(p.marking) {
		return
	}
	p.Process.Go(func() {
		defer p.marking.Release()
		_, err := p.Router.Execute(ctx, topology.MetadataGroup(p.Layout.Get()), &control.Command{Op: &control.Command_Mark{Mark: &api.Node{Id: node.Id, State: to}}})
		p.Logger.Warn("marking a node", "peer", node.Id, "state", to.String(), "error", err)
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
	h.Place(hosted.MembersOf(placement), replica.NodeID(preferred))
}

// heirsOf returns who would be asked to lead each group if a node were lost.
func (p *Placer) heirsOf(lost uint32) []uint32 {
	if p.heirs[lost] == nil {
		p.heirs[lost] = topology.Leaders(p.top, func(node uint32) bool { return node != lost && slices.Contains(p.fit, node) })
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
	}
	// On long round trips a handover stops the shard for seconds, and for longer beside
	// a node that is catching up. So the groups wait for calm, and then go in turn.
	turn := timing.Rebalance + timing.Rebalance*time.Duration(group)/time.Duration(len(p.top.Shards))
	far := p.Watcher.Assessment().LeastRoundTrip > timing.LongTrip
	return far && now-p.chosen < turn && p.Router.Leader(group).Node == p.ID
}
