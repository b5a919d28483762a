package admin

import (
	"bufio"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/control"
)

const (
	chunkBytes = 256 << 10
	// exportPatience ends an export that neither reads nor sends, since it keeps its shard from a checkpoint.
	exportPatience = time.Minute
	exportWatch    = 250 * time.Millisecond
)

// Export is for the leader, which alone is sure to have all that was acknowledged.
func (b BackupService) Export(r *control.ExportRequest, stream control.Backup_ExportServer) error {
	s, err := b.Replicas.Current(r.Shard)
	if err != nil {
		return err
	}
	if !s.Exportable() {
		return status.Errorf(codes.Unavailable, "node %d does not lead shard %d, or lacks some of its readings", b.ID, r.Shard)
	}
	out, done := &chunkSender{stream: stream}, make(chan struct{})
	overdue := s.Replica.WatchLog()
	var whole bool
	var failed error
	b.Process.Go(func() {
		defer close(done)
		whole, failed = s.Export(stream.Context(), bufio.NewWriterSize(out, chunkBytes), func() { out.steps.Add(1) })
	})
	// Only the end of this call ends a Send that waits.
	for steps, steppedAt := uint64(0), b.Process.Now(); !b.Process.Wait(stream.Context(), done, exportWatch); {
		if now := out.steps.Load(); now != steps {
			steps, steppedAt = now, b.Process.Now()
		}
		if stream.Context().Err() != nil || b.Process.Now()-steppedAt >= exportPatience {
			return status.Errorf(codes.Unavailable, "the export of shard %d has stalled", r.Shard)
		}
		if overdue() {
			return status.Errorf(codes.ResourceExhausted, "the backup is too slow: node %d cannot trim its log meanwhile, which has passed an eighth of its disk. "+
				"Back up over a faster link, or once the consumers have confirmed their readings", b.ID)
		}
	}
	if !r.Sealed && s.Children() != nil {
		return errJustSplit(codes.Aborted, r.Shard)
	}
	if failed == nil && !whole {
		stream.SetTrailer(metadata.Pairs(control.ExportHasHoles, "yes"))
	}
	return failed
}

type chunkSender struct {
	stream control.Backup_ExportServer
	steps  atomic.Uint64 // chunks sent, and blocks read
}

func (c *chunkSender) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, chunkBytes) {
		if err := c.stream.Send(&control.Chunk{Data: part}); err != nil {
			return 0, err
		}
		c.steps.Add(1)
	}
	return len(p), nil
}
