package score

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

// Every hundredth frame has a wrong symbol in its address, and then two in each later block, so no fingerprint finds its sender.
func TestASenderIsFoundOneSymbolAwayFromTheAddressThatIsShown(t *testing.T) {
	t.Parallel()
	for _, profile := range []frame.Profile{frame.Full, frame.Conformant} {
		fleet := fleetOf(profile)
		fleet.Version = frame.Version
		s, _ := sim.NewScenario("normal", fleet.Layout().OnAirSize())
		water, _ := sim.OpenSource("water", frame.DefaultReadingLen)
		s.Seed, s.Profile, s.Model, s.Rate, s.Duration = fleet.Seed, profile, "day/fit", 2000, 2*time.Second
		s.Population = sim.Population{Sources: []sim.Source{water}, Earlier: sim.DefaultEarlier}
		g, err := sim.NewGenerator(s)
		if err != nil {
			t.Fatal(err)
		}
		log, r := slices.Collect(g.All()), rand.New(rand.NewPCG(1, 1))
		var struck []sim.ReadingID
		for i := len(log) / 2; i < len(log); i += 100 {
			line := &log[i]
			flip := make([]byte, fleet.OnAirSize(line))
			flip[2] = 0x11
			for at := 27; at < len(flip)-1; at++ {
				flip[at] = byte(r.IntN(256)) & 0x33
			}
			line.Copies, struck = line.Copies[:1], append(struck, sim.ReadingID{Meter: line.Meter, FCnt: line.FCnt})
			line.Copies[0].Flip = flip
		}
		played, all := play(fleet, log, nil), len(struck)
		missed := slices.DeleteFunc(struck, func(id sim.ReadingID) bool { return played.byID[id].delivered })
		t.Logf("%v: %d of %d were missed", profile, len(missed), all)
		if played.tally.wrong != 0 || 4*len(missed) > all {
			t.Errorf("%v: %d of %d were missed, and %d wrong", profile, len(missed), all, played.tally.wrong)
		}
	}
}
