package shard

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

// When a meter's join was missed, the network server's export gives its new
// session a counter that is past the frames which were kept meanwhile. The meter
// was in this cluster's care all along, so those frames are still owed. They are
// delivered lowest first, and the counters stay closed to any other frame.
type arrears struct {
	session  uint64
	from, to uint32
	until    time.Duration
}

// arrearsFor is far longer than a Retry takes.
const arrearsFor = time.Hour

// owe is for a session that is new to the cluster, of a meter that is not.
func (s *State) owe(r row) {
	if m := session(s.sessions.at(r)); s.kept.Waiting > 0 && m.next() > 0 {
		if s.kept.arrears == nil {
			s.kept.arrears = map[row]arrears{}
		}
		s.kept.arrears[r] = arrears{session: m.id(), to: m.next(), until: s.clock + arrearsFor}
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
	maps.DeleteFunc(k.arrears, func(_ row, a arrears) bool { return a.until <= clock })
}

// owedGaps is openGaps for kept frames.
type owedGaps struct{ openGaps }

func (g owedGaps) Open(meter, fcnt uint32) bool {
	return g.openGaps.Open(meter, fcnt) || g.owes(row(meter), fcnt)
}

// appendArrears appends a counted list, each | row | session | from | to | until | in words of 8 bytes.
func (k *kept) appendArrears(dst []byte) []byte {
	dst = appendWords(dst, uint64(len(k.arrears)))
	for _, r := range slices.Sorted(maps.Keys(k.arrears)) {
		a := k.arrears[r]
		dst = appendWords(dst, uint64(r), a.session, uint64(a.from), uint64(a.to), uint64(a.until))
	}
	return dst
}

func (k *kept) readArrears(c *cursor) {
	k.arrears = map[row]arrears{}
	c.counted(func() {
		r := row(c.u64())
		k.arrears[r] = arrears{c.u64(), uint32(c.u64()), uint32(c.u64()), time.Duration(c.u64())}
	})
}
