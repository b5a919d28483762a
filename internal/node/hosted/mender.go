package hosted

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/peers"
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
	// mending says that it was damaged at the last look, and unreadable that it could not then read what it had just mended.
	mending, unreadable atomic.Bool
	nextRemake          time.Duration // it belongs to mend
}

// feedStart is the oldest records of a feed, which may be missing though they are needed.
type feedStart struct {
	feed       *feed.Feed
	needed     func() uint64
	lostBefore atomic.Uint64 // no replica that answers has the records before this position
}

func newMender(s *Shard) *mender {
	return &mender{
		shard:    s,
		readings: feedStart{feed: s.Readings, needed: func() uint64 { return s.summary.Load().needed }},
		kept:     feedStart{feed: s.kept, needed: func() uint64 { return s.summary.Load().kept.First }},
	}
}

// missing returns those that are.
func (f *feedStart) missing() (hole feed.Hole, some bool) {
	oldest, err := f.feed.Oldest()
	needed := f.needed() // second, since Trim follows it
	return feed.Hole{From: needed, To: oldest}, err == nil && oldest > needed
}

// lacking reports whether some are. That ends only when they come, or are no longer needed.
func (f *feedStart) lacking() bool {
	_, some := f.missing()
	return some
}

// awaited reports whether some are missing that another member may have.
func (f *feedStart) awaited() bool {
	hole, some := f.missing()
	return some && hole.To != f.lostBefore.Load()
}

// reset is for a replica that is emptied.
func (m *mender) reset() {
	m.readings.lostBefore.Store(0)
	m.kept.lostBefore.Store(0)
	m.holes.Store(nil)
}

// Mending implements replica.Mender. The last look may be old, since the shards are mended in turn.
func (s *Shard) Mending() bool { return s.mender.mending.Load() || s.mender.hasBadFiles() }

// Truncated implements replica.Mender. With no leader, it cannot know whether what it lacks has since been confirmed.
func (s *Shard) Truncated() bool {
	lacking := func() bool { return s.mender.readings.lacking() || s.mender.kept.lacking() }
	if lacking() {
		s.summarize() // the last may be from before a replay
	}
	return lacking()
}

// hasBadFiles never waits for the disk.
func (m *mender) hasBadFiles() bool {
	s := m.shard
	return s.Readings.Damaged() || s.Verdicts.Damaged() || s.kept.Damaged() || s.archivesDamaged()
}

func (m *mender) damaged() bool {
	return m.hasBadFiles() || m.shard.summary.Load().current && (m.readings.lacking() || m.kept.lacking())
}

// mend asks the other replicas first, which costs far less than remaking.
func (m *mender) mend(ctx context.Context) error {
	unfetched := m.fetch(ctx)
	if unfetched == nil || errors.Is(unfetched, feed.ErrUnreadable) {
		return unfetched
	}
	if some, err := m.remake(); !some {
		return errors.Join(unfetched, err)
	}
	return m.fetch(ctx)
}

func (m *mender) fetch(ctx context.Context) error {
	s := m.shard
	var holes []feed.Hole
	extending := m.extend(ctx, &m.readings)
	if hole, some := m.readings.missing(); some && errors.Is(extending, feed.ErrExpired) {
		holes = append(holes, hole)
	}
	err := s.Readings.Mend(m.fetcher(ctx, s.Readings))
	if errors.Is(err, feed.ErrCorrupt) || errors.Is(err, feed.ErrExpired) {
		holes = append(holes, s.Readings.Holes()...)
	}
	m.holes.Store(&holes)
	return errors.Join(extending, err, m.extend(ctx, &m.kept), s.kept.Mend(m.fetcher(ctx, s.kept)), s.Verdicts.Mend(m.fetcher(ctx, s.Verdicts)), m.mendArchive(ctx, s.tombstones), m.mendArchive(ctx, s.cold))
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
		start.lostBefore.Store(0)
	}
	return nil
}

// strangers lists the living nodes that are no members. One may be a former member, which keeps its replica while this one is damaged.
func (m *mender) strangers(members []uint32) []uint32 {
	env := m.shard.env
	return slices.DeleteFunc(slices.Clone(env.Router.Living()), func(id uint32) bool { return id == env.ID || slices.Contains(members, id) })
}

// fetcher asks each of the other members in turn, and then any former ones. Only the members' answers decide its error.
func (m *mender) fetcher(ctx context.Context, of *feed.Feed) feed.Fetch {
	s := m.shard
	useless := map[uint32]bool{} // strangers with no replica
	return func(first uint64, most int) ([]byte, error) {
		self, others := s.siblings()
		request := &peerpb.BlocksRequest{Replica: self, Verdicts: of == s.Verdicts, Kept: of == s.kept, First: first, Most: uint32(most)}
		failure, trimmed := errors.New("no other replica has answered"), 0
		for _, id := range others {
			blocks, err := peers.Ask(ctx, s.env.Peers, id, peerpb.PeerClient.GetBlocks, request)
			switch status.Code(err) {
			case codes.OK:
				return blocks.Data, nil
			case codes.OutOfRange:
				trimmed++
			case codes.DataLoss:
				failure = fmt.Errorf("%w on node %d too, at block %d", feed.ErrCorrupt, id, first)
			}
		}
		for _, id := range m.strangers(others) {
			if useless[id] {
				continue
			}
			blocks, err := peers.Ask(ctx, s.env.Peers, id, peerpb.PeerClient.GetBlocks, request)
			if err == nil {
				return blocks.Data, nil
			}
			useless[id] = status.Code(err) == codes.Unavailable
		}
		if trimmed > 0 && trimmed == len(others) {
			return nil, feed.ErrExpired
		}
		return nil, failure
	}
}

func (m *mender) mendArchive(ctx context.Context, a *archive.Archive) error {
	s := m.shard
	return a.Mend(s.env.FS, func(batches uint64) archive.Fetch {
		return func(after archive.Record) ([]byte, error) {
			if after == nil { // the release before refuses an empty one
				after = make(archive.Record, archive.RecordBytes)
			}
			self, others := s.siblings()
			request, failure := &peerpb.TombstonesRequest{Replica: self, Spills: batches, After: after, Cold: a == s.cold}, errors.New("no other replica has given its archive")
			for _, id := range slices.Concat(others, m.strangers(others)) {
				page, err := peers.Ask(ctx, s.env.Peers, id, peerpb.PeerClient.GetTombstones, request)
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
				"If every node answers, they are lost: pass them with `reweave consumers skip`.", s.number, forks.Offset(hole.From), forks.Offset(hole.To))}
		}
	}
	return nil
}
