package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/replica"
)

const placeEvery = 100 * time.Millisecond

// placer makes this node's replicas and leaderships follow the topology.
type placer struct {
	*Node
	top     *api.Topology
	fit     []uint32 // the nodes that leaders was computed for
	leaders []uint32
	marking loop.Lock // held while a node's state is being changed
}

func (n *Node) place(ctx context.Context) {
	p := &placer{Node: n, marking: loop.NewLock(1)}
	loop.Every(ctx, n.Process, placeEvery, func() {
		top, alive := n.layout.get(), n.router.Alive()
		changed := top != p.top
		p.top = top
		if changed {
			p.meetPeers()
			n.Network.TopologyChanged()
			n.intake.SetBarred(topology.Barred(top))
		}
		fit := p.followFitness(ctx, alive)
		if len(fit) == 0 && n.disk.Load().full { // if all are full, they share the work
			fit = append(slices.Sorted(maps.Keys(alive)), n.ID)
		}
		if changed || !slices.Equal(fit, p.fit) {
			p.fit, p.leaders = fit, topology.Leaders(top, func(node uint32) bool { return slices.Contains(fit, node) })
		}
		for group, placement := range topology.Groups(top) {
			p.placeGroup(group, placement, alive)
		}
	})
}

func (p *placer) meetPeers() {
	for _, node := range p.top.Nodes {
		if node.State == api.NodeState_NODE_STATE_REMOVED {
			p.router.Forget(node.Id)
		}
	}
	p.mesh.SetPeers(p.peerIDs(p.top))
}

// followFitness marks nodes dead or active, and returns those that are fit to lead.
func (p *placer) followFitness(ctx context.Context, alive map[uint32]*control.Beacon) (fit []uint32) {
	a := p.assessment.Load()
	for _, node := range p.top.Nodes {
		peer, self := a.Peers[node.Id], node.Id == p.ID
		if self || alive[node.Id] != nil {
			p.mark(ctx, node, api.NodeState_NODE_STATE_DEAD, api.NodeState_NODE_STATE_ACTIVE)
		} else if peer.Silent >= p.DeadAfter {
			p.mark(ctx, node, api.NodeState_NODE_STATE_ACTIVE, api.NodeState_NODE_STATE_DEAD)
		}
		if peer.Lost() && alive[node.Id] == nil {
			p.router.Forget(node.Id)
		}
		if peer.Fit || self && a.Unfit == "" {
			fit = append(fit, node.Id)
		}
	}
	return fit
}

// mark changes a node's state, if this node leads the metadata group.
func (p *placer) mark(ctx context.Context, node *api.Node, from, to api.NodeState) {
	if node.State != from || p.router.Leader(p.shards).Node != p.ID {
		return
	}
	if !loop.Try(p.marking) {
		return
	}
	p.Process.Go(func() {
		defer p.marking.Release()
		_, err := p.router.Execute(ctx, p.shards, &control.Command{Op: &control.Command_Mark{Mark: &api.Node{Id: node.Id, State: to}}})
		p.Logger.Warn("marking a node", "peer", node.Id, "state", to.String(), "error", err)
	})
}

// want has the placer start a group whose membership names this node. The topology
// may have moved it away, but only a leader can follow, and electing one may take this vote.
func (n *Node) want(group replica.GroupID) {
	if uint64(group) < uint64(len(n.wanted)) {
		n.wanted[group].Store(true)
	}
}

func (p *placer) placeGroup(group int, placement *api.Placement, alive map[uint32]*control.Beacon) {
	h, belongs := p.hosted[group].Load(), slices.Contains(placement.Nodes, p.ID)
	wanted := p.wanted[group].Swap(false)
	switch leader := p.router.Leader(group); {
	case h == nil && !belongs && !wanted:
		return
	case h == nil:
		h = p.startGroup(group)
	case !belongs && leader.Settled && alive[leader.Node].GetTopologyVersion() == p.top.Version && h.outSince(p.top, p.now()):
		p.dropGroup(h)
		return
	}
	// Nodes that disagree on who is fit would pass a group back and forth.
	preferred := p.leaders[group]
	if p.now()-time.Duration(h.ledSince.Load()) < 500*time.Millisecond && !p.stopping.Load() {
		preferred = 0
	}
	h.place(members(placement), replica.NodeID(preferred))
}
