package admin

import (
	"bufio"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/store/envelope"
)

const (
	chunkBytes = 256 << 10
	// exportPatience ends an export that neither reads nor sends, since it keeps its shard from a checkpoint.
	exportPatience = time.Minute
	exportWatch    = 250 * time.Millisecond
)

// Export implements backuppb.BackupServer.
func (b BackupService) Export(r *backuppb.ExportRequest, stream backuppb.Backup_ExportServer) error {
	return b.export(r, stream, func(w io.Writer, fill func(io.Writer) error) error { return fill(w) })
}

// Schedule implements backuppb.BackupServer.
func (b BackupService) Schedule(ctx context.Context, plan *api.Backups) (*api.Topology, error) {
	if _, err := envelope.Recipient(plan.Recipient); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "the backups' recipient: %v", err)
	}
	return Service{Node: b.Node}.changeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_SetBackups{SetBackups: plan}})
}

// export is for the leader, which alone is sure to have all that was acknowledged. It sends what wrap makes of the snapshot.
func (n *Node) export(r *backuppb.ExportRequest, stream backuppb.Backup_ExportServer, wrap func(w io.Writer, fill func(io.Writer) error) error) error {
	s, err := n.Replicas.Current(r.Shard)
	if err != nil {
		return err
	}
	if !s.Exportable() {
		return status.Errorf(codes.Unavailable, "node %d does not lead shard %d, or lacks some of its readings", n.ID, r.Shard)
	}
	out, done := &chunkSender{stream: stream}, make(chan struct{})
	overdue := s.Replica.WatchLog()
	var whole bool
	var failed error
	n.Process.Go(func() {
		defer close(done)
		failed = wrap(s.InSpareTime(stream.Context(), out), func(w io.Writer) (err error) {
			whole, err = s.Export(stream.Context(), bufio.NewWriterSize(w, chunkBytes), func() { out.steps.Add(1) })
			return err
		})
	})
	// Only the end of this call ends a Send that waits.
	for steps, steppedAt := uint64(0), n.Process.Now(); !n.Process.Wait(stream.Context(), done, exportWatch); {
		if now := out.steps.Load(); now != steps {
			steps, steppedAt = now, n.Process.Now()
		}
		if stream.Context().Err() != nil || n.Process.Now()-steppedAt >= exportPatience {
			return status.Errorf(codes.Unavailable, "the export of shard %d has stalled", r.Shard)
		}
		if overdue() {
			return status.Errorf(codes.ResourceExhausted, "the backup is too slow: node %d cannot trim its log meanwhile, which has passed an eighth of its disk. "+
				"Back up over a faster link, or once the consumers have confirmed their readings", n.ID)
		}
	}
	if !r.Sealed && s.Children() != nil {
		return errJustSplit(codes.Aborted, r.Shard)
	}
	if failed == nil && !whole {
		stream.SetTrailer(metadata.Pairs(backuppb.ExportHasHoles, "yes"))
	}
	return failed
}

type chunkSender struct {
	stream backuppb.Backup_ExportServer
	steps  atomic.Uint64 // chunks sent, and blocks read
}

func (c *chunkSender) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, chunkBytes) {
		if err := c.stream.Send(&backuppb.Chunk{Data: part}); err != nil {
			return 0, err
		}
		c.steps.Add(1)
	}
	return len(p), nil
}
