package earshot

import (
	"math/rand/v2"
	"testing"
)

// heard teaches a map with meters that are each heard by a run of so many of 1,800 stations.
func heard(readings, reach int) *Map {
	m, r := new(Map), rand.New(rand.NewPCG(1, 2))
	for range readings {
		first := r.IntN(1800)
		station := func() Home { return HomeOf(uint64(1 + (first+r.IntN(reach))%1800)) }
		m.Learn(Hearing{station(), station()})
	}
	return m
}

func TestAFarMeterIsDoubtedOnlyAsMuchAsReadingsBearOut(t *testing.T) {
	for _, c := range []struct {
		name            string
		readings, reach int
		least, most     float32
	}{
		{"nothing is known", 0, 12, 0, 0},
		{"little is known", 2000, 12, 0, 0.2},
		{"meters are heard nearby", 300_000, 12, 4.5, 5},
		{"meters are heard anywhere", 300_000, 1800, 0, 0.5},
	} {
		if cost := heard(c.readings, c.reach).FarCost(); cost < c.least || cost > c.most {
			t.Errorf("%s: a far meter costs %.2f bits", c.name, cost)
		}
	}
}

func TestNeighboursAreNearAndOthersAreNot(t *testing.T) {
	m, near, far := heard(300_000, 12), 0, 0
	for station := uint64(1); station <= 1000; station++ {
		if m.Near(HomeOf(station), HomeOf(station+5)) && m.Near(HomeOf(station+5), HomeOf(station)) {
			near++
		}
		if !m.Near(HomeOf(station), HomeOf(station+500)) {
			far++
		}
	}
	if near < 990 || far < 980 || !m.Near(0, HomeOf(7)) {
		t.Errorf("of 1,000 pairs each, %d neighbours are near and %d others are far", near, far)
	}
}
