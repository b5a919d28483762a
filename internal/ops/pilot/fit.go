package pilot

import (
	"math/rand/v2"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim/damage"
)

// In nibbles: the radio's CRC, and the least clean stretch between two bursts.
const radioCRC, near = 4, 3

// fit makes a mask for a frame of another size. It adds or takes away whole
// interleaver blocks at a place, so that damaged symbols keep their shape and damage
// at either end stays there. Added blocks are clean, unless the damage recurs or lasts to the end. What is left over, such as the radio's CRC, was never
// seen: damage that reaches the end goes on into it.
func (s scar) fit(dice *rand.Rand, size int, place float64) []byte {
	nibbles := make([]byte, 0, 2*max(size, len(s.flip)))
	for _, b := range s.flip {
		nibbles = append(nibbles, b&15, b>>4)
	}
	block := frame.BitsPerSymbol(int(s.sf))
	at := int(place * float64(len(nibbles)))
	more := 2*size - radioCRC - len(nibbles)
	added := (more + radioCRC) / block * block
	from, to := burstAround(nibbles, at)
	if more > 0 && added <= len(nibbles) && recurs(nibbles) {
		at = int(place * float64(len(nibbles)-added))
		nibbles = slices.Insert(nibbles, at, slices.Clone(nibbles[at:at+added])...)
	} else if more > 0 && to == len(nibbles) && to-from >= added { // a collision lasts to the end of a longer frame too
		at = min(at, to-added)
		nibbles = slices.Insert(nibbles, at, slices.Clone(nibbles[at:at+added])...)
	} else if more > 0 {
		// A burst is not split. Always moving it later would spare the early bytes, where some profiles have their tags.
		if from == 0 && to > 0 || to < len(nibbles) && to-at < at-from {
			from = to
		}
		nibbles = slices.Insert(nibbles, from, make([]byte, added)...)
	} else if more < 0 {
		nibbles = shorten(nibbles, at, (block-1-more)/block*block)
	}
	var columns byte
	for _, n := range nibbles[max(len(nibbles)-near, 0):] {
		columns |= n
	}
	mask := make([]byte, size)
	for i := range 2 * size {
		n := byte(dice.UintN(16)) & columns
		if i < len(nibbles) {
			n = nibbles[i]
		}
		mask[i/2] |= n << (i % 2 * 4)
	}
	for !damage.Flips(mask) { // only the CRC was hit
		mask[size-2], mask[size-1] = byte(dice.UintN(256)), byte(dice.UintN(256))
	}
	return mask
}

// burstAround returns the nibbles of the burst that a place lies in, or else that place twice.
func burstAround(nibbles []byte, at int) (from, to int) {
	inside := func(i int) bool {
		return damage.Flips(nibbles[max(i-near, 0):i]) && damage.Flips(nibbles[i:min(i+near, len(nibbles))])
	}
	for from, to = at, at; inside(from); {
		from--
	}
	for inside(to) {
		to++
	}
	if from < to && to > len(nibbles)-near {
		to = len(nibbles)
	}
	return from, to
}

// recurs reports whether damage comes again and again, as from an interferer that lasts. Lone flipped bits do not count.
func recurs(nibbles []byte) bool {
	var bursts, hit int
	for i, n := range nibbles {
		if n == 0 {
			continue
		}
		hit++
		if !damage.Flips(nibbles[max(i-near, 0):i]) {
			bursts++
		}
	}
	return bursts >= 3 && hit >= 2*bursts
}

// shorten takes n nibbles out. It lays the part after a place over the part before,
// so that no damage is lost.
func shorten(nibbles []byte, at, n int) []byte {
	n = min(n, len(nibbles)-1)
	at = min(max(at, n), len(nibbles)-n)
	short := make([]byte, len(nibbles)-n)
	for i, v := range nibbles {
		if i >= at {
			i = max(i-n, 0)
		}
		short[i] |= v
	}
	return short
}
