package counters

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Tables returns the gaps, the digests, and the rings. The second is replaced as the shard grows.
func (s *Sets) Tables() table.Tables {
	return table.Tables{s.gaps.Table, s.digests.Table, s.holes.Table}
}

// AppendOpenToKept appends a counted list, each | row | session | to | before | until | in words
// of 8 bytes, and then a counted list of the runs that were taken, each | from (4) | to (4) |.
func (s *Sets) AppendOpenToKept(head []byte) []byte {
	head = codec.AppendWords(head, uint64(len(s.keptOnly)))
	for _, r := range slices.Sorted(maps.Keys(s.keptOnly)) {
		k := s.keptOnly[r]
		head = codec.AppendWords(head, uint64(r), k.session, uint64(k.to), k.before, uint64(k.until), uint64(len(k.taken)))
		for _, taken := range k.taken {
			head = le.AppendUint32(le.AppendUint32(head, taken.from), taken.to)
		}
	}
	return head
}

// ReadOpenToKept reads what AppendOpenToKept wrote.
func (s *Sets) ReadOpenToKept(c *codec.Cursor) {
	c.Counted(func() {
		r := table.Row(c.U64())
		k := keptOnly{session: c.U64(), to: uint32(c.U64()), before: c.U64(), until: time.Duration(c.U64())}
		c.Counted(func() { k.taken = append(k.taken, run{c.U32(), c.U32()}) })
		s.keptOnly[r] = k
	})
}

// AppendHead appends | the digests' depth (8) | the latest, after their length (4) | the gaps' hand (8) |.
func (s *Sets) AppendHead(head []byte) []byte {
	head = codec.AppendLarge(codec.AppendWords(head, uint64(s.digests.depth())), s.digests.latest)
	return codec.AppendWords(head, uint64(s.gaps.hand))
}

// ReadHead reads what AppendHead wrote.
func (s *Sets) ReadHead(c *codec.Cursor) {
	depth, latest := c.U64(), c.Large()
	if bits.OnesCount64(depth) != 1 || depth > record.WindowBits || len(latest) != 0 && len(latest) != digestBytes*s.digests.mostLatest {
		c.Fail()
		return
	}
	s.digests.Table, s.digests.latest, s.gaps.hand = newDigests(int(depth)).Table, slices.Clone(latest), table.Row(c.U64())
}

// Fields are the counts that an image has after the other parts.
func (s *Sets) Fields() []*uint64 { return []*uint64{&s.forgotten} }

// HasRowForEach reports whether tables that have just been loaded fit the session table.
func (v *View) HasRowForEach() bool {
	return v.digests.Rows() == v.rows.Rows() && v.holes.Rows() <= v.rows.Rows()
}
