package shard

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/store/archive"
)

// KeepEnded is how long a session's row outlives it. Then the row is freed, and a tombstone is all that is left.
const KeepEnded = 72 * time.Hour

// tombstone is a row of the tombstone table. It keeps the counters of an address
// and network key closed for good, whichever meter they are given to.
//
//	| address (4) | key print (6) | next counter (4) | short id of the last session (31 bits), highest counter used (1 bit) |
type tombstone []byte

const (
	tombstoneBytes = archive.RecordBytes
	lastUsedBit    = 1 << 31
)

func (t tombstone) print() keyPrint { return keyPrint(t[4:]) }
func (t tombstone) next() uint32    { return le.Uint32(t[10:]) }
func (t tombstone) shortID() uint32 { return le.Uint32(t[14:]) &^ lastUsedBit }

func (t tombstone) isOf(session uint64) bool { return t != nil && t.shortID() == ShortID(session) }

// asSession returns a row in which the tombstone's counters are closed.
func (t tombstone) asSession() session {
	m := make(session, sessionBytes)
	le.PutUint32(m[4:], t.next())
	if le.Uint32(t[14:])&lastUsedBit != 0 {
		m[flagsAt] = flagLastUsed
	}
	return m
}

// keyPrint tells the network keys at one address apart, and does not give them away.
type keyPrint [6]byte

func printOf(addr frame.DevAddr, nwkSKey []byte) keyPrint {
	var buf [4 + len(frame.Key{})]byte
	le.PutUint32(buf[:], uint32(addr))
	copy(buf[4:], nwkSKey)
	sum := sha256.Sum256(buf[:])
	return keyPrint(sum[:])
}

// endAt ends a session at the second level, where its row then has
// | key print (6) | when it is due for burial (8) | in place of the keys.
func (s session) endAt(clock time.Duration) {
	sum := printOf(s.addr(), s.nwkSKey())
	s.end()
	copy(s[40:], sum[:])
	s.setDue(clock + KeepEnded)
}

func (s session) setDue(clock time.Duration) { le.PutUint64(s[46:], uint64(clock)) }

// isDue is never true of a session that ended at the first level, which has no key print.
func (s session) isDue(clock time.Duration) bool {
	due := time.Duration(le.Uint64(s[46:]))
	return s.is(flagEnded) && due != 0 && due <= clock
}

// tombstones is a table of them.
type tombstones struct{ *table }

func newTombstones() tombstones { return tombstones{newTable(tombstoneBytes, sessionKey)} }

// of returns the tombstone of a meter's address and network key, or nil.
func (ts tombstones) of(m *api.Meter) (tombstone, row) {
	for r := range ts.find(uint64(m.DevAddr)) {
		if t := tombstone(ts.at(r)); t.print() == printOf(frame.DevAddr(m.DevAddr), m.NwkSKey) {
			return t, r
		}
	}
	return nil, 0
}

func (ts tombstones) has(ref *control.SessionRef) bool {
	for r := range ts.find(uint64(ref.DevAddr)) {
		if tombstone(ts.at(r)).shortID() == ref.ShortId {
			return true
		}
	}
	return false
}

// absorb closes the counters that another tombstone of its address and key has closed.
func (t tombstone) absorb(other tombstone) {
	le.PutUint32(t[10:], max(t.next(), other.next()))
	le.PutUint32(t[14:], le.Uint32(t[14:])|le.Uint32(other[14:])&lastUsedBit)
}

// hasClosed reports whether a session has none of a tombstone's counters open.
func (s *State) hasClosed(r row, t tombstone) bool {
	m := session(s.sessions.at(r))
	return m.bottom() >= t.next() && !s.gaps.anyBelow(r, t.next()) && (m.is(flagLastUsed) || !t.asSession().is(flagLastUsed))
}

// bury frees those of some rows that are due, and may give their memory back.
func (s *State) bury(b *control.Rows) *control.Result {
	for _, r := range b.GetRows() {
		if int64(r) < int64(s.sessions.rows) && session(s.sessions.at(row(r))).isDue(s.clock+time.Duration(b.Early)) {
			s.addTombstone(s.sessions.at(row(r)))
			s.freeRow(row(r))
		}
	}
	for _, r := range b.GetMoves() {
		s.moveDown(row(r))
	}
	if b.GetShrink() {
		s.shrink()
	}
	if most := int(b.GetSpillAt()); most > 0 && s.tombstones.used() >= most {
		s.spill()
	}
	return &control.Result{}
}

func (s *State) addTombstone(m session) {
	if m.is(flagMoved) { // its session lives on
		return
	}
	last := ShortID(m.id())
	if m.is(flagLastUsed) {
		last |= lastUsedBit
	}
	var space [tombstoneBytes]byte
	name := append(le.AppendUint32(space[:0], uint32(m.addr())), m[40:46]...)
	fresh := tombstone(le.AppendUint32(le.AppendUint32(name, m.next()), last))
	for r := range s.tombstones.find(uint64(m.addr())) {
		if twin := tombstone(s.tombstones.at(r)); bytes.HasPrefix(twin, name) {
			fresh.absorb(twin)
			s.tombstones.remove(r)
			break
		}
	}
	s.tombstones.add(fresh)
}

// freeRow drops all that is kept by a session's row, which the next new session may get.
func (s *State) freeRow(r row) {
	s.gaps.drop(r)
	clear(s.digests.edit(r))
	s.sessions.remove(r)
}

// sweep is a leader's way round the session table, in search of rows that are due.
type sweep struct {
	next row
	at   time.Duration // when it last moved, on the shard's clock
}

// Burial is how a leader clears ended sessions out of memory. The zero value is right, but in a test that cannot wait for days.
type Burial struct {
	// After stands for KeepEnded, and Sweep is the time for one round.
	After, Sweep time.Duration
	// SpillAt is how many tombstones go to the archive at once.
	SpillAt uint32
	// Spare is how many free rows are worth giving back. If it is 0, that depends on the table.
	Spare int
}

// OrUsual fills in what is not set.
func (b Burial) OrUsual() Burial {
	return Burial{cmp.Or(b.After, KeepEnded), cmp.Or(b.Sweep, 10*time.Minute), cmp.Or(b.SpillAt, 1<<15), b.Spare}
}

// buryDue is the leader's work, and not Apply's, because a proof names a row. The
// leader proves nothing for a row that it sees ended, so no proof can follow the row's burial in the log.
func (l *Leader) buryDue(clock time.Duration) {
	s, burial := l.state, l.Burial.OrUsual()
	spare := burial.spareRows(s.sessions)
	sparse := s.sessions.free.count >= spare
	if !s.modern() || uint64(s.sessions.used()) == s.totals.sessions && !sparse {
		l.sweep.at = clock
		return
	}
	rows := int64(s.sessions.rows) * min(clock-l.sweep.at, burial.Sweep).Milliseconds() / burial.Sweep.Milliseconds()
	if rows <= 0 {
		return
	}
	const perCommand, movesPerCommand = 1 << 16, 1 << 12
	bury := &control.Rows{Early: int64(KeepEnded - burial.After), SpillAt: burial.SpillAt}
	for ; rows > 0 && len(bury.Rows) < perCommand && len(bury.Moves) < movesPerCommand; rows-- {
		l.sweep.next = (l.sweep.next + 1) % row(s.sessions.rows)
		switch m := session(s.sessions.at(l.sweep.next)); {
		case m.isDue(clock + time.Duration(bury.Early)):
			bury.Rows = append(bury.Rows, uint32(l.sweep.next))
		case sparse && int(l.sweep.next) >= s.sessions.used() && m.movable(): // so some row below it is free
			bury.Moves = append(bury.Moves, uint32(l.sweep.next))
		}
		if sparse && l.sweep.next == 0 {
			bury.Shrink = s.sessions.rows-s.sessions.end() >= spare
		}
	}
	l.sweep.at = clock
	if len(bury.Rows)+len(bury.Moves) == 0 && !bury.Shrink {
		return
	}
	if command, err := (&control.Command{Op: &control.Command_Bury{Bury: bury}}).MarshalVT(); err == nil {
		l.Execute(Nobody, command)
	}
}
