package node

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/store/feed"
)

const (
	// History may take a quarter of the disk, up to assuredHistory, whatever else is on it.
	assuredHistory = 16 << 30
	// copiedHistory keeps a rebuild short, unless the operator has said how much history there is.
	copiedHistory = 6 << 30
)

// roomForHistory returns what the feeds, of the given sizes, may grow or must shrink to.
// It leaves a quarter of the disk free, and twice that at which it counts as filling.
func roomForHistory(available, total, readings, verdicts uint64) uint64 {
	room := available + readings + verdicts
	room -= min(room, max(total/4, 8*reserveOf(total)))
	// Readings that are not confirmed may take more than their half.
	return max(min(room, 2*(room-min(room, readings))), min(total/4, assuredHistory))
}

// measureHistory sets no limit while some shard has yet to load its feeds, whose size is then unknown.
func (n *Node) measureHistory(available, total uint64) uint64 {
	var readings, verdicts uint64
	for _, s := range n.hostedShards() {
		if s.summary.Load().at == 0 {
			return math.MaxUint64
		}
		readings, verdicts = readings+s.readings.Bytes(), verdicts+s.verdicts.Bytes()
	}
	return roomForHistory(available, total, readings, verdicts)
}

// historyRoom returns the bytes of history that the node keeps, and the readings' part of them.
// Unless the operator has set them, they are at most `most`.
func (n *Node) historyRoom(most uint64) (room, readingsRoom uint64) {
	d := n.disk.Load()
	if d.total == 0 { // not measured yet
		return math.MaxUint64, math.MaxUint64 / 2
	}
	room = cmp.Or(n.HistoryBytes, min(d.history, most))
	if d.filling {
		return min(room, d.total/16, 1<<30), 0
	}
	return room, room / 2
}

// trimFeeds deletes what need not be kept.
func (n *Node) trimFeeds(ctx context.Context) {
	loop.Every(ctx, n.Process, time.Second, func() {
		shards := n.hostedShards()
		for _, s := range shards {
			generation := s.generation.Load()
			if err := s.trim(len(shards)); err != nil && generation == s.generation.Load() && !errors.Is(err, feed.ErrCorrupt) {
				n.Logger.Warn("cannot trim a feed", "shard", s.number, "error", err)
			}
		}
	})
}

// trim gives this shard an equal part of the node's history. Readings that a
// consumer has not confirmed are never history.
func (s *shardService) trim(shards int) error {
	n := s.node
	room, readingsRoom := n.historyRoom(math.MaxUint64)
	since, exhausted := n.Process.Wall().Add(-n.History), n.disk.Load().exhausted
	return errors.Join(
		s.readings.Trim(feed.Retention{Needed: s.summary.Load().needed, Since: since, MaxBytes: readingsRoom / uint64(shards), PastCheckpoint: exhausted}),
		s.kept.Trim(feed.Retention{Needed: s.summary.Load().kept.First, PastCheckpoint: exhausted}),
		s.verdicts.Trim(feed.Retention{Needed: math.MaxUint64, Since: since, MaxBytes: (room - readingsRoom) / uint64(shards), PastCheckpoint: exhausted}))
}
