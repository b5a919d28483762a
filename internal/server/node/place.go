package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/replica"
)

const placeEvery = 100 * time.Millisecond

// placer makes this node's replicas and leaderships follow the topology.
type placer struct {
	*Node
	top     *api.Topology
	peers   map[uint32]*standing
	fit     []uint32 // the nodes that leaders was computed for
	leaders []uint32
	marking chan struct{} // full while a node's state is being changed
}

// standing is how a peer has looked lately. It changes slowly, since each
// change moves leaders.
type standing struct {
	healthy, silent time.Duration // for how long, in ticks
	fit             bool
}

func (n *Node) place(ctx context.Context) {
	p := &placer{Node: n, peers: map[uint32]*standing{}, marking: make(chan struct{}, 1)}
	every(ctx, placeEvery, func() {
		top, alive := n.layout.get(), n.view.alive()
		changed := top != p.top
		if p.top = top; changed {
			p.meetPeers()
			n.gate.sweep(false)
			n.intake.SetBarred(topology.Barred(top))
		}
		fit := p.judgePeers(ctx, alive)
		if len(fit) == 0 && n.disk.Load().full { // if all are full, they share the work
			fit = append(slices.Sorted(maps.Keys(alive)), n.id)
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
	var ids []uint32
	for _, node := range p.top.Nodes {
		if node.State == api.NodeState_NODE_STATE_REMOVED {
			delete(p.peers, node.Id)
			p.view.forget(node.Id)
		} else if node.Id != p.id {
			if ids = append(ids, node.Id); p.peers[node.Id] == nil {
				p.peers[node.Id] = &standing{}
			}
		}
	}
	p.mesh.SetPeers(ids)
}

// judgePeers returns the nodes that are fit to lead, this one included.
func (p *placer) judgePeers(ctx context.Context, alive map[uint32]*control.Beacon) (fit []uint32) {
	for _, node := range p.top.Nodes {
		s := p.peers[node.Id]
		if s == nil {
			if node.Id == p.id {
				p.mark(ctx, node, api.NodeState_NODE_STATE_DEAD, api.NodeState_NODE_STATE_ACTIVE)
				if !p.unfit.Load() {
					fit = append(fit, node.Id)
				}
			}
			continue
		}
		switch beacon := alive[node.Id]; {
		case beacon == nil:
			s.healthy, s.silent = 0, s.silent+placeEvery
			if s.fit = s.fit && s.silent < 2*time.Second; !s.fit && s.silent >= 2*time.Second {
				p.view.forget(node.Id)
			}
		case beacon.Unfit:
			*s = standing{}
		default:
			s.healthy, s.silent = s.healthy+placeEvery, 0
			s.fit = s.fit || s.healthy >= 500*time.Millisecond
		}
		if s.silent >= p.DeadAfter {
			p.mark(ctx, node, api.NodeState_NODE_STATE_ACTIVE, api.NodeState_NODE_STATE_DEAD)
		} else if alive[node.Id] != nil {
			p.mark(ctx, node, api.NodeState_NODE_STATE_DEAD, api.NodeState_NODE_STATE_ACTIVE)
		}
		if s.fit {
			fit = append(fit, node.Id)
		}
	}
	return fit
}

// mark changes a node's state, if this node leads the metadata group.
func (p *placer) mark(ctx context.Context, node *api.Node, from, to api.NodeState) {
	if node.State != from || p.view.route(p.shards).node != p.id {
		return
	}
	select {
	case p.marking <- struct{}{}:
	default:
		return
	}
	go func() {
		defer func() { <-p.marking }()
		_, err := p.execute(ctx, p.shards, &control.Command{Op: &control.Command_Mark{Mark: &api.Node{Id: node.Id, State: to}}})
		p.Logger.Warn("marking a node", "peer", node.Id, "state", to.String(), "error", err)
	}()
}

// want has the placer start a group whose membership names this node. The topology
// may have moved it away, but only a leader can follow, and electing one may take this vote.
func (n *Node) want(group replica.GroupID) {
	if uint64(group) < uint64(len(n.wanted)) {
		n.wanted[group].Store(true)
	}
}

func (p *placer) placeGroup(group int, placement *api.Placement, alive map[uint32]*control.Beacon) {
	h, belongs := p.hosted[group].Load(), slices.Contains(placement.Nodes, p.id)
	wanted := p.wanted[group].Swap(false)
	switch r := p.view.route(group); {
	case h == nil && !belongs && !wanted:
		return
	case h == nil:
		h = p.startGroup(group)
	case !belongs && r.settled && alive[r.node].GetTopologyVersion() == p.top.Version && h.outSince(p.top, p.now()):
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
