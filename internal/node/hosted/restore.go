package hosted

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/layout"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Bootstrap writes a node's share of a new cluster to an empty directory.
func Bootstrap(p loop.Process, files vfs.FS, dir string, id uint32, genesis *api.Topology, keys ...seal.Key) error {
	_, err := bootstrap(Config{ID: id, Dir: dir, FS: files, Process: p, Keys: seal.NewKeyring(keys, p.Uint64)}, genesis, true)
	return err
}

// bootstrap begins the metadata group, and the shards if asked to.
func bootstrap(cfg Config, top *api.Topology, shards bool) (*layout.Layout, error) {
	groups := map[replica.GroupID][]replica.NodeID{}
	for group, placement := range topology.Groups(top) {
		if (shards || placement == top.Metadata) && slices.Contains(placement.Nodes, cfg.ID) {
			groups[replica.GroupID(group)] = MembersOf(placement)
		}
	}
	if err := replica.Bootstrap(idleLog(cfg), groups); err != nil {
		return nil, err
	}
	return createLayout(cfg, top)
}

func createLayout(cfg Config, top *api.Topology) (*layout.Layout, error) {
	return layout.Create(layout.Config{FS: cfg.FS, Dir: cfg.Dir, Node: cfg.ID}, top)
}

func idleLog(cfg Config) replica.Config {
	return replica.Config{FS: cfg.FS, Process: cfg.Process, Logger: cfg.Logger, Dir: LogDir(cfg.Dir), Keys: cfg.Keys}
}

// Restorer fills the empty data directory of a node that is not running.
type Restorer struct{ env *env }

// NewRestorer is Bootstrap without the shards, which Receive adds. Of cfg it needs
// the directory, id, logger, file system and process.
func NewRestorer(cfg Config, top *api.Topology, keys ...seal.Key) (r Restorer, err error) {
	cfg.Keys = seal.NewKeyring(keys, cfg.Process.Uint64)
	env := newEnv(cfg)
	env.Format = frame.FormatOf(int(top.ReadingBytes))
	if env.Format == nil {
		return r, fmt.Errorf("no frame holds readings of %d bytes", top.ReadingBytes)
	}
	env.Layout, err = bootstrap(cfg, top, false)
	if err == nil {
		env.Host, err = replica.OpenIdle(idleLog(cfg))
	}
	return Restorer{env}, err
}

// StoreTopology replaces the one that the node will start with. It must place the groups alike.
func (r Restorer) StoreTopology(top *api.Topology) error {
	_, err := createLayout(r.env.Config, top)
	return err
}

// Close makes all that was saved durable.
func (r Restorer) Close() error { return r.env.Host.Close() }

// RestoredShard is a replica whose state may be changed until it is saved.
type RestoredShard struct{ s *Shard }

// Receive reads a shard's snapshot. The caller closes the result.
func (r Restorer) Receive(number int, snapshot io.Reader) (RestoredShard, error) {
	s := newShard(&Group{env: r.env, number: number})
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

// End returns the position after its last reading.
func (r RestoredShard) End() uint64 { return r.s.Readings.End() }

// Oldest returns the position of the first reading that it holds.
func (r RestoredShard) Oldest() (uint64, error) { return r.s.Readings.Oldest() }

// PassErased returns the first position, from one on, that is not known to have an erased reading.
func (r RestoredShard) PassErased(position uint64) uint64 {
	for reader := r.s.Readings.NewReader(); position < r.End(); {
		run, err := reader.Read(position)
		if err != nil || run.End <= position {
			break
		}
		for _, reading := range run.All() {
			if !bytes.Equal(reading, record.ErasedReading) {
				return position
			}
			position++
		}
	}
	return position
}

// Copy gives this node another's replica, from what its SendFiles writes. The two share one state, so that a restore
// needs the memory of one shard. The copy is only for saving, which must come before the original's. The caller closes it.
func (r Restorer) Copy(original RestoredShard, files io.Reader) (RestoredShard, error) {
	s := newShard(&Group{env: r.env, number: original.s.number})
	install, err := s.receiveAround(files, original.State(), func(io.Reader) error { return nil })
	if err != nil {
		RestoredShard{s}.Close()
		return RestoredShard{}, err
	}
	install()
	return RestoredShard{s}, nil
}

// SendFiles writes a snapshot without the state.
func (r RestoredShard) SendFiles(w io.Writer) error {
	r.s.kept.Publish() // the frames that the restore has added
	// A backup's holes are in no other replica, and a feed passes on only damage that it has tried to mend.
	nowhere := func(uint64, int) ([]byte, error) { return nil, feed.ErrCorrupt }
	for _, f := range []*feed.Feed{r.s.Readings, r.s.kept} {
		if err := f.Mend(nowhere); err != nil && !errors.Is(err, feed.ErrCorrupt) {
			return err
		}
	}
	image := r.s.imageWith(r.s.state.Capture())
	defer image.Release(false)
	return image.send(w, nil, func(io.Writer) error { return nil })
}

// Save stores the replica. Its feeds' offsets will go on in an era, which all replicas must be given alike.
func (r RestoredShard) Save(ctx context.Context, era, salt uint64) error {
	env := r.s.env
	r.s.kept.Publish()
	seed := replica.Seed{Voters: MembersOf(env.Layout.Get().Shards[r.s.number]), Era: era, Salt: salt}
	return env.Host.Plant(ctx, replica.GroupID(r.s.number), seed, r.s.Capture())
}

// Close ends the replica's use.
func (r RestoredShard) Close() { r.s.closeFeeds() }
