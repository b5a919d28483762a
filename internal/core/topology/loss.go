package topology

import (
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

// RegrowMetadata places a lost metadata group on nodes that answer, where it begins empty. Its only state is the topology,
// which every node has. The version jumps to the time, since the lost nodes may have had later ones, and clients remember those.
func RegrowMetadata(t *api.Topology, cluster *api.ClusterStatus, now time.Time) *api.Topology {
	next := proto.CloneOf(t)
	next.Version, next.Metadata.Nodes = Overruling(t.Version+1, now), nil
	for _, n := range cluster.Nodes {
		if n.Error == "" && len(next.Metadata.Nodes) < Replicas {
			next.Metadata.Nodes = append(next.Metadata.Nodes, n.Id)
		}
	}
	return next
}

// FollowsLoss reports whether a topology may lack what an earlier one had, since its version has jumped to a time.
// That is all that shows a restore by 94be405, which took the time in seconds.
func FollowsLoss(t *api.Topology) bool { return t.GetVersion() > 1<<30 || RestoreOf(t) != 0 }

// TakenEra returns the era above which a forced replica must begin, besides its own. An empty one knows none.
// After an earlier loss, any other may have missed a split whose children began in a later era than its own.
func TakenEra(t *api.Topology, group int, empty bool) uint64 {
	if group == MetadataGroup(t) || !empty && !FollowsLoss(t) {
		return 0
	}
	return t.NewestEra
}

// EraOfChildren returns the least era in which a split's children may begin. Their numbers may be those of children
// that a loss undid, whose replicas may return, and whose cursors consumers keep. Both must be of an older era.
func EraOfChildren(t *api.Topology) uint64 {
	if !FollowsLoss(t) || t.Level < Fourth {
		return 0
	}
	return t.NewestEra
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
