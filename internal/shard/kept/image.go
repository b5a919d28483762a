package kept

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/table"
)

func (s *Store) fields() []*uint64 {
	c := &s.counts
	return []*uint64{&s.first, &s.end, &s.gone.base, &s.appended, &c.Waiting, &c.Delivered, &c.Expired, &c.Dropped, &s.firstDue}
}

// Fields are the counts that an image has after the other parts.
func (s *Store) Fields() []*uint64 {
	return []*uint64{&s.counts.Added, &s.counts.Duplicates, &s.movedEnd}
}

// AppendHead appends, in words of 8 bytes, those of Store.fields, the time of plain's risk,
// and counted lists of the bits of frames that are gone, the stretches, the stations and the due addresses.
// Plain's risk follows, after its length (4), then the changes (4 each), and the expired frames
// of each hour as | hour (4) | count (4) |.
func (s *Store) AppendHead(head []byte) []byte {
	head = codec.AppendWords(codec.AppendFields(head, s.fields()...), uint64(s.plainRiskAt))
	head = codec.AppendWords(s.gone.AppendHead(head), uint64(len(s.stretches)))
	for _, one := range s.stretches {
		head = codec.AppendWords(head, one.offset, one.appended, uint64(one.at))
	}
	head = codec.AppendWords(head, uint64(len(s.byStation)))
	for _, station := range slices.Sorted(maps.Keys(s.byStation)) {
		head = codec.AppendWords(head, station, s.byStation[station])
	}
	head = codec.AppendWords(head, uint64(len(s.due)))
	for _, addr := range s.due {
		head = codec.AppendWords(head, uint64(addr))
	}
	head = codec.AppendLarge(head, s.plainRisk)
	for _, count := range s.changes {
		head = le.AppendUint32(head, count)
	}
	for _, cell := range s.expired {
		head = le.AppendUint32(le.AppendUint32(head, cell.hour), cell.count)
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (s *Store) ReadHead(c *codec.Cursor) {
	c.Words(s.fields()...)
	s.counts.Added = s.counts.Waiting + s.counts.Delivered + s.counts.Expired // until Fields say more
	s.rebuilt.base, s.plainRiskAt = s.gone.base, time.Duration(c.U64())
	s.gone.ReadHead(c)
	c.Counted(func() { s.stretches = append(s.stretches, stretch{c.U64(), c.U64(), time.Duration(c.U64())}) })
	c.Counted(func() {
		station := c.U64()
		s.byStation[station] = c.U64()
	})
	c.Counted(func() { s.MarkDue(Due(c.U64())) })
	s.plainRisk = slices.Clone(c.Large())
	for i := range s.changes {
		s.changes[i] = c.U32()
	}
	for i := range s.expired {
		s.expired[i].hour, s.expired[i].count = c.U32(), c.U32()
	}
}

// Rebuilt is a part of an image. ReadHead gives it its base.
func (s *Store) Rebuilt() *Offsets { return &s.rebuilt }

// AppendHead appends a counted list of words (8), with the bits from the base on.
func (o *Offsets) AppendHead(head []byte) []byte {
	return codec.AppendWords(codec.AppendWords(head, uint64(len(o.words))), o.words...)
}

// ReadHead reads what AppendHead wrote.
func (o *Offsets) ReadHead(c *codec.Cursor) {
	c.Counted(func() { o.words = append(o.words, c.U64()) })
}

// AppendUnconfirmed appends a counted list, each | row (4) | counter (4) | until, minutes (4) |.
func (s *Store) AppendUnconfirmed(head []byte) []byte {
	head = codec.AppendWords(head, uint64(len(s.unconfirmed)))
	for _, r := range slices.Sorted(maps.Keys(s.unconfirmed)) {
		head = le.AppendUint32(le.AppendUint32(le.AppendUint32(head, uint32(r)), s.unconfirmed[r].fcnt), s.unconfirmed[r].untilMinutes)
	}
	return head
}

// ReadUnconfirmed reads what AppendUnconfirmed wrote.
func (s *Store) ReadUnconfirmed(c *codec.Cursor) {
	c.Counted(func() {
		r := table.Row(c.U32())
		s.unconfirmed[r] = unconfirmed{c.U32(), c.U32()}
	})
}

// Check returns the first broken invariant that it finds.
func (s *Store) Check() error {
	var shares uint64
	for _, bytes := range s.byStation {
		shares += bytes
	}
	switch c := s.counts; {
	case !c.addUp():
		return fmt.Errorf("the totals of kept frames do not add up: %+v", c)
	case s.first > s.end || s.gone.base != s.first&^63 || s.end-s.first-s.gone.count(s.first, s.end) != c.Waiting:
		return fmt.Errorf("%d kept frames are counted as waiting, which those from %d to %d do not bear out", c.Waiting, s.first, s.end)
	case c.Waiting > 0 != s.Waits(s.first) || c.Waiting > 0 != (len(s.stretches) > 0):
		return fmt.Errorf("the floor of kept frames, %d, is not at the first that waits", s.first)
	case len(s.stretches) > 0 && (s.stretches[0].offset > s.first || s.endOf(0) <= s.first):
		return fmt.Errorf("kept frame %d is not in the first stretch, and would never expire", s.first)
	case shares > s.stretchBytes():
		return fmt.Errorf("stations have %d of %d bytes of kept frames", shares, s.stretchBytes())
	case s.owed != oldestStamp(s.due):
		return fmt.Errorf("kept frames age by the stamp %x, and the oldest that is due is %x", s.owed, oldestStamp(s.due))
	}
	return nil
}
