package damage

import (
	"math"
	"math/rand/v2"
)

// The models in this file see a frame as a string of bits, lowest bit of each byte first.

// bursts lays one (70%), two (20%) or three (10%) bursts over the frame.
func bursts(medianBytes float64) Model {
	return func(r *rand.Rand, _ Air, mask []byte) {
		for range [...]int{1, 1, 1, 1, 1, 1, 1, 2, 2, 3}[r.IntN(10)] {
			burst(r, mask, medianBytes)
		}
	}
}

// burst garbles a run of bits. It may hang over either end of the frame, so
// that the first and last bytes are hit as often as the others.
func burst(r *rand.Rand, mask []byte, medianBytes float64) {
	n := burstBits(r, medianBytes)
	at := r.IntN(len(mask)*8+n) - n
	garble(r, mask, at, at+n)
}

func burstBits(r *rand.Rand, medianBytes float64) int {
	return int(8*medianBytes*math.Exp(0.7*r.NormFloat64())) + 1
}

// garble flips each bit of [from, to) that lies in the frame with probability one half.
func garble(r *rand.Rand, mask []byte, from, to int) {
	for b := max(from, 0); b < min(to, len(mask)*8); b++ {
		mask[b/8] ^= byte(r.IntN(2)) << (b % 8)
	}
}

// scattered flips a few bits anywhere, as thermal noise at the edge of coverage does.
func scattered(r *rand.Rand, _ Air, mask []byte) {
	for range geometric(r, 4) {
		b := r.IntN(len(mask) * 8)
		mask[b/8] ^= 1 << (b % 8)
	}
}

// lostTail garbles everything after some point, as when a receiver loses lock.
func lostTail(r *rand.Rand, _ Air, mask []byte) {
	end := len(mask) * 8
	garble(r, mask, end-burstBits(r, 8), end)
}

// agreeing gives every damaged copy the same wrong bits in one place, as an
// interferer beside the meter would, so that votes and comparisons mislead.
// Half of the copies have a short burst of their own too.
func agreeing(r *rand.Rand, air Air, mask []byte) {
	for shared := air.shared(); !Flips(mask); {
		burst(shared, mask, 3)
	}
	if r.IntN(2) == 0 {
		burst(r, mask, 2)
	}
}

// Explosion makes the masks of a transmission built to exhaust a search: four
// copies that all differ in each of 20 places, with one copy right in each.
// That is 4^20 splices and no majority anywhere. The first bytes are spared, so
// that the copies reach one shard and the search does run.
func Explosion(r *rand.Rand, frameBytes int) [][]byte {
	const copies, places, spared = 4, 20, 6
	masks := make([][]byte, copies)
	for i := range masks {
		masks[i] = make([]byte, frameBytes)
	}
	n := min(places, frameBytes-spared)
	right := r.Perm(max(n, copies))
	for p := range n {
		at := spared + p*(frameBytes-spared)/n
		wrong := r.IntN(255)
		for i, mask := range masks {
			wrong += 1 + r.IntN(255/copies) // the steps sum to under 255, so the values differ
			if i != right[p]%copies {
				mask[at] = byte(1 + wrong%255)
			}
		}
	}
	return masks
}
