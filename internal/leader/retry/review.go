package retry

import (
	"time"

	"fernmoor.example/reweave/internal/shard/kept"
)

// review is a pass over the frames that wait, for addresses that the lanes may lack.
type review struct {
	wanted, running bool
	from            uint64        // an offset
	at              time.Duration // before which it does not begin
	// retries says that it also has the frames tried as after a put, since they can now be read in a new way.
	retries bool
}

// reviewAfter leaves a new leader time for more pressing work.
const reviewAfter = 10 * time.Second

// nextReview returns a Round for a review's next frames, or nil unless it is time and the first lanes have room for them.
func (s *savings) nextReview() *Round {
	v := &s.review
	if !s.retriedUpgrade && s.shard.Kept.WaitsSinceUpgrade() {
		s.retriedUpgrade, *v = true, review{running: true, retries: true}
	}
	crowded := max(len(s.lanes.of(0, true).queue), len(s.lanes.of(0, false).queue)) > s.limits.MostFarFrames/2
	if !v.wanted && !v.running || s.now < v.at || crowded && !v.retries {
		return nil
	}
	if !v.running {
		*v = review{running: true}
	}
	return &Round{reviewFrom: v.from, reviews: max(1, min(s.limits.MostFarFrames, s.limits.MostGathered)/16)}
}

// reviewFrames queues the addresses of a Round's frames. A plain frame gets no search
// from savings. Nor is one that was rebuilt worth it, since nearly all that have waited in vain are wrong.
func (s *savings) reviewFrames(r *Round) {
	v := &s.review
	v.running = r.failed || len(r.frames) == r.reviews
	for _, f := range r.frames {
		standard := s.layoutOf(f.report).HasOnlyMIC()
		if standard && s.leader.MayAwaitFleetKey(f.addr, f.report.Frame()) {
			s.markDue(f.addr, kept.Changed)
		}
		if v.from = f.offset + 1; standard || !s.shard.Sessions.AnyAt(f.addr) {
			continue
		}
		if v.retries {
			s.markDue(f.addr, kept.Put|kept.Changed)
		}
		if len(f.sources) == 0 {
			s.queue(f.addr)
		}
	}
	v.retries = v.retries && v.running
}
