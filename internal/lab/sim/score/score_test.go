package score

import (
	"math"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/repair"
)

func fleetOf(p frame.Profile) sim.Fleet {
	return sim.Fleet{Seed: 7, Format: frame.Default(), Profile: p}
}

func stormLog(t *testing.T, fleet sim.Fleet) []sim.Transmission {
	t.Helper()
	s, _ := sim.NewScenario("storm", fleet.Layout().OnAirSize())
	s.Seed, s.Rate, s.Meters, s.Noise, s.Retransmit = fleet.Seed, 200, 500, 0.1, 0.1
	g, err := sim.NewGenerator(s)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Collect(g.All())
}

func TestCountsOfAWrittenOutLog(t *testing.T) {
	fleet := fleetOf(frame.Strong)
	hit := func(station uint32, from, to int) sim.Copy {
		c := sim.Copy{Station: station, Flip: make([]byte, 64)}
		for i := from; i < to; i++ {
			c.Flip[i] = byte(i*37 | 1)
		}
		return c
	}
	line := func(meter, fcnt uint32, copies ...sim.Copy) sim.Transmission {
		return sim.Transmission{Meter: meter, FCnt: fcnt, SF: 7, Copies: copies}
	}
	r := Log(fleet, []sim.Transmission{
		line(1, 0, sim.Copy{}),                          // clean, and a new meter's first frame
		line(2, 256, hit(1, 10, 14), hit(2, 42, 46)),    // splices
		line(3, 65536, hit(1, 5, 60)),                   // hopeless
		line(4, 9, hit(1, 8, 24)),                       // too damaged alone
		line(4, 9, hit(1, 40, 56)),                      // but its retransmission completes it
		line(5, 9),                                      // unheard
		line(200_000_000, 9, hit(1, 0, 64), sim.Copy{}), // beyond the assumed fleet
		{Noise: true, SF: 7, Copies: []sim.Copy{{}}},
	})
	got := []int{r.Readings, r.NoCleanCopy, r.Recovered, r.IdealSplice, r.Wrong, r.CleanMissed, r.NoiseLines}
	if want := []int{5, 3, 2, 2, 0, 0, 1}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if want := share(frame.Airtime(64, 7), frame.Airtime(55, 7)) * 2 / 4; math.Abs(r.AirtimePerReading-want) > 1e-9 {
		t.Errorf("airtime %v, want %v", r.AirtimePerReading, want)
	}
}

func TestStormIsScoredTheSameEachTime(t *testing.T) {
	t.Parallel()
	for _, p := range []frame.Profile{frame.Plain, frame.Lean, frame.Strong} {
		fleet := fleetOf(p)
		log := stormLog(t, fleet)
		r := Log(fleet, log)
		if r.Wrong != 0 || r.CleanMissed != 0 || r.Recovered == 0 {
			t.Errorf("%+v", r)
		}
		for i := range log {
			if !log[i].Noise { // whose bytes depend on its time
				log[i].At += time.Hour
			}
		}
		if again := Log(fleet, log); again.Recovered != r.Recovered || again.FailedTagTrials != r.FailedTagTrials {
			t.Errorf("first %+v, then %+v", r, again)
		}
	}
}

func TestAWrongDeliveryIsCaught(t *testing.T) {
	fleet := fleetOf(frame.Lean)
	const absent = 20_000_000 // registered, though not in the log
	forged := fleet.AppendFrame(nil, &sim.Transmission{Meter: absent, FCnt: sim.FirstCounter(fleet.Seed, absent)})
	r := With(fleet, stormLog(t, fleet), func(*frame.Layout, []repair.Copy) []repair.Candidate {
		return []repair.Candidate{{Frame: forged, Likely: true}}
	})
	if r.Wrong != 1 || r.Recovered != 0 || r.Err() == nil { // its counter is then closed
		t.Fatalf("%+v", r)
	}
}

func TestKnowingTheMetersHomesSavesTagTrials(t *testing.T) {
	t.Parallel()
	fleet := fleetOf(frame.Lean)
	s, _ := sim.NewScenario("normal", fleet.Layout().OnAirSize())
	random, _ := sim.OpenSource("random", frame.DefaultReadingLen)
	s.Seed, s.Rate, s.Stations, s.Damaged, s.Noise, s.Population = fleet.Seed, 600, 100, 0.02, 0.2, sim.Population{Sources: []sim.Source{random}, Earlier: 4}
	g, err := sim.NewGenerator(s)
	if err != nil {
		t.Fatal(err)
	}
	log := slices.Collect(g.All())
	known := Log(fleet, log)
	for i := range log {
		for j := range log[i].Earlier {
			log[i].Earlier[j].Station = nil
		}
	}
	if unknown := Log(fleet, log); known.FailedTagTrials > unknown.FailedTagTrials*3/4 || known.Recovered < unknown.Recovered-1 {
		t.Errorf("with homes %+v, and without %+v", known, unknown)
	}
}
