// Package damage models what a radio channel does to one copy of a frame.
//
// A model yields an XOR mask, so it needs only the frame's length. The models
// differ in kind on purpose: no public capture pairs damaged frames with their
// true bytes, so a decoder has to do well on all of them. A [Mix] draws masks
// that an independent demodulator gave, and is the standard for quoted figures.
package damage

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// Air is what all copies of one transmission have in common.
type Air struct {
	SF int // spreading factor, 7 to 12
	// Seed drives damage that strikes several stations alike, such as another
	// transmitter. Copies of one transmission must get the same value.
	Seed uint64
	// Shortfall is how far one copy's SNR is below the least that SF needs, in dB. It differs
	// between copies, and only the models that follow the signal read it.
	Shortfall float64
}

func (a Air) shared() *rand.Rand { return rand.New(rand.NewPCG(a.Seed, 0)) }

// A Model XORs one draw of damage into mask. The draw may flip nothing.
type Model func(r *rand.Rand, air Air, mask []byte)

// Mask draws until the model flips at least one bit of a frame of the given length.
func (m Model) Mask(r *rand.Rand, air Air, frameBytes int) []byte {
	mask := make([]byte, frameBytes)
	for !Flips(mask) {
		m(r, air, mask)
	}
	return mask
}

// Flips reports whether mask changes any bit.
func Flips(mask []byte) bool {
	return slices.ContainsFunc(mask, func(b byte) bool { return b != 0 })
}

// The targets are set on "bytes" and "symbols", so those two never change.
var models = map[string]Model{
	"bytes":           bursts(4),
	"long-bursts":     bursts(10),
	"scattered":       scattered,
	"lost-tail":       lostTail,
	"agreeing":        agreeing,
	"symbols":         symbolBursts(explicitHeader),
	"symbols-aligned": symbolBursts(aligned),
	"neighbour-bins":  neighbourBins,
	"collision":       collision,
	"pulses":          pulses,
	"fading":          fading,
	"weak-bursts":     weakBursts,
	"weak-fades":      weakFades,
	"mixed":           anyOf(bursts(4), symbolBursts(explicitHeader), symbolBursts(aligned), scattered, lostTail),
}

// anyOf damages each copy by one of the models, so that no kind prevails.
func anyOf(models ...Model) Model {
	return func(r *rand.Rand, air Air, mask []byte) { models[r.IntN(len(models))](r, air, mask) }
}

// Names lists the models in alphabetical order.
func Names() []string { return slices.Sorted(maps.Keys(models)) }

// ByName finds a model.
func ByName(name string) (Model, error) {
	m, ok := models[name]
	if !ok {
		return nil, fmt.Errorf("no damage model %q; there are %s", name, strings.Join(slices.Concat(MixNames(), Names()), ", "))
	}
	return m, nil
}

// geometric draws from 1, 2, 3, ... with the given mean.
func geometric(r *rand.Rand, mean float64) int {
	return 1 + int(r.ExpFloat64()/-math.Log(1-1/mean))
}
