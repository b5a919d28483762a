package kept

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/table"
)

// Due is an address whose frames are worth trying again, with flags that say why.
type Due uint64

const (
	// InHand says that the leader which wrote it has the work in hand.
	InHand Due = 1 << (32 + iota)
	// Changed says that its frames have yet to be tried with a session as it is now.
	Changed
	// Advanced says that kept plain frames were delivered there, so that others may now be expected.
	Advanced
	// Put says that a change to a session made it due, and no frame did.
	Put
	// The next flag is taken: earlier releases wrote it for searches from savings. It now means a plain retry.
)

// Addr leaves out the flags.
func (d Due) Addr() frame.DevAddr { return frame.DevAddr(d) }

// DuePositions returns the positions of the due addresses, which rise by one for each.
func (v *View) DuePositions() (first, end uint64) { return v.firstDue, v.firstDue + uint64(len(v.due)) }

// DueAt returns the address at one of those, with its flags.
func (v *View) DueAt(position uint64) Due {
	d := v.due[position-v.firstDue]
	return d - d.stamp()
}

// ChangesAt returns a number that differs after any change to the sessions at an address.
func (v *View) ChangesAt(addr frame.DevAddr) uint32 { return *v.changesAt(addr) }

func (v *View) changesAt(addr frame.DevAddr) *uint32 {
	return &v.changes[codec.Spread(uint64(addr)|4<<32, len(v.changes))]
}

// MarkDue adds an address.
func (s *Store) MarkDue(d Due) {
	if s.due, s.owed = append(s.due, d), older(s.owed, d.stamp()); d&Put != 0 { // that look notes it again, if need be
		delete(s.shutOut, d.Addr())
	}
}

// TryAgain is MarkDue, if any frame waits.
func (s *Store) TryAgain(d Due) {
	if s.counts.Waiting > 0 {
		s.MarkDue(d)
	}
}

// SessionChanged is TryAgain for an address where a session may now verify frames that it did not.
func (s *Store) SessionChanged(d Due) {
	*s.changesAt(d.Addr())++
	s.TryAgain(d)
}

// NoteUpgrade says that the frames which wait can now be read in a new way. It is only a hint to leaders, and is not stored.
func (s *Store) NoteUpgrade() {
	if s.counts.Waiting > 0 {
		s.upgradedAt = s.End()
	}
}

// WaitsSinceUpgrade reports whether some of those may still wait.
func (v *View) WaitsSinceUpgrade() bool { return v.Floor() < v.upgradedAt }

// Tried removes the due addresses before a position.
func (s *Store) Tried(before uint64) {
	first, end := s.DuePositions()
	before = min(max(before, first), end)
	tried := s.due[:before-first]
	s.due, s.firstDue = s.due[before-first:], before
	if handOn(tried, s.due) {
		s.owed = oldestStamp(s.due)
	}
}

// unconfirmed is the highest counter of a session's kept plain frames whose MICs match, and that wait for a second.
type unconfirmed struct{ fcnt, untilMinutes uint32 }

func minutes(clock time.Duration) uint32 { return uint32(clock / time.Minute) }

// Unconfirmed returns what NoteUnconfirmed last said of a session.
func (v *View) Unconfirmed(r table.Row) (fcnt uint32, ok bool) {
	u, ok := v.unconfirmed[r]
	return u.fcnt, ok
}

// NoteUnconfirmed says that a plain frame which waits has matched a session at a counter that one frame cannot prove.
func (s *Store) NoteUnconfirmed(r table.Row, fcnt uint32, clock time.Duration) {
	s.unconfirmed[r] = unconfirmed{fcnt, minutes(clock + For)}
}

// ForgetUnconfirmed drops the notes whose frames have expired, or whose counters are no longer open.
func (s *Store) ForgetUnconfirmed(clock time.Duration, isOpen func(table.Row, uint32) bool) {
	maps.DeleteFunc(s.unconfirmed, func(r table.Row, u unconfirmed) bool { return u.untilMinutes < minutes(clock) || !isOpen(r, u.fcnt) })
}

// SessionMoved follows a session to another row.
func (s *Store) SessionMoved(from, to table.Row) { table.MoveKey(s.unconfirmed, from, to) }

// PlainRisk returns what the leaders have stored of the risk that plain frames have cost, and when.
func (v *View) PlainRisk() ([]byte, time.Duration) { return v.plainRisk, v.plainRiskAt }

// SetPlainRisk replaces it.
func (s *Store) SetPlainRisk(buckets []byte, clock time.Duration) {
	s.plainRisk, s.plainRiskAt = slices.Clone(buckets), clock
}

// AddPlainRisk adds to it.
func (s *Store) AddPlainRisk(charges []byte) { s.plainRisk = append(s.plainRisk, charges...) }
