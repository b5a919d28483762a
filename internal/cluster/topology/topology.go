// Package topology decides which nodes hold and lead each group.
//
// Its functions are pure, and never change their arguments: every replica of
// the metadata group computes the same next topology from the same change.
package topology

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/pki"
)

const (
	// Replicas is the usual size of a group. SizeOf gives the size that one has.
	Replicas = quorum.MinSize
	// DefaultShards is for three nodes. Fewer shards make larger batches, and so cost less: see journal/following-splits.md.
	DefaultShards = 12
	// MaxShards bounds the live shards, and so the work of one change.
	MaxShards = 1024
	// MaxGroups bounds the groups' numbers. A split uses two, and adds one live shard.
	MaxGroups = 2 * MaxShards
)

const (
	active   = api.NodeState_NODE_STATE_ACTIVE
	draining = api.NodeState_NODE_STATE_DRAINING
	dead     = api.NodeState_NODE_STATE_DEAD
	removed  = api.NodeState_NODE_STATE_REMOVED
)

// ShardsFor returns the default number of shards for a new cluster. With four
// a node, a failed node's shards still go to several others.
func ShardsFor(nodes int) int { return min(max(DefaultShards, 4*nodes), MaxShards) }

// Genesis returns version 1 of a cluster of three or more nodes, all active.
// With shards 0 it has ShardsFor its nodes.
func Genesis(nodes []*api.Node, shards, readingBytes int) (*api.Topology, error) {
	return GenesisOfSize(Replicas, nodes, shards, readingBytes)
}

// GenesisOfSize is Genesis with so many replicas in each group.
func GenesisOfSize(size int, nodes []*api.Node, shards, readingBytes int) (*api.Topology, error) {
	if shards == 0 {
		shards = ShardsFor(len(nodes))
	}
	if shards < 0 || shards > MaxShards {
		return nil, fmt.Errorf("a cluster has 1 to %d shards, not %d", MaxShards, shards)
	}
	if readingBytes < 1 || readingBytes > api.MaxFrameBytes {
		return nil, fmt.Errorf("a reading of %d bytes fits no frame", readingBytes)
	}
	t := &api.Topology{Version: 1, Level: levels.Newest, ReadingBytes: uint32(readingBytes), Metadata: &api.Placement{}}
	for _, n := range nodes {
		if err := add(t, n); err != nil {
			return nil, err
		}
	}
	if err := CheckSize(size, len(t.Nodes)); err != nil {
		return nil, err
	}
	for range shards {
		t.Shards = append(t.Shards, &api.Placement{})
	}
	setSize(t, size)
	place(t)
	return t, nil
}

// Apply returns the topology after a change. If the change has been made
// already it returns t itself, so the version grows only with a real change.
func Apply(t *api.Topology, change *api.TopologyChange) (*api.Topology, error) {
	next := proto.CloneOf(t)
	var err error
	switch c := change.GetChange().(type) {
	case *api.TopologyChange_Add:
		err = add(next, c.Add)
	case *api.TopologyChange_Drain:
		err = retire(next, c.Drain, draining)
	case *api.TopologyChange_Remove:
		err = retire(next, c.Remove, removed)
	case *api.TopologyChange_Replace:
		err = replace(next, c.Replace)
	case *api.TopologyChange_Revoke:
		err = revoke(next, c.Revoke)
	case *api.TopologyChange_Split:
		err = split(next, c.Split.GetShards())
	case *api.TopologyChange_Replicas:
		err = resize(next, int(c.Replicas))
	case *api.TopologyChange_Recover:
		err = takeStep(next, c.Recover)
	default:
		err = errors.New("the change is empty")
	}
	if err != nil {
		return nil, err
	}
	if proto.Equal(next, t) {
		return t, nil
	}
	if n := Newcomer(t, change); n.GetState() == dead {
		Find(next, n.Id).State = dead
	}
	if change.GetRevoke() == nil && change.GetSplit() == nil && change.GetRecover() == nil {
		place(next)
	}
	next.Version++
	return next, nil
}

// Mark turns an active node dead, or a dead one active, and places the groups
// again. In any other case it returns t itself. A dead node keeps its groups
// while there is no other node to take them.
func Mark(t *api.Topology, node uint32, state api.NodeState) *api.Topology {
	return MarkAll(t, []uint32{node}, state)
}

// MarkAll is Mark for several nodes in one step.
func MarkAll(t *api.Topology, nodes []uint32, state api.NodeState) *api.Topology {
	next, changed := proto.CloneOf(t), false
	for _, n := range next.Nodes {
		if slices.Contains(nodes, n.Id) && (n.State == active && state == dead || n.State == dead && state == active) {
			n.State, changed = state, true
		}
	}
	if !changed {
		return t
	}
	place(next)
	next.Version++
	return next
}

// Find returns the node with an id, or nil.
func Find(t *api.Topology, id uint32) *api.Node {
	for _, n := range t.GetNodes() {
		if n.Id == id {
			return n
		}
	}
	return nil
}

// MetadataGroup returns that group's number, which never changes.
func MetadataGroup(t *api.Topology) int { return shardmap.First(t) }

// Groups returns every placement by group number: the first shards, the metadata group, and the children of splits.
func Groups(t *api.Topology) []*api.Placement {
	at := MetadataGroup(t)
	return slices.Concat(t.Shards[:at], []*api.Placement{t.Metadata}, t.Shards[min(at+1, len(t.Shards)):])
}

// Addresses returns the addresses of the nodes that are not removed.
func Addresses(t *api.Topology) []string {
	var addresses []string
	for _, n := range t.GetNodes() {
		if n.State != removed {
			addresses = append(addresses, n.Address)
		}
	}
	return addresses
}

func add(t *api.Topology, n *api.Node) error {
	if n.GetId() == 0 {
		return errors.New("a node's id starts from 1")
	}
	host, port, err := net.SplitHostPort(n.Address)
	if number, _ := strconv.ParseUint(port, 10, 32); err != nil || host == "" || number == 0 || number > 65535 || strings.ContainsAny(host, " \t\r\n,") {
		return fmt.Errorf("node %d: address %q is not host:port", n.Id, n.Address)
	}
	if known := Find(t, n.Id); known != nil {
		switch {
		case known.State == removed:
			return fmt.Errorf("node %d was removed, and an id is never used again", n.Id)
		case known.Address != n.Address || known.Zone != n.Zone:
			return fmt.Errorf("node %d is already at %s, in zone %q", n.Id, known.Address, known.Zone)
		}
		return nil
	}
	for _, other := range t.Nodes {
		if other.Address == n.Address && other.State != removed {
			return fmt.Errorf("%s is already the address of node %d", n.Address, other.Id)
		}
	}
	t.Nodes = append(t.Nodes, &api.Node{Id: n.Id, Address: n.Address, Zone: n.Zone, State: active})
	return nil
}

// Newcomer returns the node that a change would bring in, or nil. If it is given as dead, it gets no replicas until it is marked active.
func Newcomer(t *api.Topology, change *api.TopologyChange) *api.Node {
	if n := cmp.Or(change.GetAdd(), change.GetReplace().GetNew()); Find(t, n.GetId()) == nil {
		return n
	}
	return nil
}

// retire moves a node on to draining or removed.
func retire(t *api.Topology, id uint32, state api.NodeState) error {
	n := Find(t, id)
	if n == nil {
		return fmt.Errorf("there is no node %d", id)
	}
	if n.State == state || n.State == removed {
		return nil
	}
	n.State = state
	if left := len(activeNodes(t)); left < NodesNeeded(t) {
		return fmt.Errorf("without node %d only %d nodes are usable, and a cluster needs %d: add a node first, or replace this one", id, left, NodesNeeded(t))
	}
	return nil
}

func replace(t *api.Topology, r *api.Replacement) error {
	old := Find(t, r.GetOld())
	if old == nil {
		return fmt.Errorf("there is no node %d", r.GetOld())
	}
	known := Find(t, r.New.GetId()) != nil
	switch {
	case old.State == removed && known:
		return add(t, r.New) // a repeat, if it matches
	case old.State == removed:
		return fmt.Errorf("node %d was removed already: add a node instead", old.Id)
	case known:
		return fmt.Errorf("node %d is not new", r.New.Id)
	}
	old.State = removed
	for _, group := range Groups(t) {
		if i := slices.Index(group.Nodes, old.Id); i >= 0 {
			group.Nodes[i] = r.New.GetId()
		}
	}
	return add(t, r.New)
}

var serialForm = regexp.MustCompile(`^[1-9a-f][0-9a-f]{0,39}$`)

// parseSerial gives a serial number its one spelling.
func parseSerial(text string) (string, error) {
	serial := strings.TrimLeft(strings.ToLower(text), "0")
	if !serialForm.MatchString(serial) {
		return "", errors.New("a serial number is up to 40 hexadecimal digits")
	}
	return serial, nil
}

func revoke(t *api.Topology, r *api.Revocation) error {
	if (r.GetSerial() == "") == (r.GetIdentity() == "") {
		return errors.New("a revocation names either a serial number or an identity")
	}
	r = proto.CloneOf(r)
	if r.Serial != "" {
		serial, err := parseSerial(r.Serial)
		if err != nil {
			return err
		}
		r.Serial, r.IssuedUpToUnix = serial, 0
	} else {
		id, err := pki.ParseIdentity(r.Identity)
		if err != nil {
			return err
		}
		if r.IssuedUpToUnix <= 0 {
			return errors.New("a revocation of an identity needs the time up to which it holds")
		}
		r.Identity = id.String()
	}
	for _, known := range t.Revoked {
		if known.Serial == r.Serial && known.Identity == r.Identity {
			known.IssuedUpToUnix = max(known.IssuedUpToUnix, r.IssuedUpToUnix)
			return nil
		}
	}
	t.Revoked = append(t.Revoked, r)
	return nil
}

func activeNodes(t *api.Topology) []uint32 {
	var ids []uint32
	for _, n := range t.Nodes {
		if n.State == active {
			ids = append(ids, n.Id)
		}
	}
	return ids
}
