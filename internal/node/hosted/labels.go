package hosted

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/shard"
)

// Labels returns the external ids and tags in this node's replica of a shard. One that is behind must still have all that it once acknowledged.
func (set *Set) Labels(number int, evenIfBehind bool) (shard.Labeller, error) {
	if h := set.Get(number); h != nil && h.Shard != nil {
		if st := h.Replica.Status(); h.Shard.mayAnswer() || evenIfBehind && st.Trusted && !st.Gap && st.Applied > 0 {
			labels := h.Shard.labels.Load().(shard.Labeller)
			if labels.IndexIsDue() {
				set.env.Process.Go(func() { h.Shard.indexLabels(labels) })
			}
			return labels, nil
		}
	}
	return nil, status.Errorf(codes.Unavailable, "node %d has no current replica of shard %d", set.env.ID, number)
}

// AnyLabels reports whether any of this node's replicas has ever had one.
func (set *Set) AnyLabels() bool {
	return slices.ContainsFunc(set.Shards(), func(s *Shard) bool { return s.labels.Load().(shard.Labeller).HasLabels() })
}

// indexLabels works in spare time. Until it is done, labels come from the disk.
func (s *Shard) indexLabels(labels shard.Labeller) {
	ctx, cancel := s.env.Process.WithTimeout(context.Background(), time.Hour)
	defer cancel()
	turn := s.env.Spare.Take(ctx, admit.Index)
	defer turn.End()
	err := labels.MakeIndex(func() bool { return turn.Yield(ctx) })
	s.env.Logger.Debug("indexed external ids and tags", "shard", s.number, "error", err)
}
