package meterlist

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"

	"fernmoor.example/reweave/api"
)

func senderOf(m *api.Meter) uint64 {
	type sender struct {
		addr uint32
		key  [16]byte
	}
	return maphash.Comparable(seed, sender{m.DevAddr, [16]byte(m.NwkSKey)})
}

// bySender holds one sighting of each meter, in short lists by their senders.
type bySender [1 << 10][]sighting

func (b *bySender) add(s sighting) {
	bucket := &b[s.sender%uint64(len(b))]
	*bucket = append(*bucket, s)
}

// countAllButTwins rejects the meters that have one address and network key, since
// their frames could not be told apart. It counts the rest as good.
func (l *List) countAllButTwins(meters *bySender) {
	for _, bucket := range meters {
		slices.SortFunc(bucket, func(a, b sighting) int { return cmp.Or(cmp.Compare(a.sender, b.sender), cmp.Compare(a.line, b.line)) })
		for i, s := range bucket {
			var twin uint32
			switch {
			case i > 0 && bucket[i-1].sender == s.sender:
				twin = bucket[i-1].line
			case i+1 < len(bucket) && bucket[i+1].sender == s.sender:
				twin = bucket[i+1].line
			default:
				l.count(s)
				continue
			}
			l.reject(int(s.line), fmt.Errorf("another meter, on %s %d, has the same address and network key", l.unit, twin))
			l.skip[int(s.line)] = true
		}
	}
}
