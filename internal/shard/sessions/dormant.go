package sessions

import (
	"fmt"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Dormant has the sessions that ended because their meters were disabled. A meter may return with
// other keys, and nobody else then has those that its waiting frames need. The keys are cold.
// A disabled twin is here too, though its session stays live until its conflict ends.
type Dormant struct {
	rows *table.Table
}

// sleeper is a row of that table.
//
//	| session's row, plus 1 (4) | when it was suspended, in Unix ms, or 0 (8) | zeros (24) | doubt (4) | suspended (1) | counter unknown (1) |
type sleeper []byte

const (
	sleeperSinceAt     = 4
	sleeperAppSKeyAt   = 4 + len(frame.Key{})
	sleeperDoubtAt     = sleeperAppSKeyAt + len(frame.Key{})
	sleeperSuspendedAt = sleeperDoubtAt + 4
	sleeperUnknownAt   = sleeperSuspendedAt + 1
	sleeperBytes       = sleeperUnknownAt + 1
)

func (s sleeper) doubt() doubt    { return doubt(le.Uint32(s[sleeperDoubtAt:])) }
func (s sleeper) suspended() bool { return s[sleeperSuspendedAt] != 0 }
func (s sleeper) sinceMs() int64  { return int64(le.Uint64(s[sleeperSinceAt:])) }

func (s sleeper) suspend(d doubt, unixMs int64) {
	if unixMs != 0 && s.sinceMs() == 0 {
		le.PutUint64(s[sleeperSinceAt:], uint64(unixMs))
	}
	if s.suspended() && s.doubt() != d {
		d = unexplainable
	}
	le.PutUint32(s[sleeperDoubtAt:], uint32(d))
	s[sleeperSuspendedAt] = 1
}

// NewDormant returns an empty one.
func NewDormant() *Dormant { return &Dormant{rows: table.New(sleeperBytes, table.First4Bytes)} }

// Table returns the one that an image holds.
func (d *Dormant) Table() *table.Table { return d.rows }

func (d *Dormant) find(session table.Row) (table.Row, bool) {
	for at := range d.rows.Find(uint64(session) + 1) {
		return at, true
	}
	return 0, false
}

// Has reports whether a session is dormant.
func (d *Dormant) Has(r table.Row) bool {
	_, has := d.find(r)
	return has
}

// Add takes a live session that is not dormant yet.
func (d *Dormant) Add(s *Store, r table.Row) {
	m, fresh := s.At(r), make(sleeper, sleeperBytes)
	le.PutUint32(fresh, uint32(r)+1)
	if m.Suspended() {
		fresh.suspend(s.doubts[r], s.SuspendedMs(r))
	}
	if m.Is(record.CounterUnknown) {
		fresh[sleeperUnknownAt] = 1
	}
	d.rows.Add(fresh)
}

// Drop erases a session's keys, if it has them.
func (d *Dormant) Drop(r table.Row) {
	if at, has := d.find(r); has {
		d.rows.Remove(at)
	}
}

// Suspend is Doubts.Suspend for a session that may be dormant.
func (d *Dormant) Suspend(r table.Row, other []byte, unixMs int64) {
	if at, has := d.find(r); has {
		sleeper(d.rows.Edit(at)).suspend(doubtOf(other), unixMs)
	}
}

// Compare takes the fingerprint, if any, of the AppSKey that the network server has for a session
// that may be dormant. Another key suspends it and its own settles that, as for a live one.
func (d *Dormant) Compare(store *Store, r table.Row, atServer []byte, unixMs int64) {
	at, has := d.find(r)
	if !has || len(atServer) == 0 {
		return
	}
	s := sleeper(d.rows.At(at))
	own := FingerprintOf(store.At(r))
	if !slices.Equal(own, atServer) {
		d.Suspend(r, atServer, unixMs)
	} else if s.suspended() {
		clear(d.rows.Edit(at)[sleeperDoubtAt:sleeperUnknownAt])
		le.PutUint64(d.rows.Edit(at)[sleeperSinceAt:], 0)
	}
	if store.lapses.IsThawed(r) {
		d.LendDoubt(store, r)
	}
}

// SuspendedMs returns when a session that may be dormant was suspended, or 0.
func (d *Dormant) SuspendedMs(r table.Row) int64 {
	if at, has := d.find(r); has {
		return sleeper(d.rows.At(at)).sinceMs()
	}
	return 0
}

// LendDoubt has a dormant session that has thawed be suspended just if it is so here.
func (d *Dormant) LendDoubt(s *Store, r table.Row) {
	at, _ := d.find(r)
	sleeper(d.rows.At(at)).lendDoubt(s, r)
}

func (s sleeper) lendDoubt(to *Store, r table.Row) {
	if to.Doubts().settle(r); s.suspended() {
		to.edit(r).SetSuspended(true)
		to.doubts[r] = s.doubt()
		SuccessionOf(to).NoteSuspension(r, s.sinceMs())
	}
}

// Wake calls start for a dormant session, which reports whether it has made the session current. It is then suspended if it was before.
func (d *Dormant) Wake(s *Store, r table.Row, start func() bool) (woken bool) {
	at, has := d.find(r)
	if !has {
		return false
	}
	was := sleeper(slices.Clone(d.rows.At(at)))
	d.rows.Remove(at)
	if woken = start(); woken {
		was.lendDoubt(s, r)
	}
	return woken
}

// Split moves the keys into two empty tables.
func (d *Dormant) Split(sessions table.Division, lower, upper *Dormant) {
	sessions.SplitOwned(d.rows, 1, lower.rows, upper.rows)
}

// Check returns an error unless each is the only one of a session that has ended or thawed, or of a replaced twin.
func (d *Dormant) Check(s *Store) error {
	for at := range table.Row(d.rows.Rows()) {
		if table.IsFree(d.rows.At(at)) {
			continue
		}
		r := table.Row(le.Uint32(d.rows.At(at)) - 1)
		if first, _ := d.find(r); first != at || int(r) >= s.Rows() || !s.At(r).Is(record.Ended|record.KeyConflict) && !s.lapses.IsThawed(r) || IsCurrent(s.At(r)) {
			return fmt.Errorf("row %d has dormant keys twice, or no session that has ended", r)
		}
	}
	return d.rows.Check()
}
