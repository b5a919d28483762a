package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/store/feed"
)

// A replica with a damaged feed goes on voting and leading, since its meters and
// counters are still good. It fetches the bad blocks from the shard's other replicas.
const (
	mendEvery = 200 * time.Millisecond
	// mendRetry follows an attempt that left something damaged.
	mendRetry = 2 * time.Second
	// askPeerFor bounds one call to another replica.
	askPeerFor = 5 * time.Second
)

func (s *shardService) damaged() bool {
	return s.readings.Damaged() || s.verdicts.Damaged() || s.kept.Damaged() || s.summary.Load().current && (s.lacksReadings() || s.lacksKept())
}

// lacks reports whether records that are needed are missing from the start of a
// feed, and another replica may have them.
func lacks(f *feed.Feed, needed uint64, lostBefore *atomic.Uint64) bool {
	oldest, err := f.Oldest()
	return err == nil && oldest > needed && oldest != lostBefore.Load()
}

func (s *shardService) lacksReadings() bool {
	return lacks(s.readings, s.summary.Load().needed, &s.lostBefore)
}

func (s *shardService) lacksKept() bool {
	return lacks(s.kept, s.summary.Load().kept.First, &s.keptLostBefore)
}

func (n *Node) mend(ctx context.Context) {
	failedAt := map[int]time.Duration{} // by shard
	loop.Every(ctx, n.Process, mendEvery, func() {
		for _, s := range n.hostedShards() {
			at, failed := failedAt[s.number]
			if !s.damaged() {
				delete(failedAt, s.number)
				continue
			}
			if failed && n.now()-at < mendRetry {
				continue
			}
			if err := s.mend(ctx); err == nil {
				n.Logger.Warn("a feed was corrupt or missing, and has been mended from the other replicas", "shard", s.number)
			} else {
				failedAt[s.number] = n.now()
				if !failed {
					n.Logger.Error("a feed is corrupt or missing, and cannot be mended yet", "shard", s.number, "error", err)
				}
			}
		}
	})
}

func (s *shardService) mend(ctx context.Context) error {
	readings, verdicts, kept := s.fetcher(ctx, s.readings), s.fetcher(ctx, s.verdicts), s.fetcher(ctx, s.kept)
	return errors.Join(s.readings.Mend(readings), s.verdicts.Mend(verdicts), s.kept.Mend(kept),
		s.extend(s.readings, readings, s.lacksReadings, &s.lostBefore), s.extend(s.kept, kept, s.lacksKept, &s.keptLostBefore))
}

// extend fetches what a feed lacks at its start.
func (s *shardService) extend(f *feed.Feed, fetch feed.Fetch, lacking func() bool, lostBefore *atomic.Uint64) error {
	for s.summary.Load().current && lacking() {
		err := f.Extend(fetch)
		if errors.Is(err, feed.ErrExpired) {
			oldest, _ := f.Oldest() // 0 gives up on nothing
			lostBefore.Store(oldest)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetcher asks each of the other replicas in turn.
func (s *shardService) fetcher(ctx context.Context, of *feed.Feed) feed.Fetch {
	return func(first uint64, most int) ([]byte, error) {
		self, others := s.siblings()
		request := &control.BlocksRequest{Replica: self, Verdicts: of == s.verdicts, Kept: of == s.kept, First: first, Most: uint32(most)}
		failure, trimmed := errors.New("no other replica has answered"), 0
		for _, id := range others {
			blocks, err := askPeer(ctx, s.node, id, control.PeerClient.GetBlocks, request)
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

// siblings names this replica's history, and lists the other nodes that hold the shard or are about to.
func (s *shardService) siblings() (self *control.Replica, others []uint32) {
	g := s.group.Status()
	if len(g.Voters) == 0 { // it does not know its lineage yet
		return nil, nil
	}
	for _, id := range slices.Concat(g.Voters, g.Learners, *s.members.Load()) {
		if uint32(id) != s.node.ID && !slices.Contains(others, uint32(id)) {
			others = append(others, uint32(id))
		}
	}
	return &control.Replica{Shard: uint32(s.number), Lineage: g.Lineage}, others
}

func askPeer[Request, Reply any](ctx context.Context, n *Node, id uint32,
	method func(control.PeerClient, context.Context, Request, ...grpc.CallOption) (*Reply, error), request Request,
) (*Reply, error) {
	peer, err := n.peer(id)
	if err != nil {
		return nil, err
	}
	ctx, cancel := n.Process.WithTimeout(ctx, askPeerFor)
	defer cancel()
	return method(peer, ctx, request)
}

// onSibling runs read on this node's replica of a shard, and fails unless that
// had the caller's history throughout. It need not be current.
func (n *Node) onSibling(of *control.Replica, read func(*shardService) error) error {
	refusal := status.Errorf(codes.Unavailable, "node %d has no replica of shard %d with that history", n.ID, of.GetShard())
	if of == nil || uint64(of.Shard) >= uint64(n.shards) {
		return refusal
	}
	h := n.hosted[of.Shard].Load()
	if h == nil {
		return refusal
	}
	generation := h.shard.generation.Load()
	if self, _ := h.shard.siblings(); self == nil || self.Lineage != of.Lineage {
		return refusal
	}
	err := read(h.shard)
	if generation != h.shard.generation.Load() {
		return refusal
	}
	return err
}

func (p peerService) GetBlocks(_ context.Context, r *control.BlocksRequest) (*control.Blocks, error) {
	blocks := &control.Blocks{}
	err := p.n.onSibling(r.Replica, func(s *shardService) (err error) {
		from := s.readings
		if r.Verdicts {
			from = s.verdicts
		} else if r.Kept {
			from = s.kept
		}
		blocks.Data, err = from.Blocks(r.First, int(r.Most))
		return err
	})
	switch {
	case errors.Is(err, feed.ErrExpired):
		return nil, status.Error(codes.OutOfRange, err.Error())
	case errors.Is(err, feed.ErrCorrupt):
		return nil, status.Error(codes.DataLoss, err.Error())
	}
	return blocks, err
}

func (c selfClient) GetBlocks(ctx context.Context, r *control.BlocksRequest, _ ...grpc.CallOption) (*control.Blocks, error) {
	return c.service.GetBlocks(ctx, r)
}

func (n *Node) damageAlerts() []string {
	var numbers []int
	for _, s := range n.hostedShards() {
		if s.damaged() {
			numbers = append(numbers, s.number)
		}
	}
	if numbers == nil {
		return nil
	}
	return []string{fmt.Sprintf("Feed files of shards %v are corrupt or missing. Each bad block is fetched as soon as a replica that has it answers.", numbers)}
}
