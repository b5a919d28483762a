package hosted

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/shard/kept"
)

// Alerts says what is wrong with a node's replicas.
func Alerts(set *Set) []string {
	return slices.Concat(diskAlerts(set), damageAlerts(set), keptAlerts(set), twinAlerts(set), strayAlerts(set))
}

// ReadsHang reports whether the disk has left a read of the log, a feed or an archive unanswered. Such a node should lead no more than an Unreadable one.
func ReadsHang(set *Set) bool {
	return set.env.Host.Health().ReadingFor >= timing.DiskHung ||
		slices.ContainsFunc(set.Shards(), func(s *Shard) bool {
			return s.Readings.Hung() || s.Verdicts.Hung() || s.kept.Hung() || s.reads.Longest(set.env.Process) >= timing.DiskHung
		})
}

// aboutBytes estimates the room that some of a feed's readings take.
func aboutBytes(readings, feedBytes uint64) uint64 { return min(feedBytes, readings*256) }

// diskAlerts says what is wrong with the disk, and who is the cause.
func diskAlerts(set *Set) (alerts []string) {
	if ReadsHang(set) {
		alerts = append(alerts, fmt.Sprintf("A read from the disk has had no answer for over %v. Mend the disk, or replace the node.", timing.DiskHung))
	}
	d, shards := set.env.disk.Load(), set.Shards()
	var kept uint64 // about, of unconfirmed readings
	tables := set.env.copyBytes.Load()
	behind, stuck := map[string]uint64{}, set.env.Host.Health().Stalled
	for _, s := range shards {
		sum, end := s.summary.Load(), s.Readings.End()
		kept += aboutBytes(end-min(sum.needed, end), s.Readings.Bytes())
		tables += s.tables.Bytes() + s.archiveBytes() + int64(sum.addedBytes)
		for _, lag := range sum.lags {
			behind[lag.Name] += end - min(lag.OldestNeeded, end)
		}
		stuck = cmp.Or(stuck, s.Readings.Err(), s.Verdicts.Err(), s.kept.Err())
	}
	if stuck != nil {
		alerts = append(alerts, fmt.Sprintf("Writes to the disk are failing: %v.", stuck))
	}
	if wait := set.env.Host.Health().UnsyncedFor; stuck == nil && wait >= timing.DiskHung {
		alerts = append(alerts, fmt.Sprintf("The disk hangs: a write has waited for %v. Mend the disk, or replace the node.", wait.Truncate(time.Second)))
	}
	if !d.Filling && kept <= d.Free {
		return alerts
	}
	alert := fmt.Sprintf("The disk is filling: %d MB of %d MB are free.", d.Free>>20, d.Total>>20)
	if d.Full {
		alert = fmt.Sprintf("The disk is full, so this node takes no reports for the shards that it leads: %d MB of %d MB are free.", d.Free>>20, d.Total>>20)
	}
	if d.Exhausted {
		alert += " Its replicas stop copying wherever the others suffice, and go on by themselves when there is room."
	}
	if least := uint64(len(shards)) * space.LeastDiskPerShard; d.Total < least {
		alert += fmt.Sprintf(" It is too small: %d shards need %d MB, in files that cannot be trimmed.", len(shards), least>>20)
	} else if uint64(tables) > d.Total/2 { // the log and the reserves may need the rest
		alert += fmt.Sprintf(" It is too small: the meters' tables, and the room to rewrite them, take %d MB. Enlarge it, or add nodes.", tables>>20)
	}
	if kept < (d.Total-d.Free)/100 {
		return append(alerts, alert+" Unconfirmed readings are not the cause.")
	}
	if len(behind) == 0 {
		return append(alerts, alert+" No consumer is registered, so no reading may be deleted.")
	}
	laggard := slices.MaxFunc(slices.Sorted(maps.Keys(behind)), func(a, b string) int { return cmp.Compare(behind[a], behind[b]) })
	return append(alerts, fmt.Sprintf("%s Consumer %q is furthest behind, by %d readings.", alert, laggard, behind[laggard]))
}

// keptAlerts warns, for the shards that this node leads, before any kept frame is lost.
func keptAlerts(set *Set) (alerts []string) {
	var fullest kept.Summary
	var expiry kept.Expiry
	unread, room := 0, set.env.keptRoom()
	for _, s := range set.Shards() {
		if sum := s.summary.Load(); s.Replica.Status().Leading {
			expiry = expiry.Plus(sum.kept.Expiry)
			if sum.kept.Claimed() > fullest.Claimed() {
				fullest = sum.kept
			}
			unread += sum.keptUnread
		}
	}
	if unread > 0 {
		alerts = append(alerts, fmt.Sprintf("Frames that wait for their meters' keys lie in bad blocks, and cannot be delivered until those are mended: %d. The others are not held up.", unread))
	}
	if fullest.Claimed() > room/2 {
		fate := "are refused first"
		if fullest.Claimed() > room-min(room/10, 1<<10) {
			fate = "are being refused, and wait in its spool"
		}
		alerts = append(alerts, fmt.Sprintf("Frames that wait for their meters' keys take %s of a shard's %s, most of all station %s's, whose next ones %s. Import the missing meters, or raise --kept-bytes.",
			humanize.Bytes(fullest.Bytes), humanize.Bytes(room), frame.EUI64(fullest.Heaviest), fate))
	}
	if expiry.IsNews() {
		alerts = append(alerts, fmt.Sprintf("Frames that have waited %.0f hours for their meters' keys are dropped within a day: %d, against %d in the last day. If they are the fleet's, import the missing meters.",
			(kept.For-kept.WarnBefore).Hours(), expiry.Expiring, expiry.Expired))
	}
	return alerts
}

// twinAlerts tells of meters that the first release stored with one address and
// network key. Each shard's leader tells of its own.
func twinAlerts(set *Set) []string {
	var sessions uint64
	var example *api.KeyConflict
	for _, s := range set.Shards() {
		if totals := s.summary.Load().totals; totals.GetKeyConflicts() > 0 && s.Replica.Status().Leading {
			sessions, example = sessions+totals.KeyConflicts, totals.KeyConflict
		}
	}
	if sessions == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d meters share an address and network key with another, and deliver nothing. "+
		"One pair is %s and %s. Remove the one whose EUI is wrong, with `reweave meters remove`.",
		sessions, frame.EUI64(example.DevEui), frame.EUI64(example.OtherDevEui))}
}
