package topology

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

// Lost reports whether no node that answers has a replica of a group, or is to have one.
func Lost(cluster *api.ClusterStatus, group int) bool {
	placement := Groups(cluster.Topology)[group]
	ofGroup := func(r *api.ReplicaStatus) bool { return int(r.Group) == group }
	return placement.State != pending && !Unused(placement) && !slices.ContainsFunc(cluster.Nodes, func(n *api.NodeStatus) bool {
		return n.Error == "" && (slices.Contains(placement.Nodes, n.Id) || slices.ContainsFunc(n.Replicas, ofGroup))
	})
}

// Silent returns the nodes that gave no status.
func Silent(cluster *api.ClusterStatus) (ids []uint32) {
	for _, n := range cluster.Nodes {
		if n.Error != "" {
			ids = append(ids, n.Id)
		}
	}
	return ids
}

// CheckSurvivors says why the nodes that answer may not go on alone, if they may not. They compare
// their logs only directly, so each must hear all the others. The rest must be lost, to the caller too.
func CheckSurvivors(cluster *api.ClusterStatus, lost []uint32) error {
	for _, n := range cluster.Nodes {
		if n.Error != "" && !slices.Contains(lost, n.Id) {
			return fmt.Errorf("node %d does not answer, and is not among those that the call gives up", n.Id)
		}
		for _, other := range cluster.Nodes {
			switch heard := !slices.Contains(n.Unheard, other.Id); {
			case n.Error != "":
			case other.Error == "" && !heard:
				return fmt.Errorf("node %d does not hear node %d, which runs and may have the better log", n.Id, other.Id)
			case other.Error != "" && heard:
				return fmt.Errorf("node %d still hears node %d, which may have the better log", n.Id, other.Id)
			}
		}
	}
	return nil
}

// Restartable returns those of some groups that an accepted loss would restart now, in order.
// One that has no data left begins again only once each of its nodes has an empty replica.
func Restartable(cluster *api.ClusterStatus, groups []uint32) []uint32 {
	placements := Groups(cluster.Topology)
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(groups))), func(group uint32) bool {
		if int(group) == MetadataGroup(cluster.Topology) && Lost(cluster, int(group)) {
			return false
		}
		placed, hasData := 0, false
		for _, n := range cluster.Nodes {
			for _, r := range n.Replicas {
				hasData = hasData || r.Group == group && r.LastIndex > 0
				if r.Group == group && slices.Contains(placements[group].Nodes, n.Id) {
					placed++
				}
			}
		}
		return BestSurvivor(cluster, group) == 0 || !hasData && placed < len(placements[group].Nodes)
	})
}

// RegrowMetadata places a lost metadata group on nodes that answer, where it begins empty. Its only state is the topology,
// which every node has. The version jumps to the time, since the lost nodes may have had later ones, and clients remember those.
func RegrowMetadata(t *api.Topology, cluster *api.ClusterStatus, now time.Time) *api.Topology {
	next := proto.CloneOf(t)
	next.Version, next.Metadata.Nodes = Overruling(t.Version+1, now), nil
	for _, n := range cluster.Nodes {
		if n.Error == "" && len(next.Metadata.Nodes) < SizeOf(t.Metadata) {
			next.Metadata.Nodes = append(next.Metadata.Nodes, n.Id)
		}
	}
	return next
}

// FollowsLoss reports whether a topology may lack what an earlier one had.
// A version that has jumped to a time is all that shows a restore at level 3, which took the time in seconds.
func FollowsLoss(t *api.Topology) bool {
	return t.History() != 0 || t.GetVersion() > 1<<30 || RestoreOf(t) != 0
}

// TakenEra returns the era above which a forced replica must begin, besides its own. An empty one knows none.
// After an earlier loss, any other may have missed a split whose children began in a later era than its own.
func TakenEra(t *api.Topology, group int, empty bool) uint64 {
	if loss := LastLoss(t, group); loss != nil {
		return loss.Era - 1
	}
	if group == MetadataGroup(t) || !empty && !FollowsLoss(t) {
		return 0
	}
	return t.NewestEra
}

// EraOfChildren returns the least era in which a split's children may begin. Their numbers may be those of children
// that a loss undid, whose replicas may return, and whose cursors consumers keep. Both must be of an older era.
func EraOfChildren(t *api.Topology) uint64 {
	if !FollowsLoss(t) {
		return 0
	}
	return newestEra(t)
}

// UnusedID returns the id for a new node. One that is revoked was given out in a history that has been lost.
func UnusedID(t *api.Topology) (id uint32) {
	for _, n := range t.Nodes {
		id = max(id, n.Id)
	}
	for id++; slices.ContainsFunc(t.Revoked, func(r *api.Revocation) bool { return r.Identity == pki.NodeIdentity(id).String() }); {
		id++
	}
	return id
}
