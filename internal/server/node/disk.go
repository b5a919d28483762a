package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/replica"
)

const (
	diskEvery = 200 * time.Millisecond
	// leastDiskPerShard leaves room beside the segments in which its feeds end.
	leastDiskPerShard = 20 << 20
)

// diskState is how much room the data directory has.
type diskState struct {
	// free leaves out the reserve, which serves checkpoints and consumers' confirmations.
	free, total uint64
	// While filling, history is cut short. When full, this node's leaders refuse reports.
	filling, full bool
	// From when nothing is free until it is no longer full, its replicas take only what their groups need them to.
	exhausted bool
	// history is how much of that the disk has room for.
	history uint64
}

// measureDisk counts as used what waits to be written, and the copy of a shard's tables that a
// checkpoint may need. That is on top of the reserve, which a replica that catches up may overrun.
func (n *Node) measureDisk() error {
	n.measuring.Lock()
	defer n.measuring.Unlock()
	owed, tables := n.host.Health().UnsyncedBytes, uint64(0)
	for _, s := range n.hostedShards() {
		tables = max(tables, uint64(s.tables.Bytes()))
		owed += s.readings.Unwritten() + s.verdicts.Unwritten()
	}
	available, total, err := n.FS.Space(n.Dir)
	if err != nil {
		return err
	}
	was := n.disk.Load()
	d := was.next(available-min(available, owed+tables), total)
	d.history = n.measureHistory(d.free+reserveOf(total), total)
	n.disk.Store(d)
	n.host.Full(d.exhausted)
	if d.full != was.full {
		n.Logger.Warn("disk space changed what the node accepts", "full", d.full, "free_bytes", d.free)
	}
	return nil
}

func reserveOf(total uint64) uint64 { return min(total/16, 1<<30) }

func (was *diskState) next(available, total uint64) *diskState {
	reserve := reserveOf(total)
	d := &diskState{free: available - min(available, reserve), total: total, filling: available < 4*reserve, full: available < 2*reserve}
	d.exhausted = d.free == 0 || was.exhausted && d.full
	return d
}

// diskFullFor reports whether a group that this node leads lacks the room for
// a majority. One full follower only falls behind.
func (n *Node) diskFullFor(members []replica.NodeID) bool {
	alive, full, roomy := n.router.Alive(), false, false
	for _, id := range members {
		if peer := alive[uint32(id)]; peer != nil {
			full, roomy = full || peer.DiskLow, roomy || !peer.DiskLow
		}
	}
	return n.disk.Load().full || full && !roomy
}

// survey refreshes what changes slowly: the free space, and the shards' summaries.
func (n *Node) survey(ctx context.Context) {
	loop.Every(ctx, n.Process, diskEvery, func() {
		if err := n.measureDisk(); err != nil {
			n.Logger.Warn("cannot measure the disk", "error", err)
		}
		var prefixes repair.Prefixes
		for _, s := range n.hostedShards() {
			s.group.Do(s.summarize) // if it is busy, next time
			prefixes.Add(&s.summary.Load().prefixes)
		}
		n.learnFleet(&prefixes)
		n.pool.SetHints(repair.HintsFor(&prefixes))
	})
}

func (n *Node) followConfirmations(ctx context.Context) {
	loop.Every(ctx, n.Process, time.Second, func() {
		for _, s := range n.hostedShards() {
			if n.disk.Load().filling && !s.group.Status().Current {
				s.learnConfirmed(ctx)
			}
		}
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
		stuck = cmp.Or(stuck, s.readings.Err(), s.verdicts.Err(), s.kept.Err())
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
	if d.exhausted {
		alert += " Its replicas stop copying wherever the other two suffice, and go on by themselves when there is room."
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
