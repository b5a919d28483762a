package score

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

func TestPlainRepairSpendsNoMoreThanItsIncome(t *testing.T) {
	t.Parallel()
	fleet := fleetOf(frame.Plain)
	s, _ := sim.NewScenario("storm", fleet.Layout().OnAirSize())
	s.Seed, s.Profile, s.Rate, s.FOpts, s.Population = fleet.Seed, frame.Plain, 80, 0.43, sim.Population{Sources: []sim.Source{sim.Water()}, Earlier: 2}
	g, err := sim.NewGenerator(s)
	if err != nil {
		t.Fatal(err)
	}
	log := slices.Collect(g.All())
	for name, c := range map[string]struct {
		rate     float64
		crc      bool
		from, to float64
	}{"small": {10, false, 0.62, 0.85}, "large": {30_000, false, 0.1, 0.35}, "large, with the CRC": {30_000, true, 0.62, 0.9}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := fleet
			fleet.ReceivedCRC = c.crc
			r := InSteadyState(fleet, log, RepairIncome(c.rate)/c.rate)
			if got := r.RecoveredShare(); got < c.from || got > c.to || r.Steady.Expected > r.Steady.Income || r.Wrong+r.CleanMissed > 0 {
				t.Errorf("%.3f of %+v, %+v", got, r, r.Steady)
			}
		})
	}
}
