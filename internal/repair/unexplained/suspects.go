package unexplained

import (
	"math/bits"
	"slices"

	"fernmoor.example/reweave/frame"
)

// Suspects are the addresses from which a sweep looks for copies.
type Suspects struct {
	all []frame.NwkAddr
	// ends has the lowest and the highest bits of each, sorted.
	masks [2]frame.NwkAddr
	ends  [2][]frame.NwkAddr
}

// NewSuspects sorts the addresses, and keeps them.
func NewSuspects(addrs []frame.NwkAddr) *Suspects {
	const addrBits, spareBits = 32 - frame.PrefixBits, 6 // at most one stranger in 32 is like a suspect
	slices.Sort(addrs)
	addrs = slices.Compact(addrs)
	n := min(bits.Len(uint(len(addrs)))+spareBits, addrBits)
	s := &Suspects{all: addrs, masks: [2]frame.NwkAddr{1<<n - 1, (1<<n - 1) << (addrBits - n)}}
	for i, mask := range s.masks {
		for _, addr := range addrs {
			s.ends[i] = append(s.ends[i], addr&mask)
		}
		slices.Sort(s.ends[i])
	}
	return s
}

// Has reports whether an address is one of them.
func (s *Suspects) Has(addr frame.NwkAddr) bool { return has(s.all, addr) }

// HasLike reports whether a burst that spared one end of a suspect's address may have left
// this. History may repair such a copy although the blind searches cannot.
func (s *Suspects) HasLike(addr frame.NwkAddr) bool {
	return has(s.ends[0], addr&s.masks[0]) || has(s.ends[1], addr&s.masks[1])
}

func has(sorted []frame.NwkAddr, addr frame.NwkAddr) bool {
	_, found := slices.BinarySearch(sorted, addr)
	return found
}
