package sessions

import (
	"maps"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// A session is suspended while it is not known which of two AppSKeys its meter uses. It keeps its keys,
// but verifies nothing, so its frames are kept. That ends once it is put again, which settles the key, or
// once its successor has the other key, which shows whose that was. Any other successor shows nothing.

// Doubts are a Store's suspensions.
type Doubts struct{ *Store }

// Doubts returns them.
func (s *Store) Doubts() Doubts { return Doubts{s} }

// doubt names the other key of a current session that is suspended.
type doubt uint32

// unexplainable stands for a key that is not known, or for several.
const unexplainable doubt = 0

func doubtOf(fingerprint []byte) doubt {
	if len(fingerprint) != len(frame.Fingerprint{}) {
		return unexplainable
	}
	return doubt(le.Uint32(append(slices.Clip(fingerprint), 1)))
}

// Suspend takes the fingerprint of the other key. It does nothing unless the session is current.
func (s Doubts) Suspend(r table.Row, other []byte) {
	if !IsCurrent(s.At(r)) {
		return
	}
	s.edit(r).SetSuspended(true)
	if first, has := s.doubts[r]; has && first != doubtOf(other) {
		s.doubts[r] = unexplainable
	} else {
		s.doubts[r] = doubtOf(other)
	}
}

// Explain takes the fingerprint of the AppSKey of a session's successor, and reports whether that ends a suspension.
func (s Doubts) Explain(r table.Row, successors []byte) (resumed bool) {
	if resumed = s.doubts[r] != unexplainable && s.doubts[r] == doubtOf(successors); resumed {
		s.settle(r)
	}
	return resumed
}

func (s Doubts) settle(r table.Row) {
	s.edit(r).SetSuspended(false)
	delete(s.doubts, r)
}

// AppendHead appends a counted list, each | row (4) | fingerprint (3) | 1, or 0 if nothing explains it (1) |.
func (s Doubts) AppendHead(head []byte) []byte {
	head = codec.AppendWords(head, uint64(len(s.doubts)))
	for _, r := range slices.Sorted(maps.Keys(s.doubts)) {
		head = le.AppendUint32(le.AppendUint32(head, uint32(r)), uint32(s.doubts[r]))
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (s Doubts) ReadHead(c *codec.Cursor) {
	c.Counted(func() {
		r := table.Row(c.U32())
		s.doubts[r] = doubt(c.U32())
	})
}
