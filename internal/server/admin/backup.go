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
	exportPatience = 30 * time.Second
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
	var whole bool
	var failed error
	b.Process.Go(func() {
		defer close(done)
		whole, failed = s.Export(stream.Context(), bufio.NewWriterSize(out, chunkBytes), func() { out.steps.Add(1) })
	})
	// Only the end of this call ends a Send that waits.
	for steps := uint64(0); !b.Process.Wait(stream.Context(), done, exportPatience); {
		if out.steps.Load() == steps {
			return status.Errorf(codes.Unavailable, "the export of shard %d has stalled", r.Shard)
		}
		steps = out.steps.Load()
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
