package topology

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

const (
	live      = api.ShardState_SHARD_STATE_LIVE
	splitting = api.ShardState_SHARD_STATE_SPLITTING
	pending   = api.ShardState_SHARD_STATE_PENDING
	sealed    = api.ShardState_SHARD_STATE_SEALED
	noShard   = api.ShardState_SHARD_STATE_NONE
)

// finestRange is the most parts that the hashes are cut into, which is far finer than any use.
const finestRange = 1 << 20

func takesReports(p *api.Placement) bool { return p.State == live || p.State == splitting }

func inState(t *api.Topology, states ...api.ShardState) []*api.Placement {
	return slices.DeleteFunc(slices.Clone(t.Shards), func(p *api.Placement) bool { return !slices.Contains(states, p.State) })
}

// LiveShards returns the placements of those that take reports.
func LiveShards(t *api.Topology) []*api.Placement { return inState(t, live, splitting) }

// split gives each of some shards two pending children, on its own nodes.
func split(t *api.Topology, numbers []uint32) error {
	if len(numbers) == 0 {
		return errors.New("no shard is named")
	}
	before := shardmap.Of(t)
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		if !before.Has(int(number)) {
			return fmt.Errorf("there is no shard %d", number)
		}
		parent := t.Shards[number]
		part, of := before.Range(int(number))
		switch {
		case parent.State == pending:
			return fmt.Errorf("shard %d has not begun yet: wait until shard %d has been split", number, parent.GetParent())
		case parent.State != live:
			continue
		case 2*of > finestRange:
			return fmt.Errorf("shard %d has only one part in %d of all addresses, and cannot be split further", number, of)
		}
		addChildren(t, number, part, of)
	}
	if after := len(inState(t, live, pending)); after > MaxShards {
		return fmt.Errorf("a cluster has at most %d shards, and this would make %d", MaxShards, after)
	}
	return nil
}

// addChildren gives a live shard two pending children, with the next numbers.
func addChildren(t *api.Topology, number uint32, part, of int) {
	first := uint32(len(Groups(t)))
	t.MetadataGroup = uint32(MetadataGroup(t))
	for len(t.Shards) < int(first)+2 {
		t.Shards = append(t.Shards, &api.Placement{State: noShard})
	}
	parent := t.Shards[number]
	parent.State, parent.Children = splitting, []uint32{first, first + 1}
	for half, child := range parent.Children {
		t.Shards[child] = &api.Placement{
			Nodes: slices.Clone(parent.Nodes), Size: parent.Size, State: pending, Parent: &number,
			Range: &api.HashRange{Part: uint32(2*part + half), Of: uint32(2 * of)},
		}
	}
}

// Unused reports whether an entry of Groups is no group. At level 4, a split that lost nodes brought back could leave such numbers.
func Unused(p *api.Placement) bool { return p.GetState() == noShard }

// Seal returns the topology in which a splitting shard is sealed, and its children are live and free to move.
// If that is so already, it returns t itself.
func Seal(t *api.Topology, parent uint32, children []uint32) (*api.Topology, error) {
	if uint64(parent) >= uint64(len(t.Shards)) || len(children) == 0 || !slices.Equal(t.Shards[parent].Children, children) {
		return nil, fmt.Errorf("shard %d was not to be split into %v", parent, children)
	}
	if t.Shards[parent].State == sealed {
		return t, nil
	}
	next := proto.CloneOf(t)
	next.Shards[parent].State = sealed
	for _, child := range children {
		next.Shards[child].State = live
	}
	if len(inState(next, splitting)) == 0 { // until then, the splits that are to come would undo the balance
		place(next)
	}
	next.Version++
	return next, nil
}

// DueToSplit reports whether it is a shard's turn. A split takes a second copy of the
// shard's memory, and pauses it, so each node has one at a time: that of the lowest number.
func DueToSplit(t *api.Topology, number int) bool {
	if number >= len(t.Shards) || t.Shards[number].State != splitting {
		return false
	}
	ours := func(node uint32) bool { return slices.Contains(t.Shards[number].Nodes, node) }
	return !slices.ContainsFunc(t.Shards[:number], func(p *api.Placement) bool { return p.State == splitting && slices.ContainsFunc(p.Nodes, ours) })
}

// IsSealed reports whether the topology has recorded a shard's split as done.
func IsSealed(t *api.Topology, number int) bool {
	return number < len(t.Shards) && t.Shards[number].State == sealed
}
