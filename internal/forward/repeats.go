package forward

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/repeats"
	"fernmoor.example/reweave/internal/core/topology"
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

// restoreGaps returns those of the restores whose reports may still come, and the name of the last restore.
// The topology is a consumer's. An earlier restore counts while stations may still have been answering it at the last one's backup.
func restoreGaps(t *api.Topology) (gaps []RestoreGap, last uint64) {
	_, latest := topology.Recall(t)
	for _, r := range t.GetRecoveries() {
		if began := time.Unix(r.BeganUnix, 0); r.Recalls && time.Unix(latest.BackupUnix, 0).Sub(began) < repeats.OpenFor {
			gaps = append(gaps, RestoreGap{time.Unix(r.BackupUnix, 0), began.Add(lostClockError), r.BackupEnds})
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
	from      Source
	conn      StoreConn
	histories []uint64     // in which it has met readings in doubt
	restore   uint64       // for which it has read the store
	had       []readingKey // sorted
}

// apply blanks the readings in doubt that the store has. All earlier batches must have been committed.
func (f *repeatFilter) apply(ctx context.Context, group []*api.ReadingBatch) error {
	for at, b := range group {
		for i, r := range b.Readings {
			if !r.InDoubt || r.Erased {
				continue
			}
			if !slices.Contains(f.histories, b.History) {
				if err := f.load(ctx, group[:at]); err != nil {
					return fmt.Errorf("readings wait, since the cluster was restored, and the store cannot say which it already has: %w", err)
				}
				f.histories = append(f.histories, b.History)
			}
			if _, has := slices.BinarySearchFunc(f.had, keyOf(r.Session, r.Fcnt), readingKey.compare); has {
				b.Readings[i] = &api.Reading{Offset: r.Offset, Erased: true}
			}
		}
	}
	return nil
}

// load reads the store once for each restore. The batches that it is about to get may be the lost cluster's last.
func (f *repeatFilter) load(ctx context.Context, pending []*api.ReadingBatch) error {
	ctx, cancel := context.WithTimeout(ctx, gapPatience)
	defer cancel()
	top, err := f.from.Client.Topology(ctx)
	if err != nil {
		return err
	}
	gaps, restore := restoreGaps(top)
	if restore == f.restore {
		return nil
	}
	f.restore, f.had = restore, nil
	add := func(session uint64, fcnt uint32) { f.had = append(f.had, keyOf(session, fcnt)) }
	for _, gap := range gaps {
		f.from.Log.Info("the cluster was restored, so the forwarder reads back its store, and will skip the readings that it has", "since", gap.Backup)
		if err := f.conn.Had(ctx, gap, add); err != nil {
			return err
		}
	}
	for _, b := range pending {
		for _, r := range b.Readings {
			add(r.Session, r.Fcnt)
		}
	}
	slices.SortFunc(f.had, readingKey.compare)
	return nil
}
