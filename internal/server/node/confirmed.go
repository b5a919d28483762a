package node

import (
	"context"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/internal/control"
)

// learnConfirmed lets a replica that is behind trim the readings that consumers have
// confirmed since. The entries that say so may lie behind more readings than its disk can hold.
func (s *shardService) learnConfirmed(ctx context.Context) {
	generation := s.generation.Load()
	self, others := s.siblings()
	for _, id := range others {
		if theirs, err := askPeer(ctx, s.node, id, control.PeerClient.GetNeeded, self); err == nil {
			s.raiseNeeded(theirs.Position, generation)
		}
	}
}

// raiseNeeded does nothing if the replica has been emptied since generation.
func (s *shardService) raiseNeeded(to, generation uint64) {
	for {
		was := s.summary.Load()
		raised := *was
		// Past its own end, a loss that is accepted later may put other readings.
		raised.needed = min(to, s.readings.End())
		if raised.needed <= was.needed || s.generation.Load() != generation || s.summary.CompareAndSwap(was, &raised) {
			return
		}
	}
}

func (p peerService) GetNeeded(_ context.Context, r *control.Replica) (*control.Needed, error) {
	needed := &control.Needed{}
	return needed, p.n.onSibling(r, func(s *shardService) error {
		needed.Position = s.summary.Load().needed
		return nil
	})
}

func (c selfClient) GetNeeded(ctx context.Context, r *control.Replica, _ ...grpc.CallOption) (*control.Needed, error) {
	return c.service.GetNeeded(ctx, r)
}
