package hosted

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/store/feed"
)

// siblings names this replica's history, and lists the other nodes that hold the shard or are about to.
func (s *Shard) siblings() (self *peerpb.Replica, others []uint32) {
	g := s.Replica.Status()
	if len(g.Voters) == 0 { // it does not know its lineage yet
		return nil, nil
	}
	for _, id := range slices.Concat(g.Voters, g.Learners, *s.members.Load()) {
		if uint32(id) != s.env.ID && !slices.Contains(others, uint32(id)) {
			others = append(others, uint32(id))
		}
	}
	return &peerpb.Replica{Shard: uint32(s.number), Lineage: g.Lineage}, others
}

// onSibling runs read on this node's replica of a shard, and fails unless that
// had the caller's history throughout. It need not be current.
func onSibling(set *Set, of *peerpb.Replica, read func(*Shard) error) error {
	refusal := status.Errorf(codes.Unavailable, "node %d has no replica of shard %d with that history", set.env.ID, of.GetShard())
	if of == nil {
		return refusal
	}
	h := set.Get(int(of.Shard))
	if h == nil || h.Shard == nil {
		return refusal
	}
	generation := h.Shard.generation.Load()
	if self, _ := h.Shard.siblings(); self == nil || self.Lineage != of.Lineage {
		return refusal
	}
	err := read(h.Shard)
	if generation != h.Shard.generation.Load() {
		return refusal
	}
	return err
}

// Blocks answers a sibling that mends its feed.
func Blocks(set *Set, r *peerpb.BlocksRequest) (*peerpb.Blocks, error) {
	blocks := &peerpb.Blocks{}
	err := onSibling(set, r.Replica, func(s *Shard) (err error) {
		from := s.Readings
		if r.Verdicts {
			from = s.Verdicts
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

// learnConfirmed lets a replica that is behind trim the readings that consumers have
// confirmed since. The entries that say so may lie behind more readings than its disk can hold.
func (s *Shard) learnConfirmed(ctx context.Context) {
	generation := s.generation.Load()
	self, others := s.siblings()
	for _, id := range others {
		if theirs, err := peers.Ask(ctx, s.env.Peers, id, peerpb.PeerClient.GetNeeded, self); err == nil {
			s.raiseNeeded(theirs.Position, generation)
		}
	}
}

// raiseNeeded does nothing if the replica has been emptied since generation.
func (s *Shard) raiseNeeded(to, generation uint64) {
	for {
		was := s.summary.Load()
		raised := *was
		// Past its own end, a loss that is accepted later may put other readings.
		raised.needed = min(to, s.Readings.End())
		if raised.needed <= was.needed || s.generation.Load() != generation || s.summary.CompareAndSwap(was, &raised) {
			return
		}
	}
}

// Needed answers a sibling that is behind.
func Needed(set *Set, r *peerpb.Replica) (*peerpb.Needed, error) {
	needed := &peerpb.Needed{}
	return needed, onSibling(set, r, func(s *Shard) error {
		needed.Position = s.summary.Load().needed
		return nil
	})
}
