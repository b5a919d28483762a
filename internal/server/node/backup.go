package node

import (
	"bufio"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/replica"
)

const (
	chunkBytes = 256 << 10
	// exportPatience ends an export that is not read, since it keeps its shard from a checkpoint.
	exportPatience = 30 * time.Second
)

type backupService struct {
	control.UnimplementedBackupServer
	n *Node
}

// Backup returns the service that gives out whole shards, keys and all.
func (n *Node) Backup() control.BackupServer { return backupService{n: n} }

// Export is for the leader, which alone is sure to have all that was acknowledged.
func (b backupService) Export(r *control.ExportRequest, stream control.Backup_ExportServer) error {
	s, err := b.n.replicaOf(r.Shard)
	if err != nil {
		return err
	}
	if !s.group.Status().Leading || s.lacksReadings() {
		return status.Errorf(codes.Unavailable, "node %d does not lead shard %d, or lacks some of its readings", b.n.ID, r.Shard)
	}
	out, done := &chunkSender{stream: stream}, make(chan struct{})
	var failed error
	b.n.Process.Go(func() {
		defer close(done)
		failed = s.export(stream.Context(), bufio.NewWriterSize(out, chunkBytes))
	})
	// Only the end of this call ends a Send that waits.
	for sent := uint64(0); !b.n.Process.Wait(stream.Context(), done, exportPatience); {
		if out.sent.Load() == sent {
			return status.Errorf(codes.Unavailable, "the export of shard %d has stalled", r.Shard)
		}
		sent = out.sent.Load()
	}
	return failed
}

func (s *shardService) export(ctx context.Context, w *bufio.Writer) error {
	noHistory, _ := binary.Append(nil, binary.LittleEndian, holding{ReadingsRoom: 1, VerdictsRoom: 1}) // its size is fixed
	return inOrder(
		func() error {
			return s.group.Copy(ctx, func(im replica.Image) error { return im.Send(w, noHistory) })
		},
		w.Flush)
}

type chunkSender struct {
	stream control.Backup_ExportServer
	sent   atomic.Uint64
}

func (c *chunkSender) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, chunkBytes) {
		if err := c.stream.Send(&control.Chunk{Data: part}); err != nil {
			return 0, err
		}
		c.sent.Add(1)
	}
	return len(p), nil
}
