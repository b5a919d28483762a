package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/pki"
)

// Operator changes the nodes of a running cluster. After an interruption, each
// method may be called again with the same arguments.
type Operator struct {
	Admin *client.Client
	// Authority and Dir are needed only to bring in a node.
	Authority *pki.Authority
	Dir       Dir
	// Newcomer, if set, is a node that has been brought in. Wait waits for it even once the cluster has given it up as dead.
	Newcomer uint32
	// Voters, if set, is how many each group must have before Wait returns, even if a node is dead.
	Voters int
	// Progress, if set, is told how the moves stand, whenever that changes.
	Progress func(Moves)
	// Warn, if set, is told of each zone that a change will give a majority of some groups, before the change is made.
	Warn func(topology.Crowding)
	// StatusAbout, if set, returns a status in which a node answers if any member reaches it.
	// Otherwise Admin asks one member, which takes a node beyond a cut link for one that is down.
	StatusAbout func(ctx context.Context, id uint32) (*api.ClusterStatus, error)
}

func (o Operator) statusAbout(ctx context.Context, id uint32) (*api.ClusterStatus, error) {
	if o.StatusAbout != nil {
		return o.StatusAbout(ctx, id)
	}
	return o.Admin.GetStatus(ctx, &api.StatusRequest{})
}

// Add puts a node in the topology and writes its credential. The node may then
// start, on an empty data directory. Replicas move as soon as it does.
func (o Operator) Add(ctx context.Context, address, zone string) (id uint32, err error) {
	t, err := LatestTopology(ctx, o.Admin)
	if err != nil {
		return 0, err
	}
	n := newcomer(t, address, zone, 0)
	if topology.Find(t, n.Id).GetState() == api.NodeState_NODE_STATE_DRAINING {
		return 0, fmt.Errorf("node %d at %s is drained: remove it, and then add the address again", n.Id, address)
	}
	return n.Id, o.admit(ctx, t, n, &api.TopologyChange{Change: &api.TopologyChange_Add{Add: n}})
}

// LatestTopology asks the metadata group, by a change that changes nothing. One node's copy
// may lack the last revocation, or the last node added, whose id would then be chosen again.
func LatestTopology(ctx context.Context, admin *client.Client) (*api.Topology, error) {
	t, err := admin.Topology(ctx)
	if err != nil {
		return nil, err
	}
	member := topology.Find(t, t.Metadata.Nodes[0])
	return admin.ChangeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_Add{Add: member}})
}

// Drain starts to move a node's replicas to the others.
func (o Operator) Drain(ctx context.Context, id uint32) error {
	return o.change(ctx, &api.TopologyChange{Change: &api.TopologyChange_Drain{Drain: id}})
}

// Resize starts to give every group so many replicas.
func (o Operator) Resize(ctx context.Context, replicas uint32) error {
	return o.change(ctx, &api.TopologyChange{Change: &api.TopologyChange_Replicas{Replicas: replicas}})
}

func (o Operator) change(ctx context.Context, change *api.TopologyChange) error {
	before, err := o.Admin.Topology(ctx)
	if err != nil {
		return err
	}
	// The cluster has the last word on a change that this copy of the topology refuses.
	if after, err := topology.Apply(before, change); err == nil && o.Warn != nil {
		for _, crowding := range topology.NewlyCrowded(before, after) {
			o.Warn(crowding)
		}
	}
	_, err = o.Admin.ChangeTopology(ctx, change)
	return err
}

// Remove takes a node out for good. One that still answers is drained first,
// so that no group is ever short of a copy. One that does not is kept while a group waits for it.
func (o Operator) Remove(ctx context.Context, id uint32) error {
	status, err := o.statusAbout(ctx, id)
	if err != nil {
		return err
	}
	up, err := o.upOrSpare(ctx, status, id)
	if err != nil {
		return err
	}
	if up {
		if err := o.Drain(ctx, id); err != nil {
			return err
		}
		if err := o.Wait(ctx); err != nil {
			return err
		}
	}
	return o.change(ctx, &api.TopologyChange{Change: &api.TopologyChange_Remove{Remove: id}})
}

// Replace brings in a node as Add does, to stand in for another, whose address
// and zone it takes unless given its own. An old node that still answers is
// only set draining, and keeps its copies until the caller calls Remove.
func (o Operator) Replace(ctx context.Context, oldID uint32, address, zone string) (id uint32, err error) {
	status, err := o.statusAbout(ctx, oldID)
	if err != nil {
		return 0, err
	}
	old := topology.Find(status.Topology, oldID)
	if old == nil {
		return 0, fmt.Errorf("there is no node %d", oldID)
	}
	if address == "" {
		address = old.Address
	}
	if zone == "" {
		zone = old.Zone
	}
	n := newcomer(status.Topology, address, zone, oldID)
	if n.Id < oldID {
		return 0, fmt.Errorf("%s is already the address of node %d", address, n.Id)
	}
	known := topology.Find(status.Topology, n.Id) != nil
	if known {
		witness, err := o.statusAbout(ctx, n.Id) // the old node's side of a cut may not reach it
		if err != nil {
			return 0, err
		}
		if isOtherMember(witness, old, n.Id) {
			return 0, fmt.Errorf("node %d already runs at %s: give the new node another address, or just remove node %d", n.Id, address, oldID)
		}
	} else {
		up, err := o.upOrSpare(ctx, status, oldID)
		if err != nil {
			return 0, err
		}
		if !up {
			return n.Id, o.admit(ctx, status.Topology, n, &api.TopologyChange{Change: &api.TopologyChange_Replace{Replace: &api.Replacement{Old: oldID, New: n}}})
		}
	}
	if address == old.Address && !known {
		return 0, fmt.Errorf("node %d is still running at %s: stop it, or give the new node another address", oldID, address)
	}
	if _, err := o.Add(ctx, address, zone); err != nil {
		return 0, err
	}
	if err := o.Drain(ctx, oldID); err != nil {
		return 0, fmt.Errorf("node %d has been added, but node %d is not draining: %w", n.Id, oldID, err)
	}
	return n.Id, nil
}

// isOtherMember tells a running member from an earlier try's newcomer, which is started only once the old node is leaving.
func isOtherMember(status *api.ClusterStatus, old *api.Node, id uint32) bool {
	return old.State != api.NodeState_NODE_STATE_DRAINING && old.State != api.NodeState_NODE_STATE_REMOVED && topology.Runs(status, id)
}

// newcomer returns the node that an earlier try put at an address, or else a new one.
func newcomer(t *api.Topology, address, zone string, leaving uint32) *api.Node {
	for _, known := range t.Nodes {
		if known.Address == address && known.State != api.NodeState_NODE_STATE_REMOVED && known.Id != leaving {
			return &api.Node{Id: known.Id, Address: address, Zone: zone}
		}
	}
	return &api.Node{Id: topology.UnusedID(t), Address: address, Zone: zone}
}

func (o Operator) admit(ctx context.Context, before *api.Topology, n *api.Node, change *api.TopologyChange) error {
	// A change that would be refused leaves no file behind.
	after, err := topology.Apply(before, change)
	if err != nil {
		return err
	}
	path := o.Dir.NodeCredential(n.Id)
	earlier, err := pki.LoadCredential(path)
	absent := errors.Is(err, fs.ErrNotExist)
	if !absent && (err != nil || !o.Authority.Signed(earlier) || earlier.Identity() != pki.NodeIdentity(n.Id)) {
		return fmt.Errorf("%s exists and is not this cluster's credential for node %d, so it stays as it is: move it away", path, n.Id)
	}
	if absent || after != before {
		if err := issuerFor(o.Authority, after).IssueNode(n, path); err != nil {
			return err
		}
	}
	issued, err := pki.LoadCredential(path)
	if err == nil && topology.Doubts(before, issued.Identity(), pki.Serial(issued.Certificate())) { // by this machine's clock, the loss is not yet past
		err = Admit(ctx, o.Admin, before, pki.Serial(issued.Certificate()))
	}
	if err != nil {
		return err
	}
	return o.change(ctx, change)
}
