package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/store/feed"
)

// A replica whose feed is corrupt is erased and fetched again. Its meters and
// counters are still good, though, and the same fault may have hit the others:
// so replicas go one at a time, and only while some other one is whole.
const (
	mendEvery = 200 * time.Millisecond
	// mendAfter polls in a row outlast another replica's decision to go first.
	mendAfter = 3
	// Damage that is not met again for this long may have been trimmed away.
	damagedFor = time.Minute
)

// checkFeed notes the damage if err says that a feed is corrupt.
func (s *shardService) checkFeed(err error) error {
	if errors.Is(err, feed.ErrCorrupt) {
		if !s.damaged() {
			s.node.Logger.Error("a feed is corrupt", "shard", s.number, "error", err)
		}
		s.damagedUntil.Store(int64(s.node.now() + damagedFor))
	}
	return err
}

func (s *shardService) damaged() bool { return s.node.now() < time.Duration(s.damagedUntil.Load()) }

func (n *Node) damagedShards() []*shardService {
	return slices.DeleteFunc(n.hostedShards(), func(s *shardService) bool { return !s.damaged() })
}

// mend rebuilds damaged replicas, each when its turn comes.
func (n *Node) mend(ctx context.Context) {
	turns := map[*shardService]int{}
	every(ctx, mendEvery, func() {
		damaged, still, waiting := n.damagedShards(), map[*shardService]int{}, false
		var cluster *api.ClusterStatus
		if len(damaged) > 0 {
			cluster = n.clusterStatus(ctx, &api.StatusRequest{})
		}
		for _, s := range damaged {
			switch whole, turn := mayRebuild(cluster, n.id, s.status()); {
			case !whole:
			case !turn:
				waiting = true
			case turns[s] < mendAfter:
				still[s] = turns[s] + 1
			default:
				s.group.Rebuild()
			}
		}
		// The replica that it waits for may need a snapshot, which a damaged leader cannot send.
		n.yielding.Store(waiting)
		turns = still
	})
}

// mayRebuild reports whether another voter is whole, and whether all the others
// are ready and none is to go first.
func mayRebuild(cluster *api.ClusterStatus, self uint32, mine *api.ReplicaStatus) (whole, turn bool) {
	replicas := map[uint32]*api.ReplicaStatus{}
	for _, node := range cluster.Nodes {
		if i := slices.IndexFunc(node.Replicas, func(r *api.ReplicaStatus) bool { return r.Group == mine.Group }); i >= 0 {
			replicas[node.Id] = node.Replicas[i]
		}
	}
	turn = true
	for _, id := range mine.Voters {
		if r := replicas[id]; id != self {
			whole = whole || r.GetReady() && !r.Damaged
			turn = turn && r.GetReady() && (!r.Damaged || id > self)
		}
	}
	return whole, turn
}

func (n *Node) damageAlerts() []string {
	var numbers []int
	for _, s := range n.damagedShards() {
		numbers = append(numbers, s.number)
	}
	if numbers == nil {
		return nil
	}
	return []string{fmt.Sprintf("Feed files of shards %v are corrupt or missing. Each is rebuilt once its other replicas are ready and one is whole.", numbers)}
}
