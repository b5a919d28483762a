package meterlist

import (
	"fmt"
	"hash/maphash"

	"fernmoor.example/reweave/api"
)

func senderOf(m *api.Meter) uint64 {
	type sender struct {
		addr uint32
		key  [16]byte
	}
	if len(m.NwkSKey) == 0 { // a row of settings has no twin
		return maphash.Comparable(seed, m.DevEui)
	}
	return maphash.Comparable(seed, sender{m.DevAddr, [16]byte(m.NwkSKey)})
}

// bySender holds one sighting of each meter, in short lists by their senders.
type bySender [1 << 10][]sighting

func (b *bySender) add(s sighting) {
	bucket := &b[s.sender%uint64(len(b))]
	*bucket = append(*bucket, s)
}

// countAllButTwins rejects the meters that have one address and network key, in a current or a
// pending session, since their frames could not be told apart. It counts the rest as good.
func (l *List) countAllButTwins(meters *bySender, pending map[uint32]uint64) {
	for line, sender := range pending {
		if !l.skip[int(line)] {
			meters.add(sighting{sender: sender, line: line}) // with no EUI, since its meter is counted by the other
		}
	}
	sortEach(meters[:], func(a, b sighting) int { return byKeyAndLine(a.sender, b.sender, a.line, b.line) })
	for _, bucket := range meters {
		for i := 1; i < len(bucket); i++ {
			if a, b := bucket[i-1], bucket[i]; a.sender == b.sender && a.line != b.line {
				l.rejectPair(a.line, b.line, "address and network key")
			}
		}
	}
	for _, bucket := range meters {
		for _, s := range bucket {
			if s.eui != 0 && !l.skip[int(s.line)] {
				l.count(s)
			}
		}
	}
}

func (l *List) rejectPair(a, b uint32, shared string) {
	for _, pair := range [...][2]uint32{{a, b}, {b, a}} {
		if line := int(pair[0]); !l.skip[line] {
			l.reject(line, fmt.Errorf("another meter, on %s %d, has the same %s", l.unit, pair[1], shared))
			l.skip[line] = true
		}
	}
}
