package steering

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// Splitter carries out the splits that the topology asks for. It keeps nothing: a shard's leader seals it
// when its turn comes, and the metadata group's leader records that once both children have leaders.
type Splitter struct {
	Node
	Peers *peers.Peers

	ordered      *api.Topology // under which it last gave the command
	waitingSince time.Duration // 0 unless a split that is due here cannot be made
	alert        atomic.Pointer[string]
}

// Run splits until ctx ends.
func (s *Splitter) Run(ctx context.Context) {
	loop.Every(ctx, s.Process, timing.Place, func() {
		var hindrance error
		top := s.Layout.Get()
		for number, placement := range top.Shards {
			if len(placement.Children) > 0 {
				s.record(ctx, top, number)
				hindrance = errors.Join(hindrance, s.seal(ctx, top, number))
			}
		}
		s.note(hindrance)
	})
}

func (s *Splitter) note(hindrance error) {
	const worthTelling = 10 * time.Second
	switch now := s.Process.Now(); {
	case hindrance == nil:
		s.waitingSince = 0
		s.alert.Store(nil)
	case s.waitingSince == 0:
		s.waitingSince = now
	case now-s.waitingSince > worthTelling:
		s.alert.Store(new(hindrance.Error() + ". It goes on by itself once that has changed."))
	}
}

// Alerts says why a split waits.
func (s *Splitter) Alerts() []string {
	if alert := s.alert.Load(); alert != nil {
		return []string{*alert}
	}
	return nil
}

// record ends a split. A child that has a leader is on a majority of its disks, so it may then be moved.
func (s *Splitter) record(ctx context.Context, top *api.Topology, number int) {
	metadata, placement := topology.MetadataGroup(top), top.Shards[number]
	if placement.State != api.ShardState_SHARD_STATE_SPLITTING || s.Router.Leader(metadata).Node != s.ID || !s.Router.AllLed(placement.Children) {
		return
	}
	sealed := &commandpb.Sealed{Parent: uint32(number), Children: placement.Children}
	if _, err := s.Router.Execute(ctx, metadata, &commandpb.Command{Op: &commandpb.Command_Sealed{Sealed: sealed}}); err == nil {
		s.Logger.Info("a shard has been split", "shard", number, "children", placement.Children)
	}
}

// seal asks a shard that this node leads to split, if it is time. It returns what stands in the way.
func (s *Splitter) seal(ctx context.Context, top *api.Topology, number int) error {
	h, shards := s.Replicas.Get(number), s.Router.Map()
	if h == nil || !h.Replica.Status().Leading || h.Shard.Children() != nil {
		return nil
	}
	// If the children have begun, an accepted loss has taken the parent back to before its split.
	again := shards.Sealed(number)
	if !again && !topology.DueToSplit(top, number) {
		return nil
	}
	cluster, err := s.survey(ctx)
	if err == nil && !again {
		err = s.checkReplicas(top, number, cluster)
	}
	if err == nil {
		if s.ordered != top { // the command is repeated while the shard sorts its kept frames
			s.ordered = top
			s.Logger.Info("splitting a shard", "shard", number, "again", again)
		}
		split := splitOf(shards, number, cluster, topology.IsSealed(top, number))
		if !again {
			split.Era, split.Salt = topology.EraOfChildren(top), top.Version%consensus.Salts // after a loss, the version is a time
		}
		_, err = s.Router.Execute(ctx, number, &commandpb.Command{Op: &commandpb.Command_Split{Split: split}})
	}
	if err == nil {
		return nil
	}
	return fmt.Errorf("The split of shard %d waits: %s", number, status.Convert(err).Message()) //nolint:staticcheck // it is a sentence for operators
}

// survey returns the status of each node that is in touch.
func (s *Splitter) survey(ctx context.Context) (map[uint32]*api.NodeStatus, error) {
	ids := append(slices.Sorted(maps.Keys(s.Router.Alive())), s.ID)
	nodes, calls := make([]*api.NodeStatus, len(ids)), loop.NewGroup(s.Process)
	for i, id := range ids {
		calls.Try(func() (err error) {
			if nodes[i], err = peers.Ask(ctx, s.Peers, id, peerpb.PeerClient.GetStatus, &api.StatusRequest{}); err != nil {
				return fmt.Errorf("node %d does not answer", id)
			}
			return nil
		})
	}
	err, byID := calls.Wait(), map[uint32]*api.NodeStatus{}
	for i, id := range ids {
		byID[id] = nodes[i]
	}
	return byID, err
}

// checkReplicas requires all of them to be at home, in step, and aware of the children. Each then gets the children
// from the entry, and these begin as well off as any group. Safety does not rest on this.
func (s *Splitter) checkReplicas(top *api.Topology, number int, cluster map[uint32]*api.NodeStatus) error {
	if s.Replicas.Fosters() { // beside that, the pause would be longer
		return fmt.Errorf("node %d has yet to store the children of the last one", s.ID)
	}
	placed, alive := slices.Sorted(slices.Values(top.Shards[number].Nodes)), s.Router.Alive()
	for _, id := range placed {
		switch r := replicaOf(cluster[id], number); {
		case cluster[id] == nil:
			return fmt.Errorf("node %d does not answer", id)
		case cluster[id].DiskFull:
			return fmt.Errorf("the disk of node %d is full", id)
		case !r.GetReady() || id != s.ID && alive[id].GetTopologyVersion() < top.Version:
			return fmt.Errorf("its replica on node %d is not ready", id)
		case len(r.Learners) > 0 || !slices.Equal(r.Voters, placed):
			return errors.New("it is being moved")
		}
	}
	return nil
}

func replicaOf(node *api.NodeStatus, group int) *api.ReplicaStatus {
	for _, r := range node.GetReplicas() {
		if int(r.Group) == group {
			return r
		}
	}
	return nil
}

// splitOf leaves out a child that some node has. Begun again, in its parent's new lineage, it would overrule all that it has stored since.
// If the children have served, a parent with no sessions to hand down leaves out both. They then wait for their nodes, or for their own loss to be accepted.
func splitOf(shards *shardmap.Map, number int, cluster map[uint32]*api.NodeStatus, served bool) *commandpb.Split {
	nodes := slices.Collect(maps.Values(cluster))
	spared := served && !slices.ContainsFunc(nodes, func(node *api.NodeStatus) bool { return replicaOf(node, number).GetTotals().GetSessions() > 0 })
	part, of := shards.Range(number)
	split := &commandpb.Split{Range: &api.HashRange{Part: uint32(part), Of: uint32(of)}}
	for _, child := range shards.Children(number) {
		split.Children = append(split.Children, uint32(child))
		if spared || slices.ContainsFunc(nodes, func(node *api.NodeStatus) bool { return replicaOf(node, child).GetLastIndex() > 0 }) {
			split.Begun = append(split.Begun, uint32(child))
		}
	}
	return split
}
