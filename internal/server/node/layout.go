package node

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
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/store/vfs"
)

// layout is the newest topology that this node has heard of. It is kept in a
// file, so that a node starts without the metadata group:
//
//	| CRC-32 of the rest (4) | version (1) | node id (4) | cluster's length (1) | cluster | api.Topology |
//
// The cluster is the key id of its first authority, and is empty before the first start.
type layout struct {
	fs      vfs.FS
	path    string
	node    uint32
	cluster []byte
	logger  *slog.Logger
	process loop.Process

	writing loop.Lock // the file
	top     atomic.Pointer[api.Topology]
}

const layoutVersion = 1

func newLayout(files vfs.FS, dir string, node uint32) *layout {
	return &layout{fs: files, path: filepath.Join(dir, "topology"), node: node, writing: loop.NewLock(1)}
}

// Bootstrap writes a node's share of a new cluster to an empty directory.
func Bootstrap(p loop.Process, files vfs.FS, dir string, id uint32, genesis *api.Topology) error {
	groups := map[replica.GroupID][]replica.NodeID{}
	for group, placement := range topology.Groups(genesis) {
		if slices.Contains(placement.Nodes, id) {
			groups[replica.GroupID(group)] = members(placement)
		}
	}
	if err := replica.Bootstrap(replica.Config{FS: files, Process: p, Dir: replicaDir(dir)}, groups); err != nil {
		return err
	}
	return newLayout(files, dir, id).save(genesis)
}

// openLayout reads the topology from disk. If it is missing or corrupt, it
// asks the other nodes, until one lists this node.
func openLayout(ctx context.Context, cfg Config) (*layout, error) {
	l, dir := newLayout(cfg.FS, cfg.Dir, cfg.ID), cfg.Dir
	l.cluster, l.logger, l.process = cfg.Cluster, cfg.Logger, cfg.Process
	if err := vfs.MakeDir(cfg.FS, dir); err != nil {
		return nil, err
	}
	top, err := l.load()
	for attempt := 0; err == nil && topology.Find(top, l.node) == nil; attempt++ {
		if attempt%50 == 0 {
			l.logger.Info("no topology on disk lists this node: asking the nodes that its credential names")
		}
		top = cfg.Network.AskTopology(ctx)
		loop.Sleep(ctx, l.process, 100*time.Millisecond)
		err = ctx.Err()
	}
	if err == nil {
		l.adopt(top)
	}
	return l, err
}

// load returns an empty topology if the file is missing or corrupt.
func (l *layout) load() (*api.Topology, error) {
	const head = 10
	top := &api.Topology{}
	data, err := vfs.ReadFile(l.fs, l.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return top, nil
	case err != nil:
		return nil, err
	case len(data) < head || len(data) < head+int(data[9]) || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[4:]):
		l.logger.Warn("the stored topology is corrupt", "path", l.path)
		return top, nil
	case data[4] != layoutVersion:
		return nil, fmt.Errorf("%s has format version %d, and this release reads %d", l.path, data[4], layoutVersion)
	}
	node, cluster := binary.LittleEndian.Uint32(data[5:]), data[head:head+int(data[9])]
	if len(cluster) > 0 && !bytes.Equal(cluster, l.cluster) {
		return nil, fmt.Errorf("%s belongs to another cluster than the credential", filepath.Dir(l.path))
	}
	if node != l.node {
		return nil, fmt.Errorf("%s belongs to node %d, and the credential to node %d", filepath.Dir(l.path), node, l.node)
	}
	return top, top.UnmarshalVT(data[head+len(cluster):])
}

func (l *layout) save(top *api.Topology) error {
	body, err := top.MarshalVT()
	if err != nil {
		return err
	}
	data := binary.LittleEndian.AppendUint32([]byte{0, 0, 0, 0, layoutVersion}, l.node)
	data = slices.Concat(data, []byte{byte(len(l.cluster))}, l.cluster, body)
	binary.LittleEndian.PutUint32(data, crc32.ChecksumIEEE(data[4:]))
	return vfs.WriteFile(l.fs, l.path, data)
}

func (l *layout) get() *api.Topology { return l.top.Load() }

// adopt takes a topology if it is newer, and stores it in the background.
func (l *layout) adopt(top *api.Topology) {
	for {
		old := l.get()
		if top.Version <= old.GetVersion() {
			return
		}
		if l.top.CompareAndSwap(old, top) {
			break
		}
	}
	l.process.Go(func() {
		loop.Await(l.process, l.writing)
		defer l.writing.Release()
		if err := l.save(l.get()); err != nil {
			l.logger.Warn("cannot store the topology; peers will supply it after a restart", "error", err)
		}
	})
}

// servers returns the addresses that stations should use.
func (l *layout) servers() []string {
	var addresses []string
	for _, n := range l.get().Nodes {
		if n.State == api.NodeState_NODE_STATE_ACTIVE {
			addresses = append(addresses, n.Address)
		}
	}
	return addresses
}

func members(p *api.Placement) []replica.NodeID {
	ids := make([]replica.NodeID, len(p.Nodes))
	for i, id := range p.Nodes {
		ids[i] = replica.NodeID(id)
	}
	return ids
}
