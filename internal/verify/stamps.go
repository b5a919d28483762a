package verify

import (
	"math/bits"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
)

// A stamp says that a counter has had its test in some zone. Counters belong to an address and a network key.
type stamp struct {
	addr frame.DevAddr
	key  frame.Fingerprint
	fcnt uint32
	zone zone
}

// A zone is a stretch of a counter's life that it never comes back to.
type zone uint8

const (
	noZone zone = iota
	zoneAhead
	zoneBehind
)

var zones = [groundsCount]zone{expected: zoneAhead, imported: zoneAhead, skipped: zoneBehind}

// isOver reports whether the counter has left the stamp's zone, in every meter that may be the stamp's. Two keys can share a fingerprint.
func (k stamp) isOver(meters []Meter) (over bool) {
	for _, m := range meters {
		if m.Session.NwkSKey.Fingerprint() != k.key {
			continue
		}
		if over = k.fcnt < m.Next && (k.zone == zoneAhead || groundsFor(&m, k.fcnt) != 1<<skipped); !over {
			break
		}
	}
	return over
}

func stampFor(m *Meter, fcnt uint32) stamp {
	k := stamp{addr: m.Session.Addr, key: m.Session.NwkSKey.Fingerprint(), fcnt: fcnt}
	if g := groundsFor(m, fcnt); g != 0 {
		k.zone = zones[bits.TrailingZeros8(uint8(g))]
	}
	return k
}

// heldStamp has enough of its station's name to share out the room. Repair has room of its own, so it takes none from clean frames.
type heldStamp struct {
	stamp
	station  uint16
	ofRepair bool
}

func shortName(s Station) uint16 {
	s = admit.HolderOf(s)
	return uint16(s ^ s>>16 ^ s>>32 ^ s>>48)
}

// mostStamps is the room of clean frames, and again of repair.
const mostStamps = 1 << 13

// stamps is a queue of them, with what it takes to answer hasRoomFor at once, since each repair asks. The zero value is empty.
type stamps struct {
	queue []heldStamp // the first is the next to be swept
	has   map[stamp]bool
	taken map[stampHolder]int
}

// A stampHolder is one station, or all of them, in one of the two rooms.
type stampHolder struct {
	station       uint16
	all, ofRepair bool
}

func (k heldStamp) holders() (own, all stampHolder) {
	return stampHolder{station: k.station, ofRepair: k.ofRepair}, stampHolder{all: true, ofRepair: k.ofRepair}
}

// hasRoomFor reports whether a counter has no such stamp yet, and its station less room than is left. So one station gets half.
func (s *stamps) hasRoomFor(fresh heldStamp) bool {
	own, all := fresh.holders()
	return !s.has[fresh.stamp] && s.taken[own] < mostStamps-s.taken[all]
}

func (s *stamps) add(k heldStamp) {
	if s.has == nil {
		s.has, s.taken = map[stamp]bool{}, map[stampHolder]int{}
	}
	if !s.has[k.stamp] {
		own, all := k.holders()
		s.queue, s.has[k.stamp], s.taken[own], s.taken[all] = append(s.queue, k), true, s.taken[own]+1, s.taken[all]+1
	}
}

func (s *stamps) pop() heldStamp {
	k := s.queue[0]
	own, all := k.holders()
	s.queue, s.taken[own], s.taken[all] = s.queue[1:], s.taken[own]-1, s.taken[all]-1
	delete(s.has, k.stamp)
	return k
}

// SweepStamps drops some of those whose counters have left their zones. metersAt reports false for an address of another shard.
// The stamp of a session that is gone stays, since the session may return.
func (b *Budget) SweepStamps(metersAt func(frame.DevAddr) ([]Meter, bool)) {
	const atOnce = 64
	all := &b.plain.refunds.stamps
	for range min(atOnce, len(all.queue)) {
		k := all.pop()
		if meters, own := metersAt(k.addr); own && !k.isOver(meters) {
			all.add(k)
		}
	}
}
