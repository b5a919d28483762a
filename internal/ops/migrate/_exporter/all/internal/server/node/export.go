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
	votes            int // the nodes that it may have run last, less the others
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
	if err := c.vote(dir); err != nil {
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

// vote counts whether this build can be the last that served from a disk. The later builds give their log's files
// random names of 64 bits, not 32. But they also fill an earlier build's spare files, and may serve without storing anything.
// So their other traces speak for them too. Those do not speak against the first builds, since a refused start can leave them.
func (c *stoppedCluster) vote(dir string) error {
	stored, led, err := replica.NewestFiles(replicaDir(dir), shard.SecondLevelEntry)
	if err != nil || stored == "" {
		return err
	}
	_, noModels := os.Stat(filepath.Join(dir, "models"))
	if hasLongName(stored) == isLaterBuild || isLaterBuild && (hasLongName(led) || noModels == nil) {
		c.votes++
	} else {
		c.votes--
	}
	return nil
}

func hasLongName(logFile string) bool {
	_, err := strconv.ParseUint(strings.TrimSuffix(filepath.Base(logFile), ".log"), 10, 32)
	return err != nil
}

// checkBuild keeps the builds whose entries parse alike from replaying each other's logs. A checkpoint of the
// second level that has a session loads only in its own build. Without one, the nodes vote.
func (c *stoppedCluster) checkBuild() error {
	if c.loadedCheckpoint.Load() || c.votes >= 0 {
		return nil
	}
	return errors.New("the log's newest entries are in files that another program made: give the one that the nodes last ran. " +
		"If this is that one, give no other: let it deliver readings for two more minutes, and try again")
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
