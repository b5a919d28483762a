package damage

import (
	"math"
	"math/rand/v2"
	"strings"
)

// The models in this file do more damage the weaker a copy is. Their names begin with signalPrefix.
const signalPrefix = "weak-"

// FollowsSignal reports whether a model reads Air.Shortfall. Under such a model a copy
// is damaged exactly if its SNR is below what its spreading factor needs.
func FollowsSignal(name string) bool { return strings.HasPrefix(name, signalPrefix) }

// weakBursts spoils one run of whole bytes, which lies within the frame and grows by five bytes a dB.
func weakBursts(r *rand.Rand, air Air, mask []byte) {
	n := min(len(mask), int(math.Round(1+5*air.Shortfall)))
	at := r.IntN(len(mask) - n + 1)
	for i := range n {
		mask[at+i] ^= byte(1 + r.IntN(255))
	}
}

// weakFades is a slow fade of 6 dB, whose lowest point falls anywhere in or near the frame and lies
// Shortfall below the threshold. LoRa's symbol error rate rises from a few percent to one
// half over about 3 dB, so a weaker copy loses more symbols over a longer stretch.
func weakFades(r *rand.Rand, air Air, mask []byte) {
	g := explicitHeader(air.SF)
	n := float64(g.symbols(len(mask)))
	lowest, width := n*(1.2*r.Float64()-0.1), n*(0.05+0.25*r.Float64())
	for s := range int(n) {
		x := (float64(s) - lowest) / width
		if below := air.Shortfall - 6*x*x; r.Float64() < 1/(1+math.Exp(3-below)) {
			g.flip(mask, s, g.wrong(r))
		}
	}
}
