package node

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/store/feed"
)

// stoppedCluster has a cluster's nodes in one process. They serve nobody, and run only their replicas.
type stoppedCluster struct {
	id    []byte
	nodes map[replica.NodeID]*Node
	// These two show that the disks are this build's: see checkBuild.
	namedAlike       int // the nodes whose logs are named in its way, less the others
	loadedCheckpoint atomic.Bool
}

// Export writes the newest committed topology, and then each shard's newest committed state with its whole feeds.
// The output is good only if it returns nil.
func Export(w io.Writer, clusterID []byte, dirs []string) error {
	c := &stoppedCluster{id: clusterID, nodes: map[replica.NodeID]*Node{}}
	for i, dir := range dirs {
		if err := c.open(dir); err != nil {
			return fmt.Errorf("data directory %d of %d: %w", i+1, len(dirs), err)
		}
	}
	for id := range c.nodes {
		if topology.Find(c.topology(), uint32(id)).GetState() == api.NodeState_NODE_STATE_REMOVED {
			return fmt.Errorf("node %d has been removed from the cluster: leave out its directory", id)
		}
	}
	shards := len(c.topology().Shards)
	if err := c.withLeader(shards, c.topology().Metadata, func(*hosted) error {
		const topologyField = 3 // of a BackupHead
		top, err := c.topology().MarshalVT()
		return errors.Join(err, writeMessage(w, topologyField, top))
	}); err != nil {
		return fmt.Errorf("the metadata group: %w", err)
	}
	for number, placement := range c.topology().Shards {
		if err := c.withLeader(number, placement, func(h *hosted) error { return h.shard.exportWhole(w) }); err != nil {
			return fmt.Errorf("shard %d: %w", number, err)
		}
	}
	return c.checkBuild()
}

func (c *stoppedCluster) open(dir string) error {
	const idAt = 5
	stored, err := os.ReadFile(filepath.Join(dir, "topology"))
	if err != nil || len(stored) < idAt+4 {
		return errors.New("it has no topology")
	}
	id := replica.NodeID(binary.LittleEndian.Uint32(stored[idAt:]))
	if c.nodes[id] != nil {
		return fmt.Errorf("it is a second one of node %d", id)
	}
	n := bareNode(dir, uint32(id))
	n.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", id)
	n.layout.cluster, n.layout.logger = c.id, n.Logger
	top, err := n.layout.load()
	if err != nil {
		return err
	} else if len(top.Shards) == 0 {
		return errors.New("its topology is damaged" + letItMend)
	}
	n.layout.top.Store(top)
	n.disk.Store(&diskState{})
	n.shards, n.format = len(top.Shards), formatOf(top)
	n.hosted = make([]atomic.Pointer[hosted], n.shards+1)
	if err := c.countName(dir); err != nil {
		return err
	}
	c.nodes[id] = n
	n.host, err = replica.Open(replica.Config{ID: id, Dir: replicaDir(dir), Transport: inProcess{c, id}, Logger: n.Logger})
	return err
}

const letItMend = ": run the cluster with its own program until its status is healthy, and stop it again"

func (c *stoppedCluster) topology() (newest *api.Topology) {
	for _, n := range c.nodes {
		if top := n.layout.get(); top.Version >= newest.GetVersion() {
			newest = top
		}
	}
	return newest
}

func (c *stoppedCluster) countName(dir string) error {
	path, err := replica.NewestFileWith(replicaDir(dir), shard.SecondLevelEntry)
	if err != nil || path == "" {
		return err
	}
	_, tooLong := strconv.ParseUint(strings.TrimSuffix(filepath.Base(path), ".log"), 10, 32)
	if (tooLong != nil) == longLogNames {
		c.namedAlike++
	} else {
		c.namedAlike--
	}
	return nil
}

// checkBuild keeps the builds whose entries parse alike from replaying each other's logs. A checkpoint of the
// second level that has a session loads only in its own build. Without one, the log's files tell, whose random names have 32 bits or 64.
// A build may reuse another's file, so a node can be outvoted.
func (c *stoppedCluster) checkBuild() error {
	if c.loadedCheckpoint.Load() || c.namedAlike >= 0 {
		return nil
	}
	return errors.New("the log's newest entries are in files that another program made: give the one that the nodes last ran")
}

func (s *shardService) exportWhole(w io.Writer) error {
	if err := errors.Join(reaches(s.readings, s.state.Needed()), s.checkKept()); err != nil {
		return fmt.Errorf("%w%s", err, letItMend)
	}
	image := s.Capture().(*shardImage)
	image.state.Release()
	image.state = s.state.CaptureForExport()
	defer image.Release(false)
	chunks := bufio.NewWriterSize(chunkWriter{w}, exportChunkBytes)
	if err := image.Send(chunks, nil); errors.Is(err, feed.ErrCorrupt) {
		return fmt.Errorf("%w%s", err, letItMend)
	} else if err != nil {
		return err
	}
	return errors.Join(chunks.Flush(), writeMessage(w, chunkField, nil))
}

// reaches tells a feed whose first files are missing from one that has been trimmed.
func reaches(f *feed.Feed, needed uint64) error {
	oldest, err := f.Oldest()
	if err == nil && oldest > needed {
		return fmt.Errorf("a feed lacks %d records that are still needed", oldest-needed)
	}
	return err
}

const chunkField, exportChunkBytes = 1, 256 << 10

type chunkWriter struct{ to io.Writer }

func (c chunkWriter) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, exportChunkBytes) {
		if err := writeMessage(c.to, chunkField, part); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// writeMessage writes a message of one field, after its length. Only the last of the builds has the backup's own types.
func writeMessage(w io.Writer, field protowire.Number, value []byte) error {
	_, err := w.Write(protowire.AppendBytes(nil, protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), value)))
	return err
}
