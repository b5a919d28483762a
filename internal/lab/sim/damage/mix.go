package damage

import (
	"math/rand/v2"
	"slices"
	"strings"
)

// A Mix is damage that came out of a real demodulator, from some channels in given shares. Unlike
// a Model, it damages all copies of a transmission together, since one interferer strikes them all.
type Mix struct {
	weights []int // for each of channels
	fitting bool
}

// A channel is what recorded frames met on the air.
type channel struct {
	name  string
	day   int  // its percentage of a normal day's damage
	lasts bool // for much of a frame
}

var channels = []channel{
	{"collision", 45, true}, {"other-sf", 15, true}, {"fsk", 15, false}, {"slow-fading", 10, true},
	{"noise", 8, false}, {"fast-fading", 5, false}, {"drift", 1, true}, {"lightning", 1, false}, {"town", 0, true},
}

const (
	channelPrefix = "radio-"
	// FittingSuffix follows a mix's name to take the half of the masks that is for fitting and tuning.
	// Figures are quoted from the other half, which the name alone takes.
	FittingSuffix = "/fit"
	// stormLightning is added to a day's 100, since a storm takes the damaged share from 12% to 60%.
	stormLightning = 400
)

// MixNames lists day, storm, and then a mix for each single channel.
func MixNames() []string {
	names := []string{"day", "storm"}
	for _, c := range channels {
		names = append(names, channelPrefix+c.name)
	}
	return names
}

// MixByName finds a mix, or returns nil.
func MixByName(name string) *Mix {
	name, fitting := strings.CutSuffix(name, FittingSuffix)
	if !slices.Contains(MixNames(), name) {
		return nil
	}
	m := &Mix{weights: make([]int, len(channels)), fitting: fitting}
	for i, c := range channels {
		switch {
		case name == "storm" && c.name == "lightning":
			m.weights[i] = c.day + stormLightning
		case name == "storm" || name == "day":
			m.weights[i] = c.day
		case name == channelPrefix+c.name:
			m.weights[i] = 1
		}
	}
	return m
}

// SpreadingFactors is how many were recorded, from SF7 on. Masks serves SF11 and
// SF12 with the symbols of SF9 and SF10, which have as many bits.
const SpreadingFactors = highestSF - lowestSF + 1

// Masks draws the damage of some copies of one transmission. As many
// as possible are from one recording. Each mask flips at least one bit.
func (m *Mix) Masks(r *rand.Rand, sf, frameBytes, copies int) (masks [][]byte) {
	c, recordedSF := m.channel(r), sf
	if sf > highestSF {
		recordedSF = explicitHeader(sf).rows
	}
	// In a short frame few recordings may have damage in enough copies, or none.
	const tries = 64
	for failed := 0; len(masks) < copies; failed++ {
		n := max(min(copies-len(masks), stations)-failed/tries, 1)
		if failed > stations*tries {
			c = channels[r.IntN(len(channels))]
		}
		s := shelves()[shelf{c.name, recordedSF, m.fitting}]
		if s == nil || len(s[n-1]) == 0 {
			continue
		}
		recorded, place, before := s[n-1][r.IntN(len(s[n-1]))], r.Float64(), len(masks)
		for _, i := range r.Perm(len(recorded))[:n] {
			masks = append(masks, refit(recorded[i], explicitHeader(recordedSF), explicitHeader(sf), frameBytes, c.lasts, place))
		}
		if slices.ContainsFunc(masks[before:], func(mask []byte) bool { return !Flips(mask) }) {
			masks = masks[:before]
		}
	}
	return masks
}

func (m *Mix) channel(r *rand.Rand) channel {
	total := 0
	for _, w := range m.weights {
		total += w
	}
	i := 0
	for left := r.IntN(total); left >= m.weights[i]; i++ {
		left -= m.weights[i]
	}
	return channels[i]
}
