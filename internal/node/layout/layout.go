// Package layout keeps a node's copy of the topology.
package layout

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Layout is the newest topology that this node has heard of. It is kept in a
// file, so that a node starts without the metadata group:
//
//	| CRC-32 of the rest (4) | version (1) | node id (4) | cluster's length (1) | cluster | api.Topology |
//
// The cluster is the key id of its first authority, and is empty before the first start.
// A node reads this file before any other, so the version also guards the whole directory: it is
// the cluster's level. A release that cannot serve that stops here, and changes nothing.
type Layout struct {
	cfg  Config
	path string

	writing   loop.Lock // the files, and savedName
	savedName uint64
	givenUp   atomic.Bool
	top       atomic.Pointer[api.Topology]
	unstored  atomic.Bool
	adopted   chan struct{}
}

// Config says whose layout it is, and where.
type Config struct {
	Dir string
	// LogDir is empty, or missing, only if the node has no replica.
	LogDir  string
	Node    uint32
	Cluster []byte
	// Ask returns the newest topology that some node gives, or an empty one.
	Ask func(context.Context) *api.Topology

	FS      vfs.FS
	Process loop.Process
	Logger  *slog.Logger
}

func newLayout(cfg Config) *Layout {
	return &Layout{cfg: cfg, path: filepath.Join(cfg.Dir, "topology"), writing: loop.NewLock(1), adopted: loop.NewBell()}
}

// Create stores a new node's first topology.
func Create(cfg Config, top *api.Topology) (*Layout, error) {
	l := newLayout(cfg)
	l.top.Store(top)
	return l, l.save(top)
}

// Open reads the topology from disk. If it is missing or corrupt, it
// asks the other nodes, until one lists this node.
func Open(ctx context.Context, cfg Config) (*Layout, error) {
	l := newLayout(cfg)
	if err := vfs.MakeDir(cfg.FS, cfg.Dir); err != nil {
		return nil, err
	}
	top, err := l.load()
	joins := err == nil && topology.Find(top, l.cfg.Node) == nil
	if joins {
		l.cfg.Logger.Info("no topology on disk lists this node: asking the nodes that its credential names")
	}
	for explained := cfg.Process.Now(); err == nil && topology.Find(top, l.cfg.Node) == nil; {
		if now := cfg.Process.Now(); now-explained >= explainEvery {
			explained = now
			l.explainWait(top)
		}
		top = cfg.Ask(ctx)
		loop.Sleep(ctx, l.cfg.Process, 100*time.Millisecond)
		if err = ctx.Err(); err == nil && top.Version > 0 {
			err = topology.CheckLevel(top.Level)
		}
	}
	if err == nil && joins {
		err = l.join(top)
	}
	if err == nil {
		l.Adopt(top)
	}
	return l, err
}

// explainEvery is how often a node that no topology lists says what its operator can do.
const explainEvery = 10 * time.Second

func (l *Layout) explainWait(newest *api.Topology) {
	if newest.Version > 0 {
		l.cfg.Logger.Warn("the cluster answers, but does not list this node", "remedy", "add it with `reweave cluster add`, and give it the credential that this prints")
		return
	}
	l.cfg.Logger.Warn("this node's data directory is empty, and no other node answers with the cluster's state", "remedy",
		"if the cluster has run before, start a node that has data, or mend the network. After an accepted loss, run `reweave credential admit node` for this one. "+
			"If it is new, each node must start on the data directory "+
			"that `reweave cluster init` wrote for it. If those are gone, run `cluster init` again, and use its credentials too. "+
			"If every disk is lost, restore a backup")
}

// load returns an empty topology if the file is missing or corrupt.
func (l *Layout) load() (*api.Topology, error) {
	const head = 10
	top := &api.Topology{}
	data, err := vfs.ReadFile(l.cfg.FS, l.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return top, nil
	case err != nil:
		return nil, err
	case len(data) < head || len(data) < head+int(data[9]) || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[4:]):
		l.cfg.Logger.Warn("the stored topology is corrupt", "path", l.path)
		return top, nil
	}
	if err := topology.CheckLevel(uint32(data[4])); err != nil {
		return nil, err
	}
	node, cluster := binary.LittleEndian.Uint32(data[5:]), data[head:head+int(data[9])]
	if len(cluster) > 0 && !bytes.Equal(cluster, l.cfg.Cluster) {
		return nil, fmt.Errorf("%s belongs to another cluster than the credential", filepath.Dir(l.path))
	}
	if node != l.cfg.Node {
		return nil, fmt.Errorf("%s belongs to node %d, and the credential to node %d", filepath.Dir(l.path), node, l.cfg.Node)
	}
	return top, top.UnmarshalVT(data[head+len(cluster):])
}

func (l *Layout) save(top *api.Topology) error {
	body, err := top.MarshalVT()
	if err != nil {
		return err
	}
	data := binary.LittleEndian.AppendUint32([]byte{0, 0, 0, 0, byte(top.Level)}, l.cfg.Node)
	data = slices.Concat(data, []byte{byte(len(l.cfg.Cluster))}, l.cfg.Cluster, body)
	binary.LittleEndian.PutUint32(data, crc32.ChecksumIEEE(data[4:]))
	if err := vfs.WriteFile(l.cfg.FS, l.path, data); err != nil {
		return err
	}
	return l.saveName(top.History())
}

// Get returns the topology, which must not be changed.
func (l *Layout) Get() *api.Topology { return l.top.Load() }

// Adopt takes what is newer in a topology, and stores it in the background.
// One of an earlier history must come from this node's own log, or from a survivor.
func (l *Layout) Adopt(top *api.Topology) {
	for {
		old := l.Get()
		next := l.merge(old, top)
		if next == old {
			return
		}
		if l.top.CompareAndSwap(old, next) {
			break
		}
	}
	loop.Signal(l.adopted)
	l.cfg.Process.Go(l.store)
}

// Adopted signals a newer topology, to one waiter.
func (l *Layout) Adopted() <-chan struct{} { return l.adopted }

func (l *Layout) store() {
	loop.Await(l.cfg.Process, l.writing)
	defer l.writing.Release()
	if err := l.save(l.Get()); !l.unstored.Swap(err != nil) && err != nil {
		l.cfg.Logger.Warn("cannot store the topology; retrying", "error", err)
	}
}

// Run stores a topology that the disk has refused, once it can.
func (l *Layout) Run(ctx context.Context) {
	loop.Every(ctx, l.cfg.Process, time.Second, func() {
		if l.unstored.Load() {
			l.store()
		}
	})
}

// Seek asks for the topology whenever this node hears no peer, or no leader of the metadata group. The others that its own lists may
// have left the cluster while it was away, and it would refuse their successors.
func (l *Layout) Seek(ctx context.Context, astray func() bool) {
	for loop.Sleep(ctx, l.cfg.Process, seekEvery) {
		if !astray() {
			continue
		}
		top := l.cfg.Ask(ctx)
		if own := l.Get(); topology.Find(top, l.cfg.Node) != nil && topology.RestoreName(top) == topology.RestoreName(own) && top.Descends(own.History()) {
			l.Adopt(top)
		}
	}
}

const seekEvery = 3 * time.Second

// Servers returns the addresses that stations should use.
func (l *Layout) Servers() []string {
	var addresses []string
	for _, n := range l.Get().Nodes {
		if n.State == api.NodeState_NODE_STATE_ACTIVE {
			addresses = append(addresses, n.Address)
		}
	}
	return addresses
}

// Level returns the level of formats that the cluster has taken up. This node must
// store and send nothing newer, since any node may go back to a release that reads no more.
func (l *Layout) Level() uint32 { return l.Get().GetLevel() }

// Rewrite changes the topology on this node alone, and takes the result only once it is stored.
// It is for after an accepted loss, so a result that is new overrules whatever the lost nodes have.
func (l *Layout) Rewrite(change func(*api.Topology) (*api.Topology, error)) (*api.Topology, error) {
	loop.Await(l.cfg.Process, l.writing)
	defer l.writing.Release()
	now := l.Get()
	next, err := change(now)
	if err != nil {
		return nil, err
	}
	if next != now {
		next.Version = topology.Overruling(next.Version, l.cfg.Process.Wall())
	}
	if err := l.save(next); err != nil {
		return nil, err
	}
	l.Adopt(next)
	return next, nil
}
