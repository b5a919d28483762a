package score

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

// Unmodified meters on such gateways recover about a twentieth.
func TestConformantFramesSurviveCollisionsOnStockGateways(t *testing.T) {
	t.Parallel()
	for source, least := range map[string]float64{"water": 0.75, "random": 0.1} {
		fleet := fleetOf(frame.Conformant)
		s, _ := sim.NewScenario("storm", fleet.Layout().OnAirSize())
		readings, _ := sim.OpenSource(source, frame.DefaultReadingLen)
		s.Seed, s.Profile, s.Model, s.Rate, s.Duration, s.Noise, s.FOpts, s.ADRACKReq = fleet.Seed, fleet.Profile, "day/fit", 1000, 2*time.Second, 0.05, 0.03, 0.03
		s.Population = sim.Population{Sources: []sim.Source{readings}, Earlier: sim.DefaultEarlier, Missed: sim.DefaultMissed}
		g, err := sim.NewGenerator(s)
		if err != nil {
			t.Fatal(err)
		}
		r := Log(fleet, slices.Collect(g.All()))
		t.Logf("%s: %d of %d", source, r.Recovered, r.NoCleanCopy)
		if r.Wrong != 0 || r.CleanMissed != 0 || share(r.Recovered, r.NoCleanCopy) < least {
			t.Errorf("%s: %+v", source, r)
		}
	}
}

// Its frames with FOpts have every size up to 7 bytes over the usual one.
func TestVersion3SurvivesCollisionsWithAndWithoutFOpts(t *testing.T) {
	t.Parallel()
	fleet := fleetOf(frame.Full)
	fleet.Version = frame.EarlyVersion
	s, _ := sim.NewScenario("storm", fleet.Layout().OnAirSize())
	readings, _ := sim.OpenSource("water", frame.DefaultReadingLen)
	s.Seed, s.Profile, s.Model, s.Rate, s.Duration, s.FOpts = fleet.Seed, fleet.Profile, "day/fit", 1000, 2*time.Second, 0.5
	s.Population = sim.Population{Sources: []sim.Source{readings}, Earlier: sim.DefaultEarlier}
	g, err := sim.NewGenerator(s)
	if err != nil {
		t.Fatal(err)
	}
	if r := Log(fleet, slices.Collect(g.All())); r.Wrong != 0 || r.CleanMissed != 0 || share(r.Recovered, r.NoCleanCopy) < 0.75 {
		t.Errorf("%+v", r)
	}
}
