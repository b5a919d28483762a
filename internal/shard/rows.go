package shard

import (
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/verify"
)

// A column is a part of the state that keeps something by a session's row.
type column interface {
	// Free comes before the row is freed, and drops all that a new session must not find there.
	Free(table.Row)
	// Move follows a current session to a lower row.
	Move(from, to table.Row)
	// Truncate follows a session table that has been cut short.
	Truncate(rows int)
}

// sessionRows is the one place in which a session gets, changes or loses its row, with all that goes by that.
// A new column goes into columns, split, and if each reading visits it, prefetch.
type sessionRows struct{ *parts }

func (s sessionRows) columns() [3]column {
	return [...]column{counters.ByRow{Sets: s.counters}, stats.ByRow{Accounts: s.accounts}, &s.traces}
}

// add adds a session that has ended, until start revives it.
func (s sessionRows) add(o record.Origin, next uint32) table.Row {
	r := s.sessions.Add(o)
	s.counters.Begin(r, next)
	s.traces.MakeRoom(r, byte(s.format.ReadingLen()))
	return r
}

// free is for a session that has ended. handedOver is as in sessions.Store.Free.
func (s sessionRows) free(r table.Row, handedOver bool) {
	// its tombstone is for good, and must not keep a counter that only a list has given
	counters.Lower(s.counters, r, 0, s.clock)
	for _, c := range s.columns() {
		c.Free(r)
	}
	s.dormant.Drop(r)
	s.sessions.Free(r, s.tombstones, handedOver)
}

// moveDown gives a session a lower row, if one is free.
func (s sessionRows) moveDown(from table.Row) {
	if to, moved := s.sessions.MoveDown(from, s.clock); moved {
		for _, c := range s.columns() {
			c.Move(from, to)
		}
		s.kept.SessionMoved(from, to)
	}
}

// shrink drops the free rows at the end.
func (s sessionRows) shrink() {
	s.sessions.Shrink()
	for _, c := range s.columns() {
		c.Truncate(s.sessions.Rows())
	}
}

func (s sessionRows) split(whole codec.Range, lower, upper *parts) {
	rows := s.sessions.Sort(whole, s.workers)
	s.workers.Do(func() {
		s.accounts.Split(rows, s.sessions.Present, lower.accounts, upper.accounts) // which reads the sessions and their counters
		s.workers.Do(
			func() { s.sessions.Split(rows, lower.sessions, upper.sessions) },
			func() { s.counters.Split(rows, lower.counters, upper.counters) })
	}, func() {
		s.dormant.Split(rows, lower.dormant, upper.dormant)
		s.traces.Split(rows, &lower.traces, &upper.traces)
		s.kept.Split(rows, s.clock, func(risk []byte) []byte { return verify.HalfOfPlain(risk, lower.hashes.Of) }, lower.kept, upper.kept)
	})
}

// prefetch adds the places that every reading of a session visits.
func (s sessionRows) prefetch(p *table.Prefetch, r table.Row) {
	p.AddRow(s.sessions.Table(), r)
	s.counters.Prefetch(p, r)
	s.traces.Prefetch(p, r)
}
