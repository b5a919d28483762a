package netserver

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// A reading names only the gateway whose copy came first. If the server ignores that one, and the
// others' copies passed before the forwarder was there to gather them, they are looked up in the audit feed.

// searchFor bounds the search of one shard. It is less than a replay waits for an answer.
const searchFor = 3 * time.Second

// auditFeed is client.Client.ReadVerdicts.
type auditFeed func(context.Context, client.ReadOptions, func(*api.VerdictBatch) error) error

// searchIn looks up stranded readings in a feed, until stop is called.
func (s *Server) searchIn(feed auditFeed) (stop func()) {
	return s.runErrands(&s.stranded, func(ctx context.Context, shard uint32, deliveries []*delivery) {
		s.rescue(ctx, feed, shard, deliveries)
	})
}

func uplinkOf(r *api.Reading) uplink { return uplink{meter{r.DevEui, r.Session}, r.Fcnt} }

// isSpareCopy reports whether a verdict's reading could go in its gateway's name.
func isSpareCopy(v *api.Verdict) bool {
	return v.Outcome != api.Outcome_OUTCOME_UNRECOVERABLE && !v.Erased && !passedStraight(v.Report)
}

// rescue sends one shard's readings in the names of the other gateways that heard them.
func (s *Server) rescue(ctx context.Context, feed auditFeed, shard uint32, deliveries []*delivery) {
	copies := map[uplink][]heard{}
	var times []int64
	for _, d := range deliveries {
		copies[uplinkOf(d.item.Reading)], times = nil, append(times, d.item.Reading.TimeUnixMs)
	}
	note := func(v *api.Verdict) {
		u := uplink{meter{v.DevEui, v.Session}, v.Fcnt}
		if found, wanted := copies[u]; wanted && len(found) < maxCopies && isSpareCopy(v) {
			copies[u] = append(found, heardBy(v.Station, v.Report, v.TimeUnixMs))
		}
	}
	slices.Sort(times)
	for len(times) > 0 && ctx.Err() == nil {
		near := 1 // readings that one pass serves
		for near < len(times) && times[near]-times[0] < staleAfter.Milliseconds() {
			near++
		}
		err := feed.between(ctx, shard, times[0]-copiesWithin.Milliseconds(), times[near-1]+staleAfter.Milliseconds(), note)
		if times = times[near:]; err != nil && ctx.Err() == nil {
			s.searchNote.Do(func() {
				s.log.Warn("cannot look up which other gateways heard some readings; --replay tries again", "error", err)
			})
			break
		}
	}
	s.fates.Lock()
	defer s.fates.Unlock()
	for _, d := range deliveries {
		found := copies[uplinkOf(d.item.Reading)]
		slices.SortStableFunc(found, strongestFirst)
		d.push(d.item.Reading.PhyPayload, found)
		d.review()
	}
}

// between visits the verdicts that a shard stored from one time to another, and some more.
// It finds the first by halving, since the feed is in order of time but for stations' backlog.
func (feed auditFeed) between(ctx context.Context, shard uint32, fromMs, toMs int64, visit func(*api.Verdict)) error {
	ctx, cancel := context.WithTimeout(ctx, searchFor)
	defer cancel()
	var low, high uint64
	err := feed.scan(ctx, shard, nil, func(b *api.VerdictBatch) bool {
		low, high = b.NextOffset-uint64(len(b.Verdicts)), b.EndOffset
		return false
	})
	for err == nil && low < high {
		middle := low + (high-low)/2
		before, next := false, middle
		err = feed.scan(ctx, shard, client.Cursors{shard: middle}, func(b *api.VerdictBatch) bool {
			before, next = len(b.Verdicts) > 0 && latest(b) < fromMs, b.NextOffset
			return len(b.Verdicts) == 0
		})
		if before {
			low = next
		} else {
			high = middle
		}
	}
	if err != nil {
		return err
	}
	return feed.scan(ctx, shard, client.Cursors{shard: low}, func(b *api.VerdictBatch) bool {
		for _, v := range b.Verdicts {
			visit(v)
		}
		return latest(b) <= toMs
	})
}

func latest(b *api.VerdictBatch) int64 {
	unixMs := int64(math.MinInt64)
	for _, v := range b.Verdicts {
		unixMs = max(unixMs, v.TimeUnixMs)
	}
	return unixMs
}

var errEnough = errors.New("enough of the feed has been read")

// scan reads one shard's batches up to its end, while more returns true.
func (feed auditFeed) scan(ctx context.Context, shard uint32, from client.Cursors, more func(*api.VerdictBatch) bool) error {
	done := false
	err := feed(ctx, client.ReadOptions{Shards: []uint32{shard}, Cursors: from}, func(b *api.VerdictBatch) error {
		if done = done || b.Shard == shard && (!more(b) || b.NextOffset >= b.EndOffset); done {
			return errEnough
		}
		return nil
	})
	if done {
		return nil
	}
	return err
}
