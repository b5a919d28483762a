package sessions

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// AppendExpiries appends a counted list, each | row (8) | when it ends (8) |.
func (s *Store) AppendExpiries(head []byte) []byte {
	head = codec.AppendWords(head, uint64(len(s.expiries)))
	for _, e := range s.expiries {
		head = codec.AppendWords(head, uint64(e.session), uint64(e.at))
	}
	return head
}

// ReadExpiries reads what AppendExpiries wrote.
func (s *Store) ReadExpiries(c *codec.Cursor) {
	c.Counted(func() { s.expiries = append(s.expiries, expiry{table.Row(c.U64()), time.Duration(c.U64())}) })
}

// AppendKinds appends the settings that sessions share.
func (s *Store) AppendKinds(head []byte) []byte { return s.kinds.append(head) }

// ReadKinds reads what AppendKinds wrote.
func (s *Store) ReadKinds(c *codec.Cursor) { s.kinds.read(c) }

// Loaded works out what follows from a table that has just been read.
func (s *Store) Loaded() {
	s.live, s.prefixes, s.conflicts = s.survey()
	s.listPrefixes()
}

func (s *Store) survey() (live uint64, prefixes record.Prefixes, conflicts map[table.Row]bool) {
	conflicts = map[table.Row]bool{}
	for r := range table.Row(s.Rows()) {
		if m := s.At(r); m.Live() {
			live++
			prefixes[m.Addr().Prefix()]++
			if m.Is(record.KeyConflict) {
				conflicts[r] = true
			}
		}
	}
	return live, prefixes, conflicts
}

// Check returns the first broken invariant that it finds. It reads every row.
func (s *Store) Check() error {
	if live, prefixes, conflicts := s.survey(); live != s.live || prefixes != s.prefixes || !maps.Equal(conflicts, s.conflicts) {
		return fmt.Errorf("%d sessions are live and %d in a key conflict, but %d and %d are counted, or under other prefixes", live, len(conflicts), s.live, len(s.conflicts))
	}
	for r := range s.doubts {
		if int(r) >= s.Rows() || !s.At(r).Live() || !s.At(r).Suspended() {
			return fmt.Errorf("row %d has a doubted key, and no suspended session", r)
		}
	}
	expiring := map[table.Row]bool{}
	for i, e := range s.expiries {
		if int(e.session) >= s.Rows() || expiring[e.session] || i > 0 && e.at < s.expiries[i-1].at {
			return fmt.Errorf("the expiry of row %d is out of order, a second one, or of no row", e.session)
		}
		expiring[e.session] = true
	}
	for r := range table.Row(s.Rows()) {
		if err := s.checkRow(r, expiring[r]); err != nil {
			return fmt.Errorf("session %016x, in row %d, %w", s.At(r).ID(), r, err)
		}
	}
	return errors.Join(s.rows.Check(), s.lapses.check(&s.View), s.formerKeys.check(&s.View), s.reimports.check(&s.View))
}

func (s *Store) checkRow(r table.Row, expiring bool) error {
	m := s.At(r)
	switch {
	case m.Is(record.Superseded) != expiring:
		return errors.New("has an expiry though it is not superseded, or none though it is")
	case m.Is(record.Ended) && hasKeyLeft(m):
		return errors.New("has ended, and still has a key")
	case !m.Live():
		return nil
	case int(m.Kind()) >= len(s.kinds.byNumber) || s.kinds.numbers[*s.kindOf(m)] != m.Kind():
		return errors.New("has a kind whose number is free")
	}
	if found, _ := s.RowOf(record.Origin{EUI: m.EUI(), Session: m.ID(), Addr: m.Addr()}); found != r {
		return errors.New("has a second row")
	}
	if live, _ := s.sharingKeysWith(r); len(live) > 0 != m.Is(record.KeyConflict) {
		return errors.New("has a key conflict that is not marked, or is marked without one")
	}
	return nil
}
