package damage

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// Seen is the known damage of one copy. It may leave out the radio's CRC.
type Seen struct {
	Mask []byte
	SF   int
}

// A look is one of the classes into which the shape of its wrong symbols puts a mask.
type look int

const (
	countClasses, densityClasses = 7, 4
	looks                        = countClasses * densityClasses * 2 * 2
)

func lookOf(s Seen) look {
	g := explicitHeader(s.SF)
	symbols := g.symbols(len(s.Mask)) / blockSymbols * dataSymbols
	flipped := make([]int, symbols)
	for nibble := g.first; nibble < 2*len(s.Mask); nibble++ {
		for column := range dataSymbols {
			flipped[(nibble-g.first)/g.rows*dataSymbols+column] += int(s.Mask[nibble/2] >> (nibble%2*4 + column) & 1)
		}
	}
	var wrong, oneBit, first, last int
	for at, n := range flipped {
		if n == 0 {
			continue
		}
		if wrong, last = wrong+1, at; wrong == 1 {
			first = at
		}
		if n == 1 {
			oneBit++
		}
	}
	class := min(bits.Len(uint(wrong)), countClasses-1)*densityClasses + min(densityClasses*wrong/(last-first+1), densityClasses-1)
	for _, trait := range [...]bool{last >= symbols-2*dataSymbols, 2*oneBit > wrong} {
		if class *= 2; trait {
			class++
		}
	}
	return look(class)
}

// CollisionShare estimates how much of some damage came from frames of the same spreading factor, with the standard error
// of that. No one mask shows its cause, so it finds the mix of the recorded channels that makes all their looks likeliest.
func CollisionShare(r *rand.Rand, seen []Seen) (share, standardError float64) {
	const draws, resamples = 8000, 30
	if len(seen) == 0 {
		return 0, 1
	}
	var chances [][looks]float64 // by channel, for frames like those seen
	for _, c := range channels {
		if c.day == 0 { // town is itself a mix
			continue
		}
		m, table := MixByName(channelPrefix+c.name+FittingSuffix), [looks]float64(slices.Repeat([]float64{0.5 / draws}, looks))
		for range draws {
			like := seen[r.IntN(len(seen))]
			table[lookOf(Seen{m.Masks(r, like.SF, len(like.Mask), 1)[0], like.SF})] += 1.0 / draws
		}
		chances = append(chances, table)
	}
	all, counts := make([]look, len(seen)), [looks]float64{}
	for i, s := range seen {
		all[i] = lookOf(s)
		counts[all[i]]++
	}
	share = likeliestMix(chances, &counts)[0]
	for range resamples {
		clear(counts[:])
		for range min(len(all), 100_000) {
			counts[all[r.IntN(len(all))]]++
		}
		standardError += math.Pow(likeliestMix(chances, &counts)[0]-share, 2) / resamples
	}
	return share, math.Sqrt(standardError)
}

// likeliestMix is expectation maximisation.
func likeliestMix(chances [][looks]float64, counts *[looks]float64) []float64 {
	const rounds = 300
	shares, next, total := slices.Repeat([]float64{1}, len(chances)), make([]float64, len(chances)), 0.0
	for _, n := range counts {
		total += n
	}
	for range rounds {
		clear(next)
		for l, n := range counts {
			var either float64
			for c, share := range shares {
				either += share * chances[c][l]
			}
			for c, share := range shares {
				next[c] += n / total * share * chances[c][l] / either
			}
		}
		shares, next = next, shares
	}
	return shares
}
