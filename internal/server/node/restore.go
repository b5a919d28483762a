package node

import (
	"context"
	"fmt"
	"io"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/replica"
)

// Restorer fills the empty data directory of a node that is not running.
type Restorer struct{ n *Node }

// NewRestorer is Bootstrap without the shards, which Receive adds. Of cfg it needs
// the directory, id, logger, file system and process.
func NewRestorer(cfg Config, top *api.Topology) (r Restorer, err error) {
	n := &Node{Config: cfg, format: frame.FormatOf(int(top.ReadingBytes)), layout: newLayout(cfg.FS, cfg.Dir, cfg.ID), searcher: new(searcher)}
	if n.format == nil {
		return r, fmt.Errorf("no frame holds readings of %d bytes", top.ReadingBytes)
	}
	n.layout.top.Store(top)
	groups := map[replica.GroupID][]replica.NodeID{}
	if slices.Contains(top.Metadata.Nodes, n.ID) {
		groups[replica.GroupID(len(top.Shards))] = members(top.Metadata)
	}
	disk := replica.Config{FS: n.FS, Process: n.Process, Logger: n.Logger, Dir: replicaDir(n.Dir)}
	err = inOrder(
		func() error { return replica.Bootstrap(disk, groups) },
		func() error { return n.layout.save(top) },
		func() (err error) { n.host, err = replica.OpenIdle(disk); return err })
	return Restorer{n}, err
}

// Close makes all that was saved durable.
func (r Restorer) Close() error { return r.n.host.Close() }

// RestoredShard is a replica whose state may be changed until it is saved.
type RestoredShard struct{ s *shardService }

// Receive reads a shard's snapshot. The caller closes the result.
func (r Restorer) Receive(number int, snapshot io.Reader) (RestoredShard, error) {
	s := newShardService(&hosted{node: r.n, number: number})
	install, err := s.receive(snapshot)
	if err != nil {
		RestoredShard{s}.Close()
		return RestoredShard{}, err
	}
	install()
	return RestoredShard{s}, nil
}

// State returns the shard's.
func (r RestoredShard) State() *shard.State { return r.s.state }

// Send writes a snapshot for another node's Receive.
func (r RestoredShard) Send(w io.Writer) error {
	image := r.s.Capture()
	defer image.Release(false)
	return image.Send(w, nil)
}

// Save stores the replica. Its feeds' offsets will go on in an era, which all replicas must be given alike.
func (r RestoredShard) Save(ctx context.Context, era, salt uint64) error {
	n := r.s.node
	seed := replica.Seed{Voters: members(n.layout.get().Shards[r.s.number]), Era: era, Salt: salt}
	return n.host.Plant(ctx, replica.GroupID(r.s.number), seed, r.s.Capture())
}

// Close ends the replica's use.
func (r RestoredShard) Close() {
	r.s.readings.Close()
	r.s.verdicts.Close()
	r.s.kept.Close()
}
