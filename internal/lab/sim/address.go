package sim

import (
	"iter"
	"math/bits"
)

const (
	meterBits = 29
	// MaxMeters is one more than the highest meter index.
	MaxMeters = 1 << meterBits

	// AddrPrefix is the 7-bit operator prefix of all the fleet's addresses.
	AddrPrefix = 0x13 << addressBits
	// AddrPrefixMask selects the prefix.
	AddrPrefixMask = 0x7f << addressBits

	addressBits = 25
	slotBits    = meterBits - addressBits

	// MaxCrowd is how many meters each address has in a fleet of MaxMeters.
	MaxCrowd = 1 << slotBits
)

// An addressPlan gives each meter a random address under the operator's prefix.
// It permutes the meter indices and drops the low bits, so addresses are shared
// as often as chance would have it (27M meters take 55% of the addresses, 0.8
// to an address on average), and yet the meters on an address can be listed
// without a table. A narrowed plan then divides the address, so that neighbours share one.
type addressPlan struct {
	key     uint32
	divisor uint32 // 1 if every address is in use
}

const (
	meterMask = MaxMeters - 1
	// The permutation multiplies by odd numbers and folds the top half of the bits
	// onto the bottom. Folding is its own inverse.
	mulA, mulB = 0x0b5ad4ed, 0x1c69b3f7
	foldBits   = (meterBits + 1) / 2
)

var invA, invB = inverse(mulA), inverse(mulB)

// inverse of an odd number modulo 2^32, by Newton's iteration.
func inverse(odd uint32) uint32 {
	inv := odd
	for range bits.Len(32) {
		inv *= 2 - odd*inv
	}
	return inv
}

func fold(x uint32) uint32 { return x&meterMask ^ x&meterMask>>foldBits }

func (p addressPlan) address(meter uint32) uint32 {
	return AddrPrefix | fold(fold(fold(meter^p.key)*mulA)*mulB)>>slotBits/p.divisor
}

// meters yields every index below MaxMeters that has the address.
func (p addressPlan) meters(address uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if address&AddrPrefixMask != AddrPrefix {
			return
		}
		slots := uint64(p.divisor) << slotBits
		first := uint64(address&^AddrPrefixMask) * slots
		for slot := first; slot < min(first+slots, MaxMeters); slot++ {
			if !yield((fold(fold(fold(uint32(slot))*invB)*invA) ^ p.key) & meterMask) {
				return
			}
		}
	}
}
