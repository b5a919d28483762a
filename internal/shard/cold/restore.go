package cold

import (
	"time"

	"fernmoor.example/reweave/internal/shard/commandpb"
)

// RecallInto does what the commands of Recalls would, for a store that has no log.
func (q *Search) RecallInto(s *Store, clock time.Duration) {
	for _, r := range q.stored {
		s.Recall(&commandpb.Recall{Batches: q.Batches(), Records: r}, clock)
	}
}
