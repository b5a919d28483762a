package shard

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

// A network server's export gives a session a counter that is past the frames which
// were kept while the cluster lacked its keys. They were acknowledged and never
// delivered, so they are still owed. They are delivered lowest first, and the counters
// stay closed to any other frame.
type arrears struct {
	session  uint64
	from, to uint32
	// They last until the due addresses have been retried past position, and it is until.
	position uint64
	until    time.Duration
}

// owe is for a session whose address and network key are new to the cluster, and has just been made due.
func (s *State) owe(r row) {
	if m := session(s.sessions.at(r)); s.kept.Waiting > 0 && m.next() > 0 {
		if s.kept.arrears == nil {
			s.kept.arrears = map[row]arrears{}
		}
		s.kept.arrears[r] = arrears{session: m.id(), to: m.next(), position: s.kept.dueEnd() - 1}
	}
}

// keepOwing is for an address at which frames still wait after a Retry. They may yet be
// settled by a far search, a second frame or a corrected setting.
func (l *Leader) keepOwing(addr frame.DevAddr) {
	for r := range l.state.sessions.find(uint64(addr)) {
		if a, ok := l.state.kept.arrears[r]; ok && a.until == 0 {
			l.keptStep(keptOwing, le.AppendUint32(nil, uint32(r)), nil)
		}
	}
}

func (k *kept) prolongArrears(r row, clock time.Duration) {
	if a, ok := k.arrears[r]; ok {
		a.until = clock + KeepFor
		k.arrears[r] = a
	}
}

func (s *State) owes(r row, fcnt uint32) bool {
	a := s.kept.arrears[r]
	return a.from <= fcnt && fcnt < a.to && a.session == session(s.sessions.at(r)).id()
}

// deliverOwed needs owes to be true.
func (s *State) deliverOwed(p proof, layout *frame.Layout, r Report) {
	s.kept.paid(p.session, p.fcnt)
	keys := session(s.sessions.at(p.session)).keys(p.usual)
	s.phy = layout.AppendPHYPayload(s.phy[:0], r.Frame(), &keys, p.fcnt)
	s.appendReading(p.session, layout, r.Frame(), &keys, p.fcnt, r, false)
}

// paid closes an owed counter, and those below it.
func (k *kept) paid(r row, fcnt uint32) {
	a := k.arrears[r]
	a.from = fcnt + 1
	k.arrears[r] = a
}

func (k *kept) forgetArrears(clock time.Duration) {
	maps.DeleteFunc(k.arrears, func(_ row, a arrears) bool { return a.position < k.firstDue && a.until <= clock })
}

// owedGaps is openGaps for kept frames.
type owedGaps struct{ openGaps }

func (g owedGaps) Open(meter, fcnt uint32) bool {
	return g.openGaps.Open(meter, fcnt) || g.owes(row(meter), fcnt)
}

func (g owedGaps) Matching(meter uint32, layout *frame.Layout, data []byte, limit int) []uint32 {
	all, wrap := g.openGaps.Matching(meter, layout, data, limit), uint32(1)<<layout.CounterBits()
	last := g.kept.arrears[row(meter)].to - 1
	for fcnt := last - (last-layout.Counter(data))%wrap; len(all) < limit && g.owes(row(meter), fcnt); fcnt -= wrap {
		all = append(all, fcnt)
	}
	return all
}

// appendArrears appends a counted list, each | row | session | from | to | position | until | in words of 8 bytes.
func (k *kept) appendArrears(dst []byte) []byte {
	dst = appendWords(dst, uint64(len(k.arrears)))
	for _, r := range slices.Sorted(maps.Keys(k.arrears)) {
		a := k.arrears[r]
		dst = appendWords(dst, uint64(r), a.session, uint64(a.from), uint64(a.to), a.position, uint64(a.until))
	}
	return dst
}

func (k *kept) readArrears(c *cursor) {
	k.arrears = map[row]arrears{}
	c.counted(func() {
		r := row(c.u64())
		k.arrears[r] = arrears{c.u64(), uint32(c.u64()), uint32(c.u64()), c.u64(), time.Duration(c.u64())}
	})
}
