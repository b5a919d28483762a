package audit

import (
	"cmp"
	"sync"

	"fernmoor.example/reweave/api"
)

const offsetsPerPage = 4096

// column holds one value for each offset of a shard's feed, zero at first.
type column[T any] map[uint64]*[offsetsPerPage]T

func (c column[T]) at(offset uint64) *T {
	p := c[offset/offsetsPerPage]
	if p == nil {
		p = new([offsetsPerPage]T)
		c[offset/offsetsPerPage] = p
	}
	return &p[offset%offsetsPerPage]
}

// sightings remembers what any consumer saw at each offset of a feed.
type sightings struct {
	shards sync.Map // shard -> *shardSightings
}

type shardSightings struct {
	mu     sync.Mutex
	prints column[uint16] // 0 where nothing was seen
	// uncertain is where the survivor's knowledge of commits ended, if that has been told. The records from there on begin again at jumpedTo.
	uncertain *uint64
	jumpedTo  uint64
}

// lock returns a shard's sightings, locked.
func (l *sightings) lock(shard uint32) *shardSightings {
	found, ok := l.shards.Load(shard)
	if !ok {
		found, _ = l.shards.LoadOrStore(shard, &shardSightings{prints: column[uint16]{}})
	}
	s := found.(*shardSightings)
	s.mu.Lock()
	return s
}

// enter notes a record, and says whether it is new to the history, and if so
// whether another stood at its offset before.
func (s *shardSightings) enter(offset, fingerprint uint64) (fresh, changed bool) {
	p, now := s.prints.at(offset), max(1, uint16(fingerprint))
	before := *p
	*p = now
	return before != now, before != now && before != 0
}

// LossAccepted records that an operator is about to accept a loss. From then on,
// offsets may jump to a later era. It excuses nothing else.
func (a *Auditor) LossAccepted() { a.lossAccepted.Store(true) }

// UncertainFrom records, before a loss is accepted, the first reading that a shard's survivor does not know to be committed.
// Those from there on get offsets after the jump, so each may come once more: unchanged, and at its own place among them.
func (a *Auditor) UncertainFrom(shard uint32, offset uint64) {
	feed := a.readings.lock(shard)
	defer feed.mu.Unlock()
	feed.uncertain = &offset
}

// isRenumbered reports whether the record that has just been entered is such a repeat.
func (s *shardSightings) isRenumbered(offset uint64) bool {
	if s.uncertain == nil || !api.Jumps(*s.uncertain, offset) {
		return false
	}
	s.jumpedTo = cmp.Or(s.jumpedTo, offset)
	return *s.prints.at(*s.uncertain + offset - s.jumpedTo) == *s.prints.at(offset)
}

func (a *Auditor) mayJump(cursor, offset uint64) bool {
	return a.lossAccepted.Load() && api.Jumps(cursor, offset)
}

// cursors follows one consumer through a feed, and checks that it gets each
// offset once, in order. Only an accepted loss lets offsets jump.
type cursors struct {
	consumer
	feed subjectKind // aboutReading or aboutVerdict
	mu   sync.Mutex
	next map[uint32]uint64
	descent
	// Filtered is set, before the first batch, for a consumer that asked for
	// only some stations. Its offsets have gaps; what it misses is still found.
	Filtered bool
}

// Resume records that the consumer asks for a shard from the given offset.
// Without it, a shard starts wherever its first batch does.
func (c *cursors) Resume(shard uint32, offset uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.next[shard] = offset
}

type record interface{ GetOffset() uint64 }

// advance checks a batch's offsets. onRepeat is the violation that a record
// seen twice amounts to.
func advance[R record](c *cursors, shard uint32, records []R, batchNext uint64, onRepeat Kind) {
	c.mu.Lock()
	defer c.mu.Unlock()
	next, started := c.next[shard]
	if !started {
		next = batchNext
		if len(records) > 0 {
			next = records[0].GetOffset()
		}
	}
	at := func(offset uint64) []subject { return about(subject{c.feed, uint64(shard), offset}) }
	for _, r := range records {
		switch offset := r.GetOffset(); {
		case offset < next:
			c.auditor.findings.add(onRepeat, at(offset), "%s got shard %d offset %d again, at cursor %d", c.where(shard), shard, offset, next)
		case offset > next && !c.Filtered && !c.auditor.mayJump(next, offset):
			c.auditor.findings.add(OffsetSkipped, at(next), "%s went from cursor %d to offset %d in shard %d", c.where(shard), next, offset, shard)
		}
		next = max(next, r.GetOffset()+1)
	}
	switch {
	case batchNext > next && !c.Filtered && (len(records) > 0 || !c.auditor.mayJump(next, batchNext)):
		c.auditor.findings.add(OffsetSkipped, at(next), "%s was moved from cursor %d to %d in shard %d", c.where(shard), next, batchNext, shard)
	case len(records) == 0 && batchNext < next:
		c.auditor.findings.add(OffsetRepeated, at(batchNext), "%s was moved back from cursor %d to %d in shard %d", c.where(shard), next, batchNext, shard)
	}
	c.next[shard] = max(next, batchNext)
}
