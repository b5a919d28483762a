package repair

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

const prefixShift = 32 - frame.PrefixBits

// Hints is what is known of the fleet. Of its addresses only the top
// frame.PrefixBits count, and each known bit is one more check on a candidate.
// The zero value says nothing.
type Hints struct {
	// Every meter's address ANDed with AddrMask is AddrBits.
	AddrMask, AddrBits frame.DevAddr
	// MostMask and MostBits, if set, say the same of nearly every meter. Full
	// assumes them, so that a few odd addresses do not weaken the whole fleet's
	// repair. The odd ones get what Quick finds.
	MostMask, MostBits frame.DevAddr

	DamagePrior DamagePrior

	// Sparing leaves out the searches that cost most for what they find.
	Sparing bool
	// Hurried also cuts a long search with a prediction short.
	Hurried bool
	// Brief does so too, and leaves its long shots to a search that is to follow.
	Brief bool
	// Glimpsed says that a leader has had its glimpse at each copy, so that a lone one needs no other.
	Glimpsed bool
}

// HintsFor returns the hints of a fleet.
func HintsFor(meters *record.Prefixes) (h Hints) {
	var prefixes []frame.DevAddr
	var total, covered uint64
	for p, n := range meters {
		total += n
		if n > 0 {
			prefixes = append(prefixes, frame.DevAddr(p))
		}
	}
	slices.SortStableFunc(prefixes, func(a, b frame.DevAddr) int { return cmp.Compare(meters[b], meters[a]) })
	constant := frame.DevAddr(len(meters) - 1)
	for _, p := range prefixes {
		constant &^= p ^ prefixes[0]
		h.AddrMask, h.AddrBits = constant<<prefixShift, prefixes[0]&constant<<prefixShift
		// Past a twentieth of the fleet, the odd meters lose more than the rest gain.
		if 20*covered < 19*total {
			h.MostMask, h.MostBits = h.AddrMask, h.AddrBits
		}
		covered += meters[p]
	}
	return h
}

// resetBasis leaves only the unknown prefix bits in s.basis.
func (s *search) resetBasis() {
	s.basis.reset()
	for _, v := range s.unknownPrefix {
		s.basis.add(row{value: v}, 0)
	}
}

// assume makes the search take the prefix bits under mask as known.
func (s *search) assume(mask, bits frame.DevAddr) {
	known := uint64(mask >> prefixShift)
	s.prefix = s.prefixField(uint64(bits>>prefixShift) & known)
	s.known = s.layout.CheckMask().Xor(s.prefixField(known))
	s.unknownPrefix = s.unknownPrefix[:0]
	for i := range frame.PrefixBits {
		if known>>i&1 == 0 {
			s.unknownPrefix = append(s.unknownPrefix, s.prefixField(1<<i))
		}
	}
}
