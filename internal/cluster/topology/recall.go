package topology

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

const (
	// ClockToldEvery is how far the time that a station notes with an acknowledgement may lag its node's.
	ClockToldEvery = 5 * time.Second
	// recallMargin covers that, and the difference between the nodes' clocks and the one that dated the backup.
	recallMargin = time.Minute
)

// Recall returns what the cluster asks of stations, and the restore that asks it. Both are nil if none does.
func Recall(t *api.Topology) (asked *api.Recall, restore *api.Recovery) {
	for _, r := range t.GetRecoveries() {
		if r.Recalls {
			since := max(r.BackupUnix-int64(recallMargin.Seconds()), 0)
			asked, restore = &api.Recall{Restore: r.Name, BackupOf: restore.GetName(), SinceS: uint32(since)}, r
		}
	}
	return asked, restore
}

// RecallsFor returns what a consumer may know of the restores that have asked stations for reports.
// Their Stored has only those of its own stores whose repeats the nodes leave out.
func RecallsFor(t *api.Topology, owns func(name string) bool) (told []*api.Recovery) {
	for _, r := range t.GetRecoveries() {
		if !r.Recalls {
			continue
		}
		brief := &api.Recovery{Name: r.Name, BeganUnix: r.BeganUnix, BackupUnix: r.BackupUnix, Recalls: true, BackupEnds: r.BackupEnds}
		for _, stored := range r.Stored {
			if owns(stored.Name) && WitnessBit(t, stored.Name) != 0 {
				brief.Stored = append(brief.Stored, stored)
			}
		}
		told = append(told, brief)
	}
	return told
}

// HeardUntilMs returns a time after which the cluster that a restore replaced can have heard nothing.
// No restored node starts within the second that names its restore.
func HeardUntilMs(restore *api.Recovery) int64 { return 1000*restore.GetBeganUnix() + 999 }

// WitnessBit returns the bit that stands for a forwarder's store in the readings which a restore found there. It is 0 if no
// restore has read that store, or eight others came first. Restores are only ever added, so a name keeps its bit.
func WitnessBit(t *api.Topology, consumer string) uint8 {
	var names []string
	for _, r := range t.GetRecoveries() {
		for _, stored := range r.Stored {
			if !slices.Contains(names, stored.Name) {
				names = append(names, stored.Name)
			}
		}
	}
	if at := slices.Index(names, consumer); at >= 0 {
		return 1 << at
	}
	return 0
}

// BetterAnswer returns the one of a station's two answers that says more. An agent that has restarted
// since it finished no longer knows that it had all. Either may be nil, and their order does not matter.
func BetterAnswer(a, b *api.Resending) *api.Resending {
	rank := func(r *api.Resending) []uint64 {
		if r == nil {
			return nil
		}
		var done, whole uint64
		if r.Left == 0 {
			done = 1
		}
		if !r.Incomplete {
			whole = 1
		}
		return []uint64{done, whole, r.Sent, r.Left, uint64(r.WholeFromS)}
	}
	if slices.Compare(rank(a), rank(b)) >= 0 {
		return a
	}
	return b
}
