package hosted

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
	"fernmoor.example/reweave/internal/store/vfs"
)

const diskEvery = 200 * time.Millisecond

// Upkeep returns the tasks that must run beside a Set.
func Upkeep(set *Set) (tasks []func(context.Context)) {
	for _, task := range []func(context.Context, *Set){tickLeaders, survey, trimFeeds, windClocks, followConfirmations, mendFeeds, probeFeeds, regainRetained, holdSpare, ageCaches, scrub, forgetRemoved, regainListings, forgetErasures, blankErased, blankMoved, passTroubles} {
		tasks = append(tasks, func(ctx context.Context) { task(ctx, set) })
	}
	return tasks
}

func tickLeaders(ctx context.Context, set *Set) {
	loop.Every(ctx, set.env.Process, timing.ShardTick, func() {
		for h := range set.All() {
			h.tick()
		}
	})
}

// measureDisk counts as used what waits to be written, new rows of the tables too, and the copy of a shard's tables that a
// checkpoint may need, but for what the spare holds. That is on top of the reserve, which a replica that catches up may overrun.
func measureDisk(set *Set) error {
	set.measuring.Lock()
	defer set.measuring.Unlock()
	owed, tables := set.env.Host.Health().UnsyncedBytes, int64(0)
	for _, s := range set.Shards() {
		tables = max(tables, s.tables.Bytes()+s.archiveBytes())
		owed += s.Readings.Unwritten() + s.Verdicts.Unwritten() + s.summary.Load().addedBytes
	}
	set.env.copyBytes.Store(tables)
	available, total, err := set.env.spare.Space(tables)
	if errors.Is(err, vfs.ErrChanging) {
		return nil
	} else if err != nil {
		return err
	}
	was := set.env.disk.Load()
	d := was.Next(available-min(available, owed), total)
	limitRetention(d, set.Shards())
	set.env.disk.Store(d)
	set.env.Host.Full(d.Exhausted)
	set.env.Host.Short(d.Full)
	if d.Full != was.Full {
		set.env.Logger.Warn("disk space changed what the node accepts", "full", d.Full, "free_bytes", d.Free)
	}
	return nil
}

// holdSpare keeps the room for a copy from other programs, which could otherwise leave a replica no way to go on.
func holdSpare(ctx context.Context, set *Set) {
	env := set.env
	loop.Every(ctx, env.Process, diskEvery, func() {
		available, total, err := env.FS.Space(env.Dir)
		if err == nil {
			err = env.spare.Hold(env.copyBytes.Load(), int64(space.Takeable(available, total)))
		}
		if err != nil { // the room is then counted, but not held
			env.Logger.Debug("cannot hold room for a copy of the tables", "error", err)
		}
	})
}

// limitRetention sets no limit while some shard has yet to load its feeds, whose size is then unknown.
func limitRetention(d *space.Disk, shards []*Shard) {
	var readings, verdicts uint64
	for _, s := range shards {
		if s.summary.Load().at == 0 {
			return
		}
		readings, verdicts = readings+s.Readings.Bytes(), verdicts+s.Verdicts.Bytes()
	}
	d.LimitRetention(readings, verdicts)
}

// survey refreshes what changes slowly: the free space, and the shards' summaries.
func survey(ctx context.Context, set *Set) {
	loop.Every(ctx, set.env.Process, diskEvery, func() {
		if err := measureDisk(set); err != nil {
			set.env.Logger.Warn("cannot measure the disk", "error", err)
		}
		set.countLive()
		var prefixes record.Prefixes
		current := len(set.Shards()) > 0
		for _, s := range set.Shards() {
			s.Replica.Do(s.summarize) // if it is busy, next time
			sum := s.summary.Load()
			prefixes.Add(&sum.prefixes)
			current = current && sum.current
		}
		set.env.fleet.learn(&prefixes, current, set.env.Router.Alive())
		set.env.Pool.SetHints(repair.HintsFor(&prefixes))
	})
}

func followConfirmations(ctx context.Context, set *Set) {
	loop.Every(ctx, set.env.Process, time.Second, func() {
		for _, s := range set.Shards() {
			if set.env.disk.Load().Filling && !s.Replica.Status().Current {
				s.learnConfirmed(ctx)
			}
		}
		endHolds(ctx, set)
	})
}

// trimFeeds deletes what need not be kept.
func trimFeeds(ctx context.Context, set *Set) {
	loop.Every(ctx, set.env.Process, time.Second, func() {
		shards := set.Shards()
		live, sealed := retentionParts(set.env, shards)
		for _, s := range shards {
			generation := s.generation.Load()
			if err := s.trim(s.partOf(live, sealed)); err != nil && generation == s.generation.Load() && !errors.Is(err, feed.ErrCorrupt) {
				set.env.Logger.Warn("cannot trim a feed", "shard", s.number, "error", err)
			}
		}
	})
}

// tableBytes sets the length of the log, as the checkpoints' own size does. Only a third
// counts, since a byte of compact entries takes far longer to replay than one of a table to load.
func tableBytes(set *Set) (total int64) {
	for _, s := range set.Shards() {
		total += s.tables.Bytes() / 3
	}
	return total
}

// removeLeftoverFeeds finishes the dropping of replicas that a crash cut short. It runs before any group starts.
func removeLeftoverFeeds(set *Set) {
	stored := set.env.Host.Stored()
	for number, placement := range set.env.Layout.Get().Shards {
		if slices.Contains(stored, replica.GroupID(number)) || slices.Contains(placement.Nodes, set.env.ID) {
			continue
		}
		if err := set.env.removeFiles(number); err != nil {
			set.env.Logger.Warn("cannot delete the feeds of a replica that has moved", "shard", number, "error", err)
		}
	}
}

// removeFiles deletes those of a shard that has been dropped from the log.
func (env *env) removeFiles(number int) error {
	return errors.Join(env.FS.RemoveAll(env.feedDir(number)), env.FS.RemoveAll(env.tablesDir(number)), newArchives(env.FS, env.Dir, number).resetArchives())
}

// retentionRoom is the bytes of history that a shard may keep.
type retentionRoom struct{ readings, verdicts uint64 }

// retentionParts returns the room of each live shard, and of each sealed one.
func retentionParts(env *env, shards []*Shard) (live, sealed retentionRoom) {
	var readings, verdicts space.FeedSizes
	for _, s := range shards {
		if s.Children() != nil {
			readings.Sealed, verdicts.Sealed = append(readings.Sealed, s.Readings.Bytes()), append(verdicts.Sealed, s.Verdicts.Bytes())
		} else {
			readings.Live, verdicts.Live = append(readings.Live, s.Readings.Bytes()), append(verdicts.Live, s.Verdicts.Bytes())
		}
	}
	r, v := env.disk.Load().ShareRetention(env.RetentionBytes, readings, verdicts)
	return retentionRoom{r.Live, v.Live}, retentionRoom{r.Sealed, v.Sealed}
}

func (s *Shard) partOf(live, sealed retentionRoom) retentionRoom {
	if s.Children() != nil {
		return sealed
	}
	return live
}

// trim deletes history. Readings that a consumer has not confirmed are never that.
func (s *Shard) trim(room retentionRoom) error {
	aged, exhausted := s.summary.Load().deletable, s.env.disk.Load().Exhausted
	return errors.Join(
		s.Readings.Trim(feed.Retention{Needed: s.summary.Load().needed, Aged: aged.Readings, MaxBytes: room.readings, PastCheckpoint: exhausted}),
		s.kept.Trim(feed.Retention{Needed: s.summary.Load().kept.First, PastCheckpoint: exhausted}),
		s.Verdicts.Trim(feed.Retention{Needed: math.MaxUint64, Aged: aged.Verdicts, MaxBytes: room.verdicts, PastCheckpoint: exhausted}))
}
