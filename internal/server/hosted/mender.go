package hosted

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/server/peers"
	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/store/feed"
)

// mender fetches a shard's bad blocks from its other replicas. Meanwhile the replica goes on
// voting and leading, since its meters and counters are still good. It is safe for concurrent use.
type mender struct {
	shard          *Shard
	readings, kept feedStart
	// holes are the readings that the last attempt found damaged elsewhere too.
	holes atomic.Pointer[[]feed.Hole]
}

// feedStart is the oldest records of a feed, which may be missing though they are needed.
type feedStart struct {
	feed       *feed.Feed
	needed     func() uint64
	lostBefore atomic.Uint64 // no replica has the records before this position
}

func newMender(s *Shard) *mender {
	return &mender{
		shard:    s,
		readings: feedStart{feed: s.Readings, needed: func() uint64 { return s.summary.Load().needed }},
		kept:     feedStart{feed: s.kept, needed: func() uint64 { return s.summary.Load().kept.First }},
	}
}

// lacking reports whether some are missing that another replica may have.
func (f *feedStart) lacking() bool {
	needed := f.needed()
	oldest, err := f.feed.Oldest()
	return err == nil && oldest > needed && oldest != f.lostBefore.Load()
}

// reset is for a replica that is emptied.
func (m *mender) reset() {
	m.readings.lostBefore.Store(0)
	m.kept.lostBefore.Store(0)
	m.holes.Store(nil)
}

func (m *mender) damaged() bool {
	s := m.shard
	return s.Readings.Damaged() || s.Verdicts.Damaged() || s.kept.Damaged() || s.tombstones.Damaged() ||
		s.summary.Load().current && (m.readings.lacking() || m.kept.lacking())
}

func (m *mender) mend(ctx context.Context) error {
	s := m.shard
	var holes []feed.Hole
	err := s.Readings.Mend(m.fetcher(ctx, s.Readings))
	if errors.Is(err, feed.ErrCorrupt) {
		holes = s.Readings.Holes()
	}
	m.holes.Store(&holes)
	return errors.Join(err, s.Verdicts.Mend(m.fetcher(ctx, s.Verdicts)), s.kept.Mend(m.fetcher(ctx, s.kept)), m.mendTombstones(ctx),
		m.extend(ctx, &m.readings), m.extend(ctx, &m.kept))
}

// extend fetches what a feed lacks at its start.
func (m *mender) extend(ctx context.Context, start *feedStart) error {
	for m.shard.summary.Load().current && start.lacking() {
		err := start.feed.Extend(m.fetcher(ctx, start.feed))
		if errors.Is(err, feed.ErrExpired) {
			oldest, _ := start.feed.Oldest() // 0 gives up on nothing
			start.lostBefore.Store(oldest)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetcher asks each of the other replicas in turn.
func (m *mender) fetcher(ctx context.Context, of *feed.Feed) feed.Fetch {
	s := m.shard
	return func(first uint64, most int) ([]byte, error) {
		self, others := s.siblings()
		request := &control.BlocksRequest{Replica: self, Verdicts: of == s.Verdicts, Kept: of == s.kept, First: first, Most: uint32(most)}
		failure, trimmed := errors.New("no other replica has answered"), 0
		for _, id := range others {
			blocks, err := peers.Ask(ctx, s.env.Peers, id, control.PeerClient.GetBlocks, request)
			switch status.Code(err) {
			case codes.OK:
				return blocks.Data, nil
			case codes.OutOfRange:
				trimmed++
			case codes.DataLoss:
				failure = fmt.Errorf("%w on node %d too, at block %d", feed.ErrCorrupt, id, first)
			}
		}
		if trimmed > 0 && trimmed == len(others) {
			return nil, feed.ErrExpired
		}
		return nil, failure
	}
}

func (m *mender) mendTombstones(ctx context.Context) error {
	s := m.shard
	return s.tombstones.Mend(s.env.FS, func(batches uint64) archive.Fetch {
		return func(after *archive.Record) ([]byte, error) {
			self, others := s.siblings()
			request, failure := &control.TombstonesRequest{Replica: self, Spills: batches, After: after[:]}, errors.New("no other replica has given its tombstones")
			for _, id := range others {
				page, err := peers.Ask(ctx, s.env.Peers, id, control.PeerClient.GetTombstones, request)
				if err == nil {
					return page.Data, nil
				}
				failure = errors.Join(failure, err)
			}
			return nil, failure
		}
	})
}

// holeAlert names the first readings that could not be mended, of those that a consumer needs.
func (m *mender) holeAlert() []string {
	s := m.shard
	holes, forks := m.holes.Load(), s.Readings.Numbered().Forks()
	if holes == nil {
		return nil
	}
	for _, hole := range *holes {
		if hole.To > s.summary.Load().needed {
			return []string{fmt.Sprintf("Consumers wait at the readings %d:%d-%d, which no replica that answers has whole. "+
				"If all three answer, they are lost: pass them with `reweave consumers skip`.", s.number, forks.Offset(hole.From), forks.Offset(hole.To))}
		}
	}
	return nil
}
