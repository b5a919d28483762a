package node

import (
	"context"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/internal/control"
)

// learnConfirmed lets a replica that is behind trim the readings that consumers have
// confirmed since. The entries that say so may lie behind more readings than its disk can hold.
func (s *shardService) learnConfirmed(ctx context.Context) {
	was := s.summary.Load()
	self, others := s.siblings()
	for _, id := range others {
		theirs, err := askPeer(ctx, s.node, id, control.PeerClient.GetNeeded, self)
		// Past its own end, a loss that is accepted later may put other readings.
		if needed := min(theirs.GetPosition(), s.readings.End()); err == nil && needed > was.needed {
			raised := *was
			raised.needed = needed
			s.summary.CompareAndSwap(was, &raised) // or else it has been reset, or the next call will do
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
