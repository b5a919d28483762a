package play

import (
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

// Traffic is what a run plays. Make it with FromLog or FromScenario.
type Traffic struct {
	// Log yields the transmissions in time order. A caller may wrap it, to drop,
	// repeat or damage some, but not to bring in other meters or stations.
	Log iter.Seq[sim.Transmission]
	// Stations lists the stations that Log may name.
	Stations []uint32
	// Length is when the last report is offered, at the latest.
	Length time.Duration

	fleet  sim.Fleet
	meters int // how many to register
	sites  []sim.Site
	// repeatsWithin bounds the time between two transmissions of one reading.
	repeatsWithin time.Duration

	// Exactly one of these is set.
	lowest    map[uint32]uint32 // a log's meters, each with its first counter
	generator *sim.Generator

	share    sim.Share
	counters uint32 // how many a meter of the scenario may use
	// garbage is about the bytes that two seconds of a scenario allocate.
	garbage int
}

// FromLog plays a log. Its own meters are registered, and then silent ones until
// there are as many as meters says.
func FromLog(fleet sim.Fleet, log []sim.Transmission, meters int) Traffic {
	t := Traffic{Log: slices.Values(log), fleet: fleet, lowest: map[uint32]uint32{}, repeatsWithin: math.MaxInt64}
	heard, highest := map[uint32]bool{}, uint32(0)
	for _, sent := range log {
		// A counter a little below the first is out of order. One far below it
		// is a meter that has rebooted, which the registry could not foresee.
		const outOfOrder = 16
		if lowest, known := t.lowest[sent.Meter]; !sent.Noise && (!known || lowest-sent.FCnt <= outOfOrder && sent.FCnt < lowest) {
			t.lowest[sent.Meter] = sent.FCnt
		}
		for _, c := range sent.Copies {
			heard[c.Station], highest = true, max(highest, c.Station)
			t.Length = max(t.Length, sent.At+c.Lag)
		}
	}
	t.meters = max(meters, len(t.lowest))
	t.Stations = slices.Sorted(maps.Keys(heard))
	// A survey may number its stations freely, and a log gives no positions.
	const maxSites = 100_000
	t.sites = sim.Sites(fleet.Seed, int(min(highest, maxSites))+1)
	return t
}

// FromScenario plays a scenario as it is generated, so its length costs no memory.
func FromScenario(fleet sim.Fleet, s sim.Scenario) (Traffic, error) {
	g, err := sim.NewGenerator(s)
	if err != nil {
		return Traffic{}, err
	}
	// The margin covers the chance variation of the arrivals.
	expected := s.Rate * s.Burst * s.Duration.Seconds()
	most := expected + 6*math.Sqrt(expected) + 6
	t := Traffic{
		Log: g.All(), Stations: g.Stations(), Length: s.Duration + s.MaxLag,
		fleet: fleet, meters: s.Meters, sites: sim.Sites(s.Seed, s.Stations),
		generator: g, share: s.Share, counters: uint32(math.Ceil(most / float64(s.Meters))),
	}
	t.garbage = int(min(1e4*s.Rate/float64(max(s.Share.Of, 1)), 2e9))
	if s.Retransmit > 0 {
		t.repeatsWithin = 20 * time.Second
	}
	return t, nil
}

// stale reports whether a log's counter lies below those that its meter is
// registered for. The right answer to it is a verdict, and no reading.
func (t Traffic) stale(eui uint64, fcnt uint32) bool {
	meter, _ := t.fleet.Meter(frame.EUI64(eui))
	return fcnt < t.lowest[meter]
}

// StationEUI is the gateway EUI under which a log's station connects. It is
// locally administered, so no real gateway has it.
func StationEUI(station uint32) uint64 { return 0x02fd_0000_0000_0000 + uint64(station) }
