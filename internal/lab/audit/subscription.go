package audit

import (
	"sync"
	"time"

	"fernmoor.example/reweave/api"
)

// Subscription is a named subscription, over all its holders and streams. No
// offset may be sent to it twice, and none may be passed over unless it is
// listed as in doubt.
type Subscription struct {
	consumer
	mu     sync.Mutex
	shards map[shardEra]*subscribedShard
}

// shardEra is a stretch of a feed whose offsets are consecutive.
type shardEra struct {
	shard uint32
	era   uint64
}

type subscribedShard struct {
	offsets  column[fate]
	from, to uint64 // the offsets that the subscription has covered
}

type fate uint8

const (
	fateSent fate = 1 << iota
	fateInDoubt
)

// Subscription returns the record of the named subscription.
func (a *Auditor) Subscription(name string) *Subscription {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.subscriptions[name] == nil {
		a.subscriptions[name] = &Subscription{consumer: consumer{auditor: a, name: "subscription " + name}, shards: map[shardEra]*subscribedShard{}}
	}
	return a.subscriptions[name]
}

// cover widens a shard's range to take in the given offsets.
func (s *Subscription) cover(shard uint32, from, to uint64) *subscribedShard {
	key := shardEra{shard, from >> api.EraShift}
	if s.shards[key] == nil {
		for other := range s.shards {
			if other.shard == shard && !s.auditor.lossAccepted.Load() {
				s.auditor.findings.add(OffsetSkipped, nil, "%s went from era %d to %d in shard %d", s.name, other.era, key.era, shard)
			}
		}
		s.shards[key] = &subscribedShard{offsets: column[fate]{}, from: from, to: to}
	}
	c := s.shards[key]
	c.from, c.to = min(c.from, from), max(c.to, to)
	return c
}

// Readings records a batch that any holder was sent, or that its client fetched
// in place of one lost on the way.
func (s *Subscription) Readings(at time.Time, batch *api.ReadingBatch) {
	s.InDoubt(batch.InDoubt)
	s.auditor.enterReadings(at, s.source(batch.Shard), batch)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cover(batch.Shard, batch.NextOffset, batch.NextOffset)
	for _, r := range batch.Readings {
		f := s.cover(batch.Shard, r.Offset, r.Offset+1).offsets.at(r.Offset)
		if *f&fateSent != 0 {
			s.auditor.findings.add(Duplicate, about(readingAt(batch.Shard, r.Offset)), "%s was sent shard %d offset %d twice", s.where(batch.Shard), batch.Shard, r.Offset)
		}
		*f |= fateSent
	}
}

// InDoubt records spans that the service listed as in doubt, other than in a
// batch given to Readings.
func (s *Subscription) InDoubt(spans []*api.Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, span := range spans {
		c := s.cover(span.Shard, span.From, span.To)
		for offset := span.From; offset < span.To; offset++ {
			*c.offsets.at(offset) |= fateInDoubt
		}
	}
}

func (s *Subscription) finish() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, c := range s.shards {
		for offset := c.from; offset < c.to; offset++ {
			if *c.offsets.at(offset) == 0 {
				s.auditor.findings.add(OffsetSkipped, about(readingAt(key.shard, offset)), "%s passed shard %d offset %d, neither sent nor in doubt", s.name, key.shard, offset)
			}
		}
	}
}

// Replayed records the batches of a Replay call that ended without an error.
func (a *Auditor) Replayed(at time.Time, span *api.Span, batches []*api.ReadingBatch) {
	r := a.Reader("of a replay")
	r.Resume(span.Shard, span.From)
	for _, batch := range batches {
		if !batch.Replay {
			a.findings.add(Mislabelled, nil, "a replay of shard %d before offset %d is not labelled so", batch.Shard, batch.NextOffset)
		}
		r.Readings(at, batch)
	}
	if end := r.next[span.Shard]; end != span.To {
		a.findings.add(OffsetSkipped, about(readingAt(span.Shard, end)), "a replay of shard %d up to offset %d ended at %d", span.Shard, span.To, end)
	}
}
