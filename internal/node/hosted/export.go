package hosted

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

// Exportable reports whether this replica is sure to have all that was acknowledged.
func (s *Shard) Exportable() bool {
	return s.Replica.Status().Leading && !s.mender.readings.awaited() && !s.mender.kept.awaited()
}

// InSpareTime returns the writer for a backup's stream, which so yields to live reports.
func (s *Shard) InSpareTime(ctx context.Context, w io.Writer) io.Writer {
	return s.env.Spare.Writer(ctx, admit.Backup, w, nil)
}

// Export writes a snapshot for a backup. It has no verdict, and of the other feeds only what is still needed.
// It calls progress for each block that it reads. The snapshot is whole unless some block is damaged or missing on every replica.
func (s *Shard) Export(ctx context.Context, w *bufio.Writer, progress func()) (whole bool, err error) {
	// What the image needs may be delivered or confirmed before its turn comes to be sent.
	defer s.kept.HoldTrim()()
	defer s.Readings.HoldTrim()()
	capture := func() replica.Image {
		image := s.imageWith(s.state.CaptureForBackup())
		image.archives.leaveOutDeleted(s.state)
		return image
	}
	if err := s.Replica.Copy(ctx, capture, func(im replica.Image) (err error) {
		whole, err = im.(*shardImage).export(ctx, w, progress)
		return err
	}); err != nil {
		return false, err
	}
	return whole, w.Flush()
}

// export leaves out the ages, which an older release would refuse to restore.
func (im *shardImage) export(ctx context.Context, w io.Writer, progress func()) (whole bool, err error) {
	withhold := func(position uint64, reading []byte) []byte {
		if im.erased.HasReading(position, reading) {
			return record.ErasedReading
		}
		return reading
	}
	s, whole := im.service, true
	excerpt := func(image feed.Image, of *feed.Feed, e feed.Excerpt) func() error {
		return func() error {
			e.Fetch, e.Progress = s.fetcherForBackup(ctx, of), progress
			complete, err := image.Export(w, e)
			whole = whole && complete
			return err
		}
	}
	err = inOrder(
		excerpt(im.readings, s.Readings, feed.Excerpt{From: im.needed, Edit: withhold}),
		excerpt(im.verdicts, s.Verdicts, feed.Excerpt{From: math.MaxUint64}),
		func() error { return im.state.Write(w) },
		onlyIf(im.hasKept, excerpt(im.kept, s.kept, feed.Excerpt{From: im.keptState.First})),
		func() error { return im.archives.send(w, holding{}) })
	return whole, err
}

// fetcherForBackup calls a block corrupt only once every other replica has said that it lacks it.
// A backup must fail sooner than leave out what a silent node may have.
func (s *Shard) fetcherForBackup(ctx context.Context, of *feed.Feed) feed.Fetch {
	return func(first uint64, most int) (_ []byte, unanswered error) {
		self, others := s.siblings()
		if self == nil {
			return nil, errors.New("this replica is being rebuilt")
		}
		request := &peerpb.BlocksRequest{Replica: self, Verdicts: of == s.Verdicts, Kept: of == s.kept, First: first, Most: uint32(most)}
		for _, id := range others {
			switch blocks, err := peers.Ask(ctx, s.env.Peers, id, peerpb.PeerClient.GetBlocks, request); status.Code(err) {
			case codes.OK:
				return blocks.Data, nil
			case codes.DataLoss, codes.OutOfRange:
			default:
				unanswered = errors.Join(unanswered, fmt.Errorf("node %d may have it: %s", id, status.Convert(err).Message()))
			}
		}
		if unanswered != nil {
			return nil, unanswered
		}
		return nil, feed.ErrCorrupt
	}
}
