package node

import (
	"errors"
	"path/filepath"
	"slices"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/server/feedserver"
)

func (n *Node) feedDir(shard int) string { return filepath.Join(n.Dir, "feeds", strconv.Itoa(shard)) }

func (n *Node) tablesDir(shard int) string {
	return filepath.Join(n.Dir, "tables", strconv.Itoa(shard))
}

// tableBytes sets the length of the log, as the checkpoints' own size does. Only a quarter
// counts, since a byte of compact entries takes far longer to replay than one of a table to load.
func (n *Node) tableBytes() (total int64) {
	for _, s := range n.hostedShards() {
		total += s.tables.Bytes() / 4
	}
	return total
}

// removeOrphanFeeds finishes the dropping of replicas that a crash cut short.
// It runs once the stored groups have started, and before the placer.
func (n *Node) removeOrphanFeeds() {
	for number, placement := range n.layout.get().Shards {
		if n.hosted[number].Load() != nil || slices.Contains(placement.Nodes, n.ID) {
			continue
		}
		if err := errors.Join(n.FS.RemoveAll(n.feedDir(number)), n.FS.RemoveAll(n.tablesDir(number))); err != nil {
			n.Logger.Warn("cannot delete the feeds of a replica that has moved", "shard", number, "error", err)
		}
	}
}

// replicaOf returns this node's replica of a shard, if it is fit to answer.
func (n *Node) replicaOf(number uint32) (*shardService, error) {
	if uint64(number) < uint64(n.shards) {
		if h := n.hosted[number].Load(); h != nil && h.group.Status().Current {
			return h.shard, nil
		}
	}
	return nil, status.Errorf(codes.Unavailable, "node %d has no current replica of shard %d", n.ID, number)
}

func (n *Node) feedsOf(number uint32) (*feedserver.Replica, error) {
	s, err := n.replicaOf(number)
	if err != nil {
		return nil, err
	}
	generation := s.generation.Load()
	if _, err := n.replicaOf(number); err != nil { // again: it may have been emptied just before
		return nil, err
	}
	return &feedserver.Replica{
		Readings: s.readings.Numbered(), Verdicts: s.verdicts.Numbered(), Incomplete: s.lacksReadings,
		InTouch:  func() bool { return s.group.Status().Current },
		Replaced: func() bool { return generation != s.generation.Load() || n.hosted[number].Load() != s.hosted },
	}, nil
}
