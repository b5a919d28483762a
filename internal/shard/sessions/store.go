package sessions

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/invariant"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

const (
	// Grace is how long a session is accepted after a newer one replaces it, for the frames that
	// stations still hold. If it has a new reading in that time, its meter may be using it, and it gets as long again.
	Grace = 7 * 24 * time.Hour
	// KeepEnded is how long a session's row outlives it, at least. Then the row is freed, and a tombstone is all that is left.
	KeepEnded = 72 * time.Hour
	// Most is how many sessions a shard may hold, and list.
	Most = 1<<24 - 1
)

// ErrFull is the result of a command that would pass that.
var ErrFull = commandpb.Failure(codes.ResourceExhausted, "a shard holds at most 16,777,215 sessions, and this one is full")

// In place of its keys, an ended session's row has | key print (6) | when it may be freed (8) |. One that ended
// at the first level has neither, and stays for good. One that has moved has | its new row (4) | for a print.
const keyPrintAt, movedToAt, freeAt = record.NwkSKeyAt, record.NwkSKeyAt, record.NwkSKeyAt + len(keyPrint{})

// A reading changes the next counter, the window, and the bytes from the flags on.
func rowShape() table.Shape {
	return table.NewShape(record.SessionBytes,
		table.Stretch{From: record.NextAt, To: record.EUIAt}, table.Stretch{From: record.WindowAt, To: record.NwkSKeyAt}, table.Stretch{From: record.FlagsAt, To: record.SessionBytes})
}

// Store holds a shard's sessions.
type Store struct {
	View
	expiries []expiry // of just the superseded sessions, by time
	doubts   map[table.Row]doubt
	// reimports has only live sessions.
	reimports Reimports
}

// expiry is a superseded session's end, on the shard's clock.
type expiry struct {
	session table.Row
	at      time.Duration
}

// New returns an empty store. format is of the cluster's own reading length.
func New(format *frame.Format) *Store {
	s := &Store{View: View{format: format, rows: table.New(record.SessionBytes, table.First4Bytes), kinds: newKinds(), lapses: Lapses{}, formerKeys: FormerKeys{}, conflicts: map[table.Row]bool{}}, doubts: map[table.Row]doubt{}}
	s.rows.StoreAs(rowShape())
	return s
}

func (s *Store) edit(r table.Row) record.Session { return s.rows.Edit(r) }

// Add adds a session that has ended, until Start revives it.
func (s *Store) Add(o record.Origin) table.Row {
	var fresh [record.SessionBytes]byte
	le.PutUint32(fresh[:], uint32(o.Addr))
	le.PutUint64(fresh[record.EUIAt:], o.EUI)
	le.PutUint64(fresh[record.SessionIDAt:], o.Session)
	record.Session(fresh[:]).Set(record.Ended, true)
	return s.rows.Add(fresh[:])
}

// Start makes a session live and current, with a meter's keys and settings. It reports whether it had ended.
// If it was superseded, DropExpiries must follow.
func (s *Store) Start(r table.Row, meter *api.Meter, kind uint16, keepHeader bool) (revived bool) {
	revived = s.revive(r, meter)
	s.Configure(r, meter, kind, keepHeader)
	s.Doubts().settle(r)
	delete(s.lapses, r)
	m := s.edit(r)
	m.Set(record.Superseded, false)
	m.SetUnproved(0)
	return revived
}

// Configure gives a session a meter's settings.
func (s *Store) Configure(r table.Row, meter *api.Meter, kind uint16, keepHeader bool) {
	configure(s.edit(r), meter, kind, keepHeader)
}

func configure(m record.Session, meter *api.Meter, kind uint16, keepHeader bool) {
	m.SetKind(kind)
	if !keepHeader {
		setHeader(m, meter)
	}
}

func setHeader(m record.Session, meter *api.Meter) {
	m.Configure(frame.Profile(meter.Profile-api.Profile_PROFILE_PLAIN), record.UsualOf(meter.Confirmed, meter.Adr, byte(meter.Fport)))
}

func (s *Store) revive(r table.Row, meter *api.Meter) (wasEnded bool) {
	m := s.edit(r)
	copy(m[record.NwkSKeyAt:record.AppSKeyAt], meter.NwkSKey)
	copy(m[record.AppSKeyAt:record.ProfileAt], meter.AppSKey)
	if wasEnded = m.Is(record.Ended); wasEnded {
		m.Set(record.Ended, false)
		s.live++
		if s.prefixes[m.Addr().Prefix()]++; s.prefixes[m.Addr().Prefix()] == 1 {
			s.listPrefixes()
		}
	}
	return wasEnded
}

func (s *Store) listPrefixes() {
	s.inUse = s.inUse[:0]
	for prefix, sessions := range &s.prefixes {
		if sessions > 0 {
			s.inUse = append(s.inUse, prefix)
		}
	}
}

// NoteProfile takes that of a session's newest reading, and reports whether it is now expected in another.
func (s *Store) NoteProfile(r table.Row, p frame.Profile) (changed bool) {
	m := record.Session(s.rows.EditVolatile(r))
	was := m.Sending()
	m.NoteProfile(p)
	return p != was && m.Sending() != was
}

// Supersede has a session end after Grace, unless it is to end sooner. A suspended one stays so.
func (s *Store) Supersede(r table.Row, clock time.Duration) {
	if IsCurrent(s.At(r)) {
		s.edit(r).SetUnproved(0)
		s.edit(r).Set(record.Superseded, true)
		s.expiries = append(s.expiries, expiry{r, clock + Grace})
		delete(s.doubts, r) // only its first successor can explain one
	}
}

// NoteUse takes a reading with a superseded session's highest counter. Those of one that has lapsed are all old.
func (s *Store) NoteUse(r table.Row) {
	if _, lapsed := s.lapses[r]; !lapsed {
		s.edit(r).SetReadingsWhileReplaced(s.At(r).ReadingsWhileReplaced() + 1)
	}
}

// NextExpired takes a session whose Grace is over, which the caller must end.
// It may spare those in a key conflict, since the twin would get their kept frames, which only an operator may decide.
func (s *Store) NextExpired(clock time.Duration, spareTwins bool) (_ table.Row, at time.Duration, _ bool) {
	for len(s.expiries) > 0 && s.expiries[0].at <= clock {
		r, at := s.expiries[0].session, s.expiries[0].at
		if s.expiries = s.expiries[1:]; s.At(r).ReadingsWhileReplaced() == 0 && !isContested(s.At(r)) && (!spareTwins || !s.At(r).Is(record.KeyConflict)) {
			return r, at, true
		}
		s.edit(r).SetReadingsWhileReplaced(0)
		s.expiries = append(s.expiries, expiry{r, clock + Grace})
	}
	if len(s.expiries) == 0 {
		s.expiries = nil // or a whole fleet's would stay in memory
	}
	return 0, 0, false
}

// DropExpiries must follow the early end, or the Start, of superseded sessions. They must not meet their old expiry.
func (s *Store) DropExpiries(ended map[table.Row]bool) {
	if len(ended) > 0 {
		s.expiries = slices.DeleteFunc(s.expiries, func(e expiry) bool { return ended[e.session] })
	}
}

// EndSession erases a live session's keys, and keeps its row until some time. It returns those that had a key conflict with it.
func (s *Store) EndSession(r table.Row, until time.Duration) (conflicting []table.Row) {
	sum := printOf(s.At(r).Addr(), s.At(r).NwkSKey())
	conflicting = s.end(r)
	m := s.edit(r)
	copy(m[keyPrintAt:], sum[:])
	le.PutUint64(m[freeAt:], uint64(until))
	return conflicting
}

// KeepAtMost has an ended session's row go by some time, if it was to stay longer.
func (s *Store) KeepAtMost(r table.Row, until time.Duration) {
	if m := s.At(r); m.Is(record.Ended) && time.Duration(le.Uint64(m[freeAt:])) > until {
		le.PutUint64(s.edit(r)[freeAt:], uint64(until))
	}
}

func (s *Store) end(r table.Row) (conflicting []table.Row) {
	m := s.edit(r)
	invariant.Assert(!m.Is(record.Ended), "a session ends twice")
	if m.Is(record.KeyConflict) {
		conflicting, _ = s.sharingKeysWith(r)
	}
	clear(m[record.NwkSKeyAt:record.ProfileAt])
	s.Doubts().settle(r)
	delete(s.lapses, r)
	delete(s.formerKeys, r)
	s.reimports.drop(r)
	m.Set(^(record.LastUsed | record.HeardEarlier), false)
	m.SetUnproved(0)
	m.Set(record.Ended, true)
	s.live--
	if s.prefixes[m.Addr().Prefix()]--; s.prefixes[m.Addr().Prefix()] == 0 {
		s.listPrefixes()
	}
	delete(s.conflicts, r)
	for _, other := range conflicting {
		s.noteConflicts(other)
	}
	return conflicting
}

// MayBeFreed reports whether a row has outlived its session for long enough.
func MayBeFreed(m record.Session, clock time.Duration) bool {
	at := time.Duration(le.Uint64(m[freeAt:]))
	return m.Is(record.Ended) && at != 0 && at <= clock
}

// Free gives up a row, and leaves a tombstone unless its session lives on in another.
// If its keys were handed over, a tombstone that they have already goes on naming the later session.
func (s *Store) Free(r table.Row, tombstones *Tombstones, handedOver bool) {
	m := s.At(r)
	invariant.Assert(m.Is(record.Ended), "a live session's row is freed")
	if !m.Is(record.Moved) {
		tombstones.add(m, handedOver)
	}
	s.rows.Remove(r)
}

// When a fleet rejoins, its new sessions lie above the old ones. Once those rows are free, the
// leader moves the new ones down into them, and then has the tables cut short.
//
// A proof that is on its way names the row that its session has left. So that row stays, as an ended
// session that points to the new one. It is freed as any other is, and for the same reason no proof can follow that.

// IsCurrent reports whether a session is live, and not superseded. Only such a one moves, since expiries name rows.
func IsCurrent(m record.Session) bool { return m.Live() && !m.Is(record.Superseded) }

// MoveDown gives a session the lowest free row, if that is below its own.
func (s *Store) MoveDown(from table.Row, clock time.Duration) (to table.Row, moved bool) {
	if int(from) >= s.Rows() || !IsCurrent(s.At(from)) || !s.rows.AnyFreeBelow(from) {
		return 0, false
	}
	to = s.rows.Add(s.At(from))
	table.MoveKey(s.conflicts, from, to)
	table.MoveKey(s.doubts, from, to)
	table.MoveKey(s.formerKeys, from, to)
	s.reimports.move(from, to)
	left := s.edit(from)
	clear(left[record.NextAt:])
	left.Set(record.Ended|record.Moved, true)
	le.PutUint32(left[movedToAt:], uint32(to))
	le.PutUint64(left[freeAt:], uint64(max(1, clock)))
	return to, true
}

// Shrink drops the free rows at the end.
func (s *Store) Shrink() { s.rows.Truncate(s.End()) }

// Between returns the rows for which a hash of the address is at least from, and less than to, in order.
func (s *Store) Between(from, to uint64) []table.Row { return slices.Sorted(s.rows.Between(from, to)) }
