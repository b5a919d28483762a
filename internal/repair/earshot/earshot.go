// Package earshot learns which stations hear the same meters.
//
// A meter's home is the station that heard its last reading. Meters do not move, so a damaged
// copy at a station that never hears that home's meters is seldom the meter's. Repair
// spends its tag trials accordingly. It is a hint, on which no delivery depends.
package earshot

import (
	"math"
	"sync/atomic"
)

// Home stands for a station, in few enough bits to keep one for each meter. Zero is none.
type Home uint16

// HomeOf returns that of a station's EUI.
func HomeOf(station uint64) Home {
	if station == 0 {
		return 0
	}
	return max(Home(station*0x9e3779b97f4a7c15>>48), 1)
}

const (
	// pairBits take 1 MB. With 1,800 stations about one in a hundred is set.
	pairBits = 1 << 23
	// The map begins afresh once it has mostPairs, so that stations that have moved, and freak receptions, are forgotten.
	mostPairs = pairBits / 4
	// memory is about how many readings the share of surprises follows.
	memory = 1 << 12
	// leastChance is the least that a meter is ever given.
	leastChance = 1.0 / 32
	one         = 1 << 30
)

// Map is the pairs of stations that have heard one meter's successive readings. It is safe for
// concurrent use, where a race may lose a lesson. The zero Map knows nothing.
type Map struct {
	pairs [pairBits / 32]atomic.Uint32
	count atomic.Uint32
	// foreseen is the recent share of readings whose pair was known, as a multiple of 1/one.
	foreseen atomic.Int64
}

func (m *Map) place(a, b Home) (word *atomic.Uint32, bit uint32) {
	at := (uint64(min(a, b))<<16 | uint64(max(a, b))) * 0x9e3779b97f4a7c15 >> 32 % pairBits
	return &m.pairs[at/32], 1 << (at % 32)
}

// Near reports whether a meter with some home is known to be heard at a station, or has no home yet.
func (m *Map) Near(home, station Home) bool {
	word, bit := m.place(home, station)
	return home == 0 || home == station || word.Load()&bit != 0
}

// Hearing says that a meter with some home has been heard at a station.
type Hearing struct{ Home, Station Home }

// Learn takes many at once, so that their cache misses overlap, and the cores seldom write to the same line.
func (m *Map) Learn(hearings ...Hearing) {
	for _, h := range hearings {
		word, _ := m.place(h.Home, h.Station)
		word.Load()
	}
	foreseen := m.foreseen.Load()
	for _, h := range hearings {
		if h.Home == 0 || h.Station == 0 {
			continue
		}
		outcome := int64(one)
		if !m.Near(h.Home, h.Station) {
			outcome = 0
			m.add(h)
		}
		foreseen += (outcome - foreseen) / memory
	}
	m.foreseen.Store(foreseen)
}

func (m *Map) add(h Hearing) {
	word, bit := m.place(h.Home, h.Station)
	word.Or(bit)
	if m.count.Add(1)%mostPairs == 0 {
		for i := range m.pairs {
			m.pairs[i].Store(0)
		}
	}
}

// FarCost returns, in bits, how much less likely a copy is to be from a meter that is not Near.
// It follows how often delivered readings were not, so it is zero while little is known, and
// stays small in a network where any station may hear any meter.
func (m *Map) FarCost() float32 {
	return float32(-math.Log2(max(1-float64(m.foreseen.Load())/one, leastChance)))
}
