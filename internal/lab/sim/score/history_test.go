package score

import (
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

// payloadLog is a storm with one earlier reading for each meter, so that the models
// have only the log's own deliveries to learn from.
func payloadLog(t *testing.T, fleet sim.Fleet, meters int, payloads ...string) []sim.Transmission {
	t.Helper()
	s, _ := sim.NewScenario("storm", fleet.Layout().OnAirSize())
	s.Seed, s.Rate, s.Meters, s.Noise, s.Population.Earlier, s.Profile = fleet.Seed, 300, meters, 0.1, 1, fleet.Profile
	for _, name := range payloads {
		source, err := sim.OpenSource(name, s.ReadingBytes)
		if err != nil {
			t.Fatal(err)
		}
		s.Population.Sources = append(s.Population.Sources, source)
	}
	g, err := sim.NewGenerator(s)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Collect(g.All())
}

func TestHistoryIsLearntFromTheLog(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		profile     frame.Profile
		meters      int
		payloads    []string
		least, most float64
	}{
		{frame.Lean, sim.FleetMeters, []string{"water"}, 0.86, 1},
		{frame.Spread, 1000, []string{"water", "gas"}, 0.86, 1},
		{frame.Full, 1000, []string{"gas", "water"}, 0.88, 1},
		{frame.Spread, sim.FleetMeters, []string{"random"}, 0.6, 0.74},
	} {
		t.Run(strings.Join(c.payloads, "+"), func(t *testing.T) {
			t.Parallel()
			fleet := fleetOf(c.profile)
			log := payloadLog(t, fleet, c.meters, c.payloads...)
			r := Log(fleet, log)
			if got := r.RecoveredShare(); got < c.least || got > c.most || r.Wrong != 0 || r.CleanMissed != 0 {
				t.Errorf("%v: %+v", c.payloads, r)
			}
			if again := Log(fleet, log); again.Recovered != r.Recovered || again.FailedTagTrials != r.FailedTagTrials {
				t.Errorf("%v: first %+v, then %+v", c.payloads, r, again)
			}
		})
	}
}

func TestOnlyADeliveredReadingBecomesHistory(t *testing.T) {
	t.Parallel()
	fleet := fleetOf(frame.Lean)
	log := payloadLog(t, fleet, sim.FleetMeters, "water")
	before := Log(fleet, log).Recovered
	garbled := func(from, to int) []sim.Copy {
		c := sim.Copy{Flip: make([]byte, 55)}
		for i := from; i < to; i++ {
			c.Flip[i] = byte(i*37 | 1)
		}
		return []sim.Copy{c}
	}
	// A new meter's second reading has more damage than the checks can mend, address included.
	gain := func(first []sim.Copy) int {
		const meter = 77
		water, longer := sim.Population{Sources: []sim.Source{sim.Water()}}, slices.Clone(log)
		for turn, copies := range [][]sim.Copy{first, garbled(0, 5)} {
			r := water.Reading(fleet.Seed, meter, uint32(turn))
			longer = append(longer, sim.Transmission{Meter: meter, FCnt: r.FCnt, SF: 7, Type: "water", Payload: r.Payload, Copies: copies})
		}
		longer[len(longer)-1].Copies[0].Flip[7] = 0x5a
		return Log(fleet, longer).Recovered - before
	}
	if got := gain([]sim.Copy{{}}); got != 1 {
		t.Errorf("recovered %d more after a clean reading", got)
	}
	if got := gain(garbled(0, 55)); got != 0 {
		t.Errorf("recovered %d more after a lost reading", got)
	}
}

func TestFullRecoversUplinksWithFOpts(t *testing.T) {
	t.Parallel()
	for profile, want := range map[frame.Profile][2]float64{frame.Full: {0.85, 1}, frame.Spread: {0.2, 0.8}} { // the latter sends them as plain
		fleet := fleetOf(profile)
		s, _ := sim.NewScenario("storm", fleet.Layout().OnAirSize())
		s.Seed, s.Profile, s.Rate, s.FOpts, s.Population = fleet.Seed, profile, 200, 1, sim.Population{Sources: []sim.Source{sim.Water()}, Earlier: 2}
		g, err := sim.NewGenerator(s)
		if err != nil {
			t.Fatal(err)
		}
		if r := Log(fleet, slices.Collect(g.All())); r.RecoveredShare() < want[0] || r.RecoveredShare() > want[1] || r.Wrong != 0 || r.CleanMissed != 0 {
			t.Errorf("%+v", r)
		}
	}
}
