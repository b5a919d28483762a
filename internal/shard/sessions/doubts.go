package sessions

import (
	"maps"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A session is suspended while it is not known which of two AppSKeys its meter uses. It keeps its keys,
// but verifies nothing, so its frames are kept. That ends once it is put again, which settles the key, or
// once its successor has the other key, which shows whose that was. Any other successor shows nothing.

// Doubts are a Store's suspensions.
type Doubts struct{ *Store }

// Doubts returns them.
func (s *Store) Doubts() Doubts { return Doubts{s} }

// doubt names the other key of a session that is suspended.
type doubt uint32

// unexplainable stands for a key that is not known, or for several.
const unexplainable doubt = 0

func doubtOf(fingerprint []byte) doubt {
	if len(fingerprint) != len(frame.Fingerprint{}) {
		return unexplainable
	}
	return doubt(le.Uint32(append(slices.Clip(fingerprint), 1)))
}

// Suspend takes the fingerprint of the other key. It does nothing unless the session is live.
func (s Doubts) Suspend(r table.Row, other []byte) {
	if !s.At(r).Live() {
		return
	}
	unexplained := s.At(r).Suspended() && s.At(r).Is(record.Superseded) && s.doubts[r] == unexplainable // by its successor, and so for good
	s.edit(r).SetSuspended(true)
	if first, has := s.doubts[r]; unexplained || has && first != doubtOf(other) {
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
	SuccessionOf(s.Store).forgetSuspension(r)
}

// AwaitsDecision reports whether a session's frames wait for the operator, because it is suspended, or has a twin or an undecided key. That is not
// so for twins that have both been replaced. Both may have been on the air, and then their frames must expire before one is removed.
func AwaitsDecision(all *View, r table.Row) bool {
	m := all.At(r)
	if m.Is(record.KeyConflict) {
		return !m.Is(record.Superseded)
	}
	return DoubtsKey(all, r) && !all.Lapses().IsThawed(r)
}

// BacklogAwaitsDecision is AwaitsDecision for a session that has thawed. Only the frames that may be from before its lapse wait, since the others are due no readings.
func BacklogAwaitsDecision(all *View, r table.Row) bool {
	return DoubtsKey(all, r) && all.Lapses().IsThawed(r) && !all.Lapses().IsRemoved(r) && !all.At(r).Is(record.KeyConflict)
}

// DoubtsKey reports whether a session is suspended, or has an undecided key.
func DoubtsKey(all *View, r table.Row) bool {
	_, undecided := all.UndecidedKey(r)
	return all.At(r).Suspended() || undecided
}

// A removal ends a suspension and settles nothing, and a key may also change while its meter is removed. So
// a removed session's row has | fingerprint (3) | 1 (1) | in place of its AppSKey, for its meter's return.
const rememberedAt = record.AppSKeyAt + len(frame.Fingerprint{})

// Remember gives an ended session's row the fingerprint of the AppSKey that it had, or none.
func (s Doubts) Remember(r table.Row, fingerprint []byte) {
	if m := s.At(r); m.Is(record.Ended) && !slices.Equal(FingerprintOf(m), fingerprint) {
		le.PutUint32(s.edit(r)[record.AppSKeyAt:], uint32(doubtOf(fingerprint)))
	}
}

// FingerprintOf returns that of a session's AppSKey, or nil if it has ended and none is remembered.
func FingerprintOf(m record.Session) []byte {
	switch {
	case !m.Is(record.Ended):
		return new(new(m.AppSKey()).Fingerprint())[:]
	case m[rememberedAt] == 0:
		return nil
	}
	return slices.Clone(m[record.AppSKeyAt:rememberedAt])
}

// hasKeyLeft reports whether an ended session's row has anything but a remembered fingerprint and a claim where its AppSKey was.
func hasKeyLeft(m record.Session) bool {
	var allowed frame.Key
	le.PutUint32(allowed[:], uint32(doubtOf(FingerprintOf(m))))
	copy(allowed[claimAt-record.AppSKeyAt:], m[claimAt:handoverEnd])
	return m.AppSKey() != allowed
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
