package node

import (
	"cmp"
	"fmt"
	"iter"
	"time"

	"github.com/dustin/go-humanize"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/shard"
)

const (
	// Kept frames may take retryRate tag trials a second in the cluster, or
	// leastRetryRate in each shard. That is about a core of each node.
	retryRate, leastRetryRate = 3e6, 6e4
	// warnBefore is how long the alert comes before a kept frame expires.
	warnBefore = 24 * time.Hour
	// tellDropsFor is how long the alert outlasts the last frame that found no room.
	tellDropsFor = time.Hour
)

// keptRoom returns the disk that each shard's kept frames may take.
func (n *Node) keptRoom() uint64 {
	const unmeasured = 1 << 30
	room := cmp.Or(n.KeptBytes, min(n.disk.Load().total/8, 64<<30), unmeasured)
	return max(1, room/uint64(max(1, len(n.hostedShards()))))
}

func (s *shardService) gatherKept(index *shard.KeptIndex, retry *shard.Retry) {
	reader := s.kept.NewReader()
	err := index.Gather(retry, func(offset uint64) (iter.Seq2[uint64, []byte], error) {
		run, err := reader.Read(offset)
		return run.All(), err
	}, s.keptLostBefore.Load())
	// The leader asks again. Frames that expired meanwhile are no fault, and damage is mended.
	s.node.Logger.Debug("read kept frames", "shard", s.number, "error", err)
}

func (s *shardService) keepSettings() shard.KeepSettings {
	n := s.node
	return shard.KeepSettings{
		KeptRoom: n.keptRoom(), RetryRate: max(retryRate/float64(n.shards), leastRetryRate),
		InFleet: func(addr frame.DevAddr) bool { return n.fleet.Load().covers(addr) },
	}
}

// summarizeKept fills in a new summary, and tells the leader its room.
func (s *shardService) summarizeKept(now *summary) {
	was, room := s.summary.Load(), s.node.keptRoom()
	now.kept, now.droppedAt = s.state.Kept(), was.droppedAt
	now.totals.KeptOldestS, now.totals.KeptRoomUsed = now.kept.Oldest.Seconds(), float64(now.kept.Claimed())/float64(room)
	if s.leader != nil {
		s.leader.KeptRoom = room
	}
	if s.leading && now.kept.Dropped > was.kept.Dropped {
		now.droppedAt = now.at
	}
}

// prefixSet has a bit for each address prefix. Beacons carry those of each node's shards.
type prefixSet [1 << frame.PrefixBits / 8]byte

// covers is true of any address while there are no meters.
func (set *prefixSet) covers(addr frame.DevAddr) bool {
	return set == nil || *set == prefixSet{} || set[addr.Prefix()/8]>>(addr.Prefix()%8)&1 == 1
}

// learnFleet notes the prefixes of this node's shards, and adds those of the other nodes'.
func (n *Node) learnFleet(prefixes *repair.Prefixes) {
	var own prefixSet
	for prefix, sessions := range prefixes {
		if sessions > 0 {
			own[prefix/8] |= 1 << (prefix % 8)
		}
	}
	all := own
	for _, peer := range n.router.Alive() {
		for i, bits := range peer.Prefixes[:min(len(peer.Prefixes), len(all))] {
			all[i] |= bits
		}
	}
	n.ownPrefixes.Store(&own)
	n.fleet.Store(&all)
}

// keptAlerts warns, for the shards that this node leads, before any kept frame is lost.
func (n *Node) keptAlerts() (alerts []string) {
	var oldest, fullest shard.Kept
	dropping, room := false, n.keptRoom()
	for _, s := range n.hostedShards() {
		if sum := s.summary.Load(); s.group.Status().Leading {
			if sum.kept.Oldest > oldest.Oldest {
				oldest = sum.kept
			}
			if sum.kept.Claimed() > fullest.Claimed() {
				fullest = sum.kept
			}
			dropping = dropping || sum.droppedAt > 0 && n.now()-sum.droppedAt < tellDropsFor
		}
	}
	const remedy = "Import the missing meters, or raise --kept-bytes."
	if dropping {
		alerts = append(alerts, "Frames that wait for their meters' keys have been dropped in the last hour, for want of room. "+remedy)
	}
	if fullest.Claimed() > room/2 {
		alerts = append(alerts, fmt.Sprintf("Frames that wait for their meters' keys take %s of a shard's %s, most of all station %s's, whose next ones are dropped first. %s",
			humanize.Bytes(fullest.Bytes), humanize.Bytes(room), frame.EUI64(fullest.Heaviest), remedy))
	}
	if oldest.Oldest > shard.KeepFor-warnBefore {
		alerts = append(alerts, fmt.Sprintf("Frames have waited %.0f hours for their meters' keys, and are dropped after %.0f. If they are the fleet's, import the missing meters.",
			oldest.Oldest.Hours(), shard.KeepFor.Hours()))
	}
	return alerts
}
