package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/store/feed"
)

const (
	diskEvery = 200 * time.Millisecond
	// leastDiskPerShard leaves room beside the segments in which its feeds end.
	leastDiskPerShard = 20 << 20
)

// diskState is how much room the data directory has.
type diskState struct {
	free, total uint64
	// While filling, history is cut short. When full, reports are refused, and
	// the reserve that is left serves checkpoints and consumers' confirmations.
	filling, full bool
}

func measureDisk(dir string) (*diskState, error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return nil, err
	}
	d := &diskState{free: fs.Bavail * uint64(fs.Bsize), total: fs.Blocks * uint64(fs.Bsize)}
	reserve := min(d.total/8, 2<<30)
	d.filling, d.full = d.free < 2*reserve, d.free < reserve
	return d, nil
}

// diskFullFor reports whether a group that this node leads lacks the room for
// a majority. One full follower only falls behind.
func (n *Node) diskFullFor(members []replica.NodeID) bool {
	alive, full, roomy := n.view.alive(), false, false
	for _, id := range members {
		if peer := alive[uint32(id)]; peer != nil {
			full, roomy = full || peer.DiskLow, roomy || !peer.DiskLow
		}
	}
	return n.disk.Load().full || full && !roomy
}

// keepDisk watches the free space, and deletes what need not be kept.
func (n *Node) keepDisk(ctx context.Context) {
	go every(ctx, diskEvery, func() {
		if d, err := measureDisk(n.Dir); err != nil {
			n.Logger.Warn("cannot measure the disk", "error", err)
		} else if was := n.disk.Swap(d); d.full != was.full {
			n.Logger.Warn("disk space changed what the node accepts", "full", d.full, "free_bytes", d.free)
		}
		var prefixes repair.Prefixes
		for _, s := range n.hostedShards() {
			s.group.Do(s.summarize) // if it is busy, next time
			prefixes.Add(&s.summary.Load().prefixes)
		}
		n.pool.SetHints(repair.HintsFor(&prefixes))
	})
	lacking := map[*shardService]int{}
	every(ctx, time.Second, func() {
		shards, still := n.hostedShards(), map[*shardService]int{}
		for _, s := range shards {
			generation := s.generation.Load()
			if err := s.trim(len(shards)); err != nil && generation == s.generation.Load() {
				n.Logger.Warn("cannot trim a feed", "shard", s.number, "error", s.checkFeed(err))
			}
			// Just after a restart, what is needed may be out of date.
			if !s.lacksReadings() {
				continue
			}
			if still[s] = lacking[s] + 1; still[s] > 10 {
				_ = s.checkFeed(fmt.Errorf("%w: unconfirmed readings are missing", feed.ErrCorrupt))
			}
		}
		lacking = still
	})
}

func (n *Node) hostedShards() (shards []*shardService) {
	for number := range n.shards {
		if h := n.hosted[number].Load(); h != nil {
			shards = append(shards, h.shard)
		}
	}
	return shards
}

// trim gives this shard an equal part of the node's history. Readings that a
// consumer has not confirmed are never history.
func (s *shardService) trim(shards int) error {
	n, d := s.node, s.node.disk.Load()
	if d.total == 0 {
		return nil
	}
	room := cmp.Or(n.HistoryBytes, min(d.total/4, 16<<30))
	readingsRoom := room / 3
	if d.filling {
		room, readingsRoom = min(room, d.total/16, 1<<30), 0
	}
	since := time.Now().Add(-n.History)
	return errors.Join(
		s.readings.Trim(feed.Retention{Needed: s.summary.Load().needed, Since: since, MaxBytes: readingsRoom / uint64(shards)}),
		s.verdicts.Trim(feed.Retention{Needed: math.MaxUint64, Since: since, MaxBytes: (room - readingsRoom) / uint64(shards)}))
}

func (s *shardService) lacksReadings() bool {
	oldest, err := s.readings.Oldest()
	return s.group.Status().Ready && (errors.Is(err, feed.ErrCorrupt) || err == nil && oldest > s.summary.Load().needed)
}

// diskAlerts says what is wrong with the disk, and who is the cause.
func (n *Node) diskAlerts() (alerts []string) {
	d, shards := n.disk.Load(), n.hostedShards()
	var kept uint64 // about, of unconfirmed readings
	behind, stuck := map[string]uint64{}, n.host.Health().Stalled
	for _, s := range shards {
		sum, end := s.summary.Load(), s.readings.End()
		kept += min(s.readings.Bytes(), (end-min(sum.needed, end))*256)
		for _, lag := range sum.lags {
			behind[lag.Name] += end - min(lag.OldestNeeded, end)
		}
		stuck = cmp.Or(stuck, s.readings.Err(), s.verdicts.Err())
	}
	if stuck != nil {
		alerts = append(alerts, fmt.Sprintf("Writes to the disk are failing: %v.", stuck))
	}
	if !d.filling && kept <= d.free {
		return alerts
	}
	alert := fmt.Sprintf("The disk is filling: %d MB of %d MB are free.", d.free>>20, d.total>>20)
	if d.full {
		alert = fmt.Sprintf("The disk is full, so this node takes no reports for the shards that it leads: %d MB of %d MB are free.", d.free>>20, d.total>>20)
	}
	if least := uint64(len(shards)) * leastDiskPerShard; d.total < least {
		alert += fmt.Sprintf(" It is too small: %d shards need %d MB, in files that cannot be trimmed.", len(shards), least>>20)
	}
	if kept < (d.total-d.free)/100 {
		return append(alerts, alert+" Unconfirmed readings are not the cause.")
	}
	if len(behind) == 0 {
		return append(alerts, alert+" No consumer is registered, so no reading may be deleted.")
	}
	laggard := slices.MaxFunc(slices.Sorted(maps.Keys(behind)), func(a, b string) int { return cmp.Compare(behind[a], behind[b]) })
	return append(alerts, fmt.Sprintf("%s Consumer %q is furthest behind, by %d readings.", alert, laggard, behind[laggard]))
}
