package hosted

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/feed"
)

const (
	mendEvery = 200 * time.Millisecond
	// mendRetry follows an attempt that left something damaged.
	mendRetry = 2 * time.Second
	// scrubAfter spares the segments that consumers are still reading.
	scrubAfter = time.Hour
)

// scrub reads a megabyte of each archive, one of tables, and a segment of a feed each second, of each shard in turn, while there is spare time.
func scrub(ctx context.Context, set *Set) {
	env, turn := set.env, int(set.env.Process.Uint64()>>40) // so that frequent restarts leave no shard out
	loop.Every(ctx, env.Process, time.Second, func() {
		shards := set.Shards()
		if len(shards) == 0 || !env.Spare.Has(admit.Scrub) {
			return
		}
		defer func(began time.Duration) { env.Spare.Book(admit.Scrub, env.Process.Now()-began) }(env.Process.Now())
		turn++
		s := shards[turn%len(shards)]
		s.scrubArchives()
		if feeds := []*feed.Feed{s.Readings, s.kept, s.Readings, s.Verdicts}; !env.Host.Gate().Slow() {
			feeds[turn/len(shards)%len(feeds)].Scrub(env.Process.Wall().Add(-scrubAfter))
			if err := s.tables.Scrub(); err != nil {
				s.Replica.SaveAgain(err)
			}
		}
	})
}

func probeFeeds(ctx context.Context, set *Set) {
	loop.Every(ctx, set.env.Process, mendEvery, func() {
		for _, s := range set.Shards() {
			s.Readings.Probe()
			s.Verdicts.Probe()
			s.kept.Probe()
		}
	})
}

func mendFeeds(ctx context.Context, set *Set) {
	failedAt := map[int]time.Duration{} // by shard
	loop.Every(ctx, set.env.Process, mendEvery, func() {
		for _, s := range set.Shards() {
			at, failed := failedAt[s.number]
			if s.mender.mending.Store(s.mender.damaged()); !s.Mending() {
				s.mender.unreadable.Store(false)
				delete(failedAt, s.number)
				continue
			}
			if failed && set.env.Process.Now()-at < mendRetry {
				continue
			}
			err := s.mender.mend(ctx)
			if s.mender.unreadable.Store(errors.Is(err, feed.ErrUnreadable)); err == nil {
				set.env.Logger.Warn("a feed was corrupt or missing, and has been mended from the other replicas", "shard", s.number)
			} else {
				failedAt[s.number] = set.env.Process.Now()
				if !failed {
					set.env.Logger.Error("a feed is corrupt or missing, and cannot be mended yet", "shard", s.number, "error", err)
				}
			}
		}
	})
}

// regainRetained has each feed find out whether it has lost the start of its history, and fetch it. They take turns,
// since one that has yet to ask serves nobody from its start. Gigabytes may come, so it works in spare time.
func regainRetained(ctx context.Context, set *Set) {
	env, failedAt, files := set.env, map[*feed.Feed]time.Duration{}, 0
	round := func() (more bool) {
		maps.DeleteFunc(failedAt, func(_ *feed.Feed, at time.Duration) bool { return env.Process.Now()-at >= mendRetry })
		before := files
		for _, s := range set.Shards() {
			room := func() retentionRoom {
				live, sealed := retentionParts(env, set.Shards())
				return s.partOf(live, sealed)
			}
			regain := func(f *feed.Feed, room func() uint64) {
				// Until it is current, a replica does not know what has expired.
				if _, failed := failedAt[f]; failed || !s.summary.Load().current {
					return
				}
				env.Spare.Await(ctx, admit.Rebuild)
				began := env.Process.Now()
				if fetched, err := f.Regain(room, s.mender.fetcher(ctx, f)); fetched {
					files++
					env.Spare.Book(admit.Rebuild, env.Process.Now()-began)
				} else if err != nil {
					failedAt[f] = env.Process.Now()
				}
			}
			regain(s.Readings, func() uint64 { return room().readings })
			regain(s.Verdicts, func() uint64 { return room().verdicts })
		}
		if files > before {
			return true
		}
		if files > 0 {
			env.Logger.Info("fetched old history that this node lacked", "files", files)
		}
		files = 0
		return false
	}
	for pause := mendEvery; loop.Sleep(ctx, env.Process, pause); {
		if pause = mendEvery; round() {
			pause = 0
		}
	}
}

// Unreadable reports whether the disk fails reads that no mending cures, or the feeds' files cannot be opened.
// Its node cannot try kept frames or send whole snapshots, so it should not lead.
func Unreadable(set *Set) bool { return readsFail(set) || filesWithheld(set) }

func filesWithheld(set *Set) bool {
	return slices.ContainsFunc(set.Shards(), func(s *Shard) bool { return s.Readings.Withheld() || s.Verdicts.Withheld() || s.kept.Withheld() })
}

func readsFail(set *Set) bool {
	return slices.ContainsFunc(set.Shards(), func(s *Shard) bool { return s.mender.unreadable.Load() })
}

func damageAlerts(set *Set) []string {
	alerts := unbackedAlerts(set)
	if filesWithheld(set) {
		alerts = append(alerts, "The system refuses this node the files of its feeds. Check its limit on open files, the files' owner, and the disk.")
	}
	if readsFail(set) {
		alerts = append(alerts, "Reads from the disk are failing, even of what has just been written. Mend the disk, or replace the node.")
	}
	var numbers []int
	for _, s := range set.Shards() {
		if s.mender.damaged() {
			numbers = append(numbers, s.number)
			alerts = append(alerts, s.mender.holeAlert()...)
		}
	}
	if numbers == nil {
		return alerts
	}
	return append(alerts, fmt.Sprintf("Feed or tombstone files of shards %v are corrupt or missing. Each bad block is fetched as soon as a replica that has it answers.", numbers))
}
