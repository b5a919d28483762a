package shard

import (
	"maps"
	"slices"
	"sort"
	"time"

	"fernmoor.example/reweave/frame"
)

// A network server's export gives a session a counter that is past the frames which
// were kept while the cluster lacked its keys. They were acknowledged and never
// delivered, so they are still owed. The counters stay closed to any other frame.
type arrears struct {
	session uint64
	to      uint32       // the counters before it are owed,
	paid    []counterRun // but for these, which are in order and do not touch
	// They last until the due addresses have been retried past position, and it is until.
	position uint64
	until    time.Duration
}

// counterRun is the counters from one up to, and without, another.
type counterRun struct{ from, to uint32 }

// find returns the first run that ends after a counter, and whether it has the counter.
func (a arrears) find(fcnt uint32) (at int, paid bool) {
	at = sort.Search(len(a.paid), func(i int) bool { return a.paid[i].to > fcnt })
	return at, at < len(a.paid) && a.paid[at].from <= fcnt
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

// handOnArrears gives an ended session's arrears to the one that has its address and network key now.
func (s *State) handOnArrears(from, to row) {
	if a := s.arrearsOf(from); a.to > 0 {
		a.session, a.position = session(s.sessions.at(to)).id(), s.kept.dueEnd()
		s.kept.arrears[to] = a
		delete(s.kept.arrears, from)
	}
}

func (k *kept) prolongArrears(r row, clock time.Duration) {
	if a, ok := k.arrears[r]; ok {
		a.until = clock + KeepFor
		k.arrears[r] = a
	}
}

func (s *State) owes(r row, fcnt uint32) bool {
	a := s.arrearsOf(r)
	_, paid := a.find(fcnt)
	return fcnt < a.to && !paid
}

// wasPaid reports whether an owed counter has had its reading.
func (s *State) wasPaid(r row, fcnt uint32) bool {
	_, paid := s.arrearsOf(r).find(fcnt)
	return paid
}

// arrearsOf returns none if the row has since gone to another session.
func (s *State) arrearsOf(r row) arrears {
	if a, ok := s.kept.arrears[r]; ok && a.session == session(s.sessions.at(r)).id() {
		return a
	}
	return arrears{}
}

// deliverOwed needs owes to be true.
func (s *State) deliverOwed(p proof, layout *frame.Layout, r Report) {
	s.kept.paid(p.session, p.fcnt)
	keys := session(s.sessions.at(p.session)).keys(p.usual)
	s.phy = layout.AppendPHYPayload(s.phy[:0], r.Frame(), &keys, p.fcnt)
	if s.final() {
		s.digests.add(p.session, s.sessions.at(p.session), p.fcnt, digestOf(s.phy))
	}
	s.appendReading(p.session, layout, r.Frame(), &keys, p.fcnt, r, false)
}

// paid closes an owed counter.
func (k *kept) paid(r row, fcnt uint32) {
	a := k.arrears[r]
	at, _ := a.find(fcnt)
	run, first, end := counterRun{fcnt, fcnt + 1}, at, at
	if at > 0 && a.paid[at-1].to == run.from {
		run.from, first = a.paid[at-1].from, at-1
	}
	if at < len(a.paid) && a.paid[at].from == run.to {
		run.to, end = a.paid[at].to, at+1
	}
	a.paid = slices.Replace(a.paid, first, end, run)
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
	all, wrap := g.openGaps.Matching(meter, layout, data, limit), int64(1)<<layout.CounterBits()
	last := int64(g.arrearsOf(row(meter)).to) - 1
	for fcnt := last - (last-int64(layout.Counter(data)))&(wrap-1); fcnt >= 0 && len(all) < limit; fcnt -= wrap {
		if g.owes(row(meter), uint32(fcnt)) {
			all = append(all, uint32(fcnt))
		}
	}
	return all
}

// appendArrears appends a counted list, each | row | session | to | position | until | in words of 8 bytes,
// and then a counted list of what is paid, each | from (4) | to (4) |.
func (k *kept) appendArrears(dst []byte) []byte {
	dst = appendWords(dst, uint64(len(k.arrears)))
	for _, r := range slices.Sorted(maps.Keys(k.arrears)) {
		a := k.arrears[r]
		dst = appendWords(dst, uint64(r), a.session, uint64(a.to), a.position, uint64(a.until), uint64(len(a.paid)))
		for _, run := range a.paid {
			dst = le.AppendUint32(le.AppendUint32(dst, run.from), run.to)
		}
	}
	return dst
}

func (k *kept) readArrears(c *cursor) {
	k.arrears = map[row]arrears{}
	c.counted(func() {
		r := row(c.u64())
		a := arrears{session: c.u64(), to: uint32(c.u64()), position: c.u64(), until: time.Duration(c.u64())}
		c.counted(func() { a.paid = append(a.paid, counterRun{c.u32(), c.u32()}) })
		k.arrears[r] = a
	})
}
