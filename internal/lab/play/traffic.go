package play

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/client"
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
	// Unheard is how many turns each meter of a scenario has had between its earlier readings and the log.
	Unheard uint32
	// EarlierAge, if set, says how long ago a meter's earlier reading was heard, which so many more followed.
	EarlierAge func(following int) time.Duration

	fleet  sim.Fleet
	meters int // how many to register
	sites  []sim.Site
	// repeatsWithin bounds the time between two transmissions of one reading.
	repeatsWithin time.Duration

	// Exactly one of these is set.
	senders   map[uint32]sim.Sender // a log's meters
	generator *sim.Generator

	speakers   []uint32       // the keys of senders, in order
	population sim.Population // a scenario's
	hasEarlier bool
	surprises  bool
	// digest tells whether a fleet registered for other traffic will do for this.
	digest uint64

	share sim.Share
	turns uint64 // the most readings that the scenario may send
	// garbage is about the bytes that two seconds of a scenario allocate.
	garbage int
	// stationRate is about the reports that one of a scenario's stations offers in a second.
	stationRate float64
}

// FromLog plays a log. Its own meters are registered, and then silent ones until
// there are as many as meters says.
func FromLog(fleet sim.Fleet, log []sim.Transmission, meters int) Traffic {
	t := Traffic{Log: slices.Values(log), fleet: fleet, senders: sim.Senders(log), repeatsWithin: math.MaxInt64}
	heard, highest := map[uint32]bool{}, uint32(0)
	for _, sent := range log {
		for _, c := range sent.Copies {
			heard[c.Station], highest = true, max(highest, c.Station)
			t.Length = max(t.Length, sent.At+c.Lag)
		}
	}
	t.meters = max(meters, len(t.senders))
	t.speakers = slices.Sorted(maps.Keys(t.senders))
	kinds := map[string]bool{}
	for _, s := range t.senders {
		t.hasEarlier = t.hasEarlier || len(s.Earlier) > 0
		if s.Type != "" || s.ReadingBytes != 0 {
			kinds[fmt.Sprint(s.Type, s.ReadingBytes, len(s.Earlier) > 0)] = true
		}
	}
	for kind := range kinds {
		t.digest += uint64(crc32.ChecksumIEEE([]byte(kind)))
	}
	t.narrow()
	t.Stations = slices.Sorted(maps.Keys(heard))
	// A survey may number its stations freely, and a log gives no positions.
	const maxSites = 100_000
	t.sites = sim.Sites(fleet.Seed, int(min(highest, maxSites))+1)
	return t
}

// FromScenario plays a scenario as it is generated, so its length costs no memory.
// A run moves its Log on to where the cluster's meters stand, so it serves one run at a time.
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
		generator: g, share: s.Share, turns: uint64(most),
		population: s.Population, hasEarlier: s.Population.Earlier > 0, surprises: s.Surprise != "", digest: s.Population.Digest(),
	}
	t.narrow()
	t.garbage = int(min(1e4*s.Rate/float64(max(s.Share.Of, 1)), 2e9))
	t.stationRate = 3 * s.Rate / float64(s.Stations)
	if s.Retransmit > 0 {
		t.repeatsWithin = 20 * time.Second
	}
	return t, nil
}

// narrow crowds the fleet's addresses, if it asks for that. Meters at other addresses will then not do.
func (t *Traffic) narrow() {
	t.fleet = t.fleet.Narrowed(t.meters)
	t.digest += generations * uint64(t.fleet.Narrowing()-1)
}

// lingering divides a station's linger between the schedule and its client. A station with several reports in each linger
// sends a message once a linger, so it may as well be given them all then: that takes a fraction of the cache misses.
func (t Traffic) lingering(linger time.Duration) (period, inClient time.Duration) {
	const several = 2
	period = cmp.Or(linger, client.DefaultLinger).Truncate(tick)
	if period <= tick || t.stationRate*period.Seconds() < several {
		return tick, linger
	}
	return period, tick / 2 // long enough to take them all
}

// stale reports whether a log's counter lies below those that its meter is
// registered for. The right answer to it is a verdict, and no reading.
func (t Traffic) stale(eui uint64, fcnt uint32) bool {
	meter, _ := t.fleet.Meter(frame.EUI64(eui))
	return fcnt < t.senders[meter].Lowest
}

// silentEnd is the index below which lie enough silent meters to fill a log's fleet.
func (t Traffic) silentEnd() uint32 {
	end := uint32(t.meters - len(t.speakers))
	for _, meter := range t.speakers {
		if meter < end {
			end++
		}
	}
	return end
}

// ReadingBytes is the length that most of the meters send, and so the best default for a new cluster.
func (t Traffic) ReadingBytes() int {
	meters := map[int]int{}
	for _, s := range t.senders {
		meters[t.fleet.FormatFor(s.ReadingBytes).ReadingLen()]++
	}
	for _, s := range t.population.Sources {
		meters[s.ReadingBytes]++
	}
	best := t.fleet.Format.ReadingLen()
	for _, length := range slices.Sorted(maps.Keys(meters)) {
		if meters[length] > meters[best] {
			best = length
		}
	}
	return best
}

// StationEUI is the gateway EUI under which a log's station connects. It is
// locally administered, so no real gateway has it.
func StationEUI(station uint32) uint64 { return 0x02fd_0000_0000_0000 + uint64(station) }
