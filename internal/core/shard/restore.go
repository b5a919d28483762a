package shard

import (
	"fernmoor.example/reweave/api"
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
	s.raise()
	for _, c := range s.consumers {
		c.sent = s.readingsEnd()
	}
	return s.readingForks.Offset(s.readingsEnd())
}

// Close keeps a counter from being delivered again. A session that began after the
// backup gets the row of an ended one, which it finds when it is registered again.
func (s *State) Close(d Delivery) {
	meter := &api.Meter{DevEui: d.EUI, DevAddr: d.Addr}
	r, known := s.rowOf(meter, d.Session)
	if !known {
		r = s.addRow(meter, d.Session)
	}
	s.closeCounter(r, d.FCnt)
	// The backup may have the session under an EUI that was corrected later.
	for twin := range s.sessions.find(uint64(d.Addr)) {
		m := session(s.sessions.at(twin))
		if twin != r && m.live() && d.Session == SessionID(&api.Meter{DevEui: d.EUI, DevAddr: d.Addr, NwkSKey: m.nwkSKey()}) {
			s.closeCounter(twin, d.FCnt)
		}
	}
}

func (s *State) closeCounter(r row, fcnt uint32) {
	if s.owes(r, fcnt) {
		s.kept.paid(r, fcnt)
	}
	if s.counter(r, fcnt) != counterOpen {
		return
	}
	s.countPassed(r, fcnt) // a later reading takes such a loss back
	var unknownFrame [16]byte
	s.useCounter(r, fcnt, unknownFrame[:], false)
	s.digests.forget(r, s.sessions.at(r), fcnt)
}

// Rejoin makes the feeds go on from a consumer's cursor, even one of an era that
// began after the backup, and returns the newest era that they now know.
func (s *State) Rejoin(cursor uint64) (era uint64) {
	if api.Jumps(s.readingForks.Last().Base, cursor) {
		s.addFork(cursor, s.readingsEnd(), s.totals.verdicts)
	}
	return s.readingForks.Last().Base >> api.EraShift
}

// forget says that the frame of a delivered counter is not known.
func (d *digests) forget(r row, m session, fcnt uint32) {
	if d.covers(m, fcnt) {
		clear(d.in(d.edit(r), fcnt))
	}
}
