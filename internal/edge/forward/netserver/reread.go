package netserver

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
)

// A reading may wait for the server without limit, and its meter be erased meanwhile.
// So one that has been in hand for forward.TrustedFor is read again before its next try.
//
// If its shard does not answer, all that shard's readings are withheld: taken from their gateways' queues, where they would hold up
// other shards' readings. They return in order, since a server drops a frame that its meter's next one has overtaken.

const (
	// One call reads at most rereadAtOnce readings.
	rereadAtOnce = 1024
	rereadInLine = 64
	maxRereaders = 64
)

// rereadIn reads aged readings again in a feed, until stop is called.
func (s *Server) rereadIn(feed forward.ReadingFeed) (stop func()) {
	var shards sync.WaitGroup
	stopErrands := s.runErrands(&s.aged, func(ctx context.Context, shard uint32, deliveries []*delivery) {
		shards.Go(func() { s.reread(ctx, feed, shard, deliveries) })
	})
	return func() {
		stopErrands()
		shards.Wait()
	}
}

func (d *delivery) Ready(now time.Time) bool {
	s := d.server
	s.fates.Lock()
	defer s.fates.Unlock()
	if s.aged == nil || d.item.Reading == nil || !forward.IsAged(d.readAt, now) {
		return true
	}
	// Some of its line go along, or each would wait for a call of its own when its turn came.
	for n := 0; n < rereadInLine && d != nil && !d.rereading && forward.IsAged(d.readAt, now); n, d = n+1, d.behind {
		d.rereading = true
		s.aged.add(d.item.Shard, d)
	}
	return false
}

func (d *delivery) offset() uint64 { return d.item.Reading.Offset }

func inOrder(deliveries []*delivery) []*delivery {
	slices.SortFunc(deliveries, func(a, b *delivery) int { return cmp.Compare(a.offset(), b.offset()) })
	return deliveries
}

// reread passes over the erased among one shard's readings, and makes the others ready, however long the shard takes to answer.
func (s *Server) reread(ctx context.Context, feed forward.ReadingFeed, shard uint32, deliveries []*delivery) {
	s.rereaders <- struct{}{}
	unchecked := s.check(ctx, feed, shard, deliveries, rereadAtOnce, (*delivery).trust)
	<-s.rereaders
	if len(unchecked) == 0 || !s.withholdShard(shard) {
		return
	}
	for waiting := s.takeWithheld(shard, nil); len(waiting) > 0 && ctx.Err() == nil; {
		waiting = s.takeWithheld(shard, s.check(ctx, feed, shard, waiting, 1, func(d *delivery) { // one first, so that even the slowest cluster gets somewhere
			d.trust()
			d.release()
		}))
	}
}

// withholdShard reports whether it began the withholding. If not, it takes back the readings that were released too soon.
func (s *Server) withholdShard(shard uint32) (began bool) {
	s.fates.Lock()
	defer s.fates.Unlock()
	_, waiting := s.withheld[shard]
	if !waiting {
		s.withheld[shard] = nil
	}
	s.rereadNote.Do(func() {
		s.log.Warn("cannot check whether some waiting readings have been erased; they wait until their shard answers, and may be listed as in doubt meanwhile", "shard", shard)
	})
	for _, d := range s.undelivered {
		if d.item.Shard == shard && !d.withheld {
			d.withhold()
		}
	}
	return !waiting
}

// takeWithheld adds those that have been withheld since to a shard's waiting readings. If none needs checking, it ends the withholding.
func (s *Server) takeWithheld(shard uint32, waiting []*delivery) []*delivery {
	s.fates.Lock()
	defer s.fates.Unlock()
	if waiting, s.withheld[shard] = append(waiting, s.withheld[shard]...), nil; slices.ContainsFunc(waiting, func(d *delivery) bool { return forward.IsAged(d.readAt, time.Now()) }) {
		return waiting
	}
	for _, d := range inOrder(waiting) {
		d.release()
	}
	delete(s.withheld, shard)
	return nil
}

// withhold needs the server's fates, as do the next two.
func (d *delivery) withhold() {
	d.withheld, d.server.withheld[d.item.Shard] = true, append(d.server.withheld[d.item.Shard], d)
	for _, f := range d.copies {
		f.recalled.Store(true)
	}
	d.setAsideInLine()
}

func (d *delivery) trust() { d.readAt, d.rereading = time.Now(), false }

func (d *delivery) release() {
	recalled := d.copies
	d.withheld, d.copies, d.tried, d.hopeful, d.ignored = false, nil, 0, 0, 0
	d.rest()
	for _, f := range recalled {
		f.recalled.Store(true)
		d.pushCopy(f.gateway, f.rxpk)
	}
}

// check asks about readings in their order, at first `most` at a time, and calls sound for each that is not erased.
// It returns the rest once the shard fails to answer.
func (s *Server) check(ctx context.Context, feed forward.ReadingFeed, shard uint32, deliveries []*delivery, most int, sound func(*delivery)) (unchecked []*delivery) {
	deliveries = inOrder(deliveries)
	for len(deliveries) > 0 {
		near := 1
		for near < min(most, len(deliveries)) && deliveries[near].offset()-deliveries[0].offset() < rereadAtOnce {
			near++
		}
		erased, answered, err := feed.ErasedIn(ctx, &api.Span{Shard: shard, From: deliveries[0].offset(), To: deliveries[near-1].offset() + 1})
		gone := status.Code(err) == codes.OutOfRange // the forwarder may then have the last copy, so that goes
		switch {
		case gone && near > 1: // which says nothing of the others
			most = near / 2
			continue
		case err != nil && !gone:
			if answered {
				time.Sleep(resendAfter)
			}
			return deliveries
		}
		s.fates.Lock()
		for _, d := range deliveries[:near] {
			if erased[d.offset()] {
				d.setFate(forward.Delivered) // and it is never ready
			} else {
				sound(d)
			}
		}
		s.fates.Unlock()
		deliveries, most = deliveries[near:], min(2*most, rereadAtOnce)
	}
	return nil
}
