package forward

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/shard/repeats"
)

const (
	// lostClockError is how far a lost cluster's or a forwarder's clock may be ahead of the one that dated a restore.
	lostClockError = time.Hour
	// gapPatience allows for a store that must list tens of millions of readings.
	gapPatience = 30 * time.Minute
)

// RestoreGap is the part of a store that has every reading which stations may send again after a restore.
type RestoreGap struct {
	Backup, Until time.Time
	ends          []uint64
}

// From returns the first offset of a shard that the backup lacks.
func (g RestoreGap) From(shard uint32) uint64 {
	if int(shard) < len(g.ends) {
		return g.ends[shard]
	}
	return 0
}

// unreadGap is one that a forwarder has yet to read back.
type unreadGap struct {
	RestoreGap
	// recent is for the last restore's, and for one whose reports were still expected at that one's backup.
	recent bool
}

// mayHave spares a store from listing an old gap, which may have a hundred million readings, until one of them may have come again.
// No age rules that out: a cluster may be opened days after its restore, and a station may answer it later still.
func (g unreadGap) mayHave(r *api.Reading) bool {
	return g.recent || r.TimeUncertain || r.TimeUnixMs <= g.Until.UnixMilli()
}

// restoreGaps returns those of all restores that have asked for reports, and the name of the last. The topology is a consumer's.
func restoreGaps(t *api.Topology) (gaps []unreadGap, last uint64) {
	_, latest := topology.Recall(t)
	for _, r := range t.GetRecoveries() {
		if began := time.Unix(r.BeganUnix, 0); r.Recalls {
			gap := RestoreGap{time.Unix(r.BackupUnix, 0), began.Add(lostClockError), r.BackupEnds}
			gaps = append(gaps, unreadGap{gap, time.Unix(latest.BackupUnix, 0).Sub(began) < repeats.OpenFor})
		}
	}
	return gaps, latest.GetName()
}

// readingKey is a session and a counter, with no padding.
type readingKey struct{ sessionHigh, sessionLow, fcnt uint32 }

func keyOf(session uint64, fcnt uint32) readingKey {
	return readingKey{uint32(session >> 32), uint32(session), fcnt}
}

func (k readingKey) compare(other readingKey) int {
	return cmp.Or(cmp.Compare(k.sessionHigh, other.sessionHigh), cmp.Compare(k.sessionLow, other.sessionLow), cmp.Compare(k.fcnt, other.fcnt))
}

// repeatFilter keeps a store from getting a reading twice after a restore. The cluster leaves out those that the restore found
// under the store's name, but that may have been in a standby that was behind, or in an earlier table, so no store is spared this.
// It must not outlive its connection, since the store may then have lost commits.
type repeatFilter struct {
	topology  func(context.Context) (*api.Topology, error)
	log       *slog.Logger
	conn      StoreConn
	histories []uint64 // in which it has met readings in doubt
	restore   uint64   // for which it reads the store
	unread    []unreadGap
	had       []readingKey // sorted
}

// apply blanks the readings in doubt that the store has. All earlier batches must have been committed.
func (f *repeatFilter) apply(ctx context.Context, group []*api.ReadingBatch) error {
	for at, b := range group {
		for i, r := range b.Readings {
			if !r.InDoubt || r.Erased {
				continue
			}
			if err := f.prepareFor(ctx, r, b.History, group[:at]); err != nil {
				return fmt.Errorf("readings wait, since the cluster was restored, and the store cannot say which it already has: %w", err)
			}
			if _, has := slices.BinarySearchFunc(f.had, keyOf(r.Session, r.Fcnt), readingKey.compare); has {
				b.Readings[i] = &api.Reading{Offset: r.Offset, Erased: true}
			}
		}
	}
	return nil
}

// prepareFor reads back the gaps that may have a reading, each once for each restore.
func (f *repeatFilter) prepareFor(ctx context.Context, r *api.Reading, history uint64, pending []*api.ReadingBatch) error {
	if !slices.Contains(f.histories, history) {
		if err := f.findGaps(ctx, pending); err != nil {
			return err
		}
		f.histories = append(f.histories, history)
	}
	for at := len(f.unread) - 1; at >= 0; at-- {
		if gap := f.unread[at]; gap.mayHave(r) {
			if err := f.readBack(ctx, gap.RestoreGap); err != nil {
				return err
			}
			f.unread = slices.Delete(f.unread, at, at+1)
		}
	}
	return nil
}

// findGaps begins again if there has been another restore. The batches that the store is about to get may be the lost cluster's last.
func (f *repeatFilter) findGaps(ctx context.Context, pending []*api.ReadingBatch) error {
	ctx, cancel := context.WithTimeout(ctx, gapPatience)
	defer cancel()
	top, err := f.topology(ctx)
	if err != nil {
		return err
	}
	gaps, restore := restoreGaps(top)
	if restore == f.restore {
		return nil
	}
	f.restore, f.unread, f.had = restore, gaps, nil
	for _, b := range pending {
		for _, r := range b.Readings {
			f.add(r.Session, r.Fcnt)
		}
	}
	slices.SortFunc(f.had, readingKey.compare)
	return nil
}

func (f *repeatFilter) readBack(ctx context.Context, gap RestoreGap) error {
	ctx, cancel := context.WithTimeout(ctx, gapPatience)
	defer cancel()
	f.log.Info("the cluster was restored, so the forwarder reads back its store, and will skip the readings that it has", "since", gap.Backup)
	if err := f.conn.Had(ctx, gap, f.add); err != nil {
		return err
	}
	slices.SortFunc(f.had, readingKey.compare)
	return nil
}

func (f *repeatFilter) add(session uint64, fcnt uint32) { f.had = append(f.had, keyOf(session, fcnt)) }
