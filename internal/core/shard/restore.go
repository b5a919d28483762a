package shard

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// A State from a backup knows nothing of what its cluster went on to do. These
// methods tell it, before it has replicas or a log.

// Delivery names a reading that some consumer has.
type Delivery struct {
	EUI, Session uint64
	Addr, FCnt   uint32
}

// Reopen begins a restore, and returns the offset of the first reading that the
// backup lacks. Subscriptions may since have been sent all before it, so what they
// had not confirmed will be in doubt, and is not sent again.
func (s *State) Reopen() (end uint64) {
	s.raiseTo(entry.Second)
	s.consumers.AssumeAllSent()
	for r := range table.Row(s.sessions.Rows()) { // a backup has no traces
		if m := s.sessions.At(r); m.Live() && m.Profile() != frame.Plain {
			s.traces.MakeRoom(r, byte(s.format.ReadingLen()))
		}
	}
	return s.readingForks.Offset(s.totals.Readings())
}

// Close keeps a counter from being delivered again. A session that began after the
// backup gets the row of an ended one, which it finds when it is registered again.
func (s *State) Close(d Delivery) {
	origin := record.Origin{EUI: d.EUI, Session: d.Session, Addr: frame.DevAddr(d.Addr)}
	r, known := s.sessions.RowOf(origin)
	if !known {
		r = s.addRow(origin, 0, true)
	}
	s.closeCounter(r, d.FCnt)
	// The backup may have the session under an EUI that was corrected later.
	for other := range s.sessions.Find(origin.Addr) {
		m := s.sessions.At(other)
		if other != r && m.Live() && d.Session == record.SessionID(&api.Meter{DevEui: d.EUI, DevAddr: d.Addr, NwkSKey: m.NwkSKey()}) {
			s.closeCounter(other, d.FCnt)
		}
	}
}

func (p *parts) closeCounter(r table.Row, fcnt uint32) {
	if p.isOpen(r, fcnt) {
		p.accounts.CountPassed(r, fcnt, 0) // a later reading takes such a loss back
		p.accounts.Schedule.AssumeOnTime(r, fcnt+1)
		p.accounts.BeforeSlide(r, fcnt+1)
	}
	p.counters.Close(r, fcnt, p.clock)
}

// Rejoin makes the feeds go on from a consumer's cursor, even one of an era that
// began after the backup, and returns the newest era that they now know.
func (s *State) Rejoin(cursor uint64) (era uint64) {
	if api.Jumps(s.readingForks.Last().Base, cursor) {
		s.addFork(cursor, s.totals.Readings(), s.totals.Verdicts())
	}
	return s.readingForks.Last().Base >> api.EraShift
}
