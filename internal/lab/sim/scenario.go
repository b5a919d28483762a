package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/frame"
)

// Scenario describes traffic. Start from NewScenario and change what differs.
// The same Scenario always gives the same log.
type Scenario struct {
	Seed uint64
	// FrameBytes is the length on air of a reading of ReadingBytes. A Source's
	// frames differ from it as its readings do.
	FrameBytes, ReadingBytes int
	// Profile sizes the frames that FrameBytes cannot: those of full, and those with FOpts.
	Profile  frame.Profile
	Meters   int
	Stations int
	Duration time.Duration

	// Rate is new readings a second, outside bursts. Noise and retransmissions come on top.
	Rate float64
	// Burst multiplies Rate for five seconds of every ten, from 2 s on.
	Burst float64
	// Noise is the share of all receptions that are foreign frames.
	Noise float64
	// Retransmit is the chance that a meter sends a frame again, up to maxRetransmissions times.
	Retransmit float64
	// Collide is the share of readings sent at the same instant, channel and
	// spreading factor as the one before, and heard by stations of the same area.
	Collide float64
	// FOpts is the share of readings that are sent with 1 to 5 bytes of MAC commands.
	FOpts float64
	// ADRACKReq is the share that are sent with that bit set.
	ADRACKReq float64
	// Exploding is how many of each second's readings get damage.Explosion.
	Exploding float64

	Model   string  // one of damage.Names or damage.MixNames
	Damaged float64 // share of copies damaged outside the storm

	// StormStations is the share of stations, all neighbours, at which
	// stormDamaged of the copies are damaged from StormFrom on.
	StormStations float64
	StormFrom     time.Duration

	// Skewed is the share of stations with a slow uplink, a wrong clock and many repeats.
	Skewed float64
	// MaxLag caps how late a station offers a report.
	MaxLag time.Duration

	Population Population
	// Surprise is put into every played reading, or with SurpriseOnlyLost into those
	// first sent with no clean copy, so that a model has few to learn from.
	Surprise         Surprise
	SurpriseOnlyLost bool

	Share Share
}

// Share is part Index (from 0) of a log cut into Of parts, for several load
// machines. The parts together are exactly the whole log. Each has a range of
// the meters, and so a strip of the stations; but for collisions, only stations on the
// edge of a strip appear in two parts. The zero Share is the whole.
type Share struct{ Index, Of int }

// Meters gives the part's range [from, to) of a fleet of the given size.
func (s Share) Meters(fleet int) (from, to uint32) {
	of := int64(max(s.Of, 1))
	return uint32(int64(fleet) * int64(s.Index) / of), uint32(int64(fleet) * int64(s.Index+1) / of)
}

const (
	// FleetMeters is the size of the fleet that the service is built for.
	FleetMeters = 27_000_000

	normalDamaged      = 0.12
	stormDamaged       = 0.60
	maxRetransmissions = 3
	minFrameBytes      = 12
	maxFrameBytes      = 257 // LoRa's longest payload and the radio's CRC
	maxStations        = 200_000
	maxRate            = 1e7
)

var scenarios = map[string]func(*Scenario){
	"normal":              func(*Scenario) {},
	"storm":               func(s *Scenario) { s.Damaged = stormDamaged },
	"morning-peak":        func(s *Scenario) { s.Burst, s.Collide = 1.5, 0.02 },
	"regional-storm":      func(s *Scenario) { s.StormStations = 200.0 / 1800 },
	"candidate-explosion": func(s *Scenario) { s.Exploding = 2000 },
	"skewed-uplinks":      func(s *Scenario) { s.Skewed = 1.0 / 3 },
}

// ScenarioNames lists the named scenarios in alphabetical order.
func ScenarioNames() []string { return slices.Sorted(maps.Keys(scenarios)) }

// NewScenario gives a named scenario: 10 s of 10,000 readings a second from the
// whole fleet to 1,800 stations, with the "bytes" damage model.
func NewScenario(name string, frameBytes int) (Scenario, error) {
	adjust, ok := scenarios[name]
	if !ok {
		return Scenario{}, fmt.Errorf("no scenario %q; there are %s", name, strings.Join(ScenarioNames(), ", "))
	}
	s := Scenario{
		Seed: 1, FrameBytes: frameBytes, ReadingBytes: frame.DefaultReadingLen, Meters: FleetMeters, Stations: 1800, Duration: 10 * time.Second,
		Rate: 10_000, Burst: 1, Model: "bytes", Damaged: normalDamaged, MaxLag: 3 * time.Second,
	}
	adjust(&s)
	return s, nil
}

func (s Scenario) validate() error {
	if s.Surprise != "" && len(s.Population.Sources) == 0 {
		return errors.New("a surprise needs payloads that have a pattern to break")
	}
	for _, source := range s.Population.Sources {
		if err := s.Surprise.check(source); err != nil {
			return err
		}
	}
	return errors.Join(
		s.Population.validate(),
		within("frame length", s.FrameBytes, minFrameBytes, maxFrameBytes),
		within("meters", s.Meters, 1, MaxMeters),
		within("stations", s.Stations, 1, maxStations),
		within("duration", s.Duration, time.Microsecond, maxMicros*time.Microsecond),
		within("rate", s.Rate, 0.001, maxRate),
		within("burst", s.Burst, 1, 100),
		within("noise share", s.Noise, 0, 0.99),
		within("retransmission chance", s.Retransmit, 0, 1),
		within("share with FOpts", s.FOpts, 0, 1),
		within("share with ADRACKReq", s.ADRACKReq, 0, 1),
		within("colliding share", s.Collide, 0, 0.5),
		within("exploding rate", s.Exploding, 0, maxRate),
		within("damaged share", s.Damaged, 0, 1),
		within("storm's share of stations", s.StormStations, 0, 1),
		within("skewed share", s.Skewed, 0, 1),
		within("longest lag", s.MaxLag, 0, 24*time.Hour),
		within("part", s.Share.Index, 0, max(s.Share.Of, 1)-1),
	)
}

func within[T int | float64 | time.Duration](what string, v, lowest, highest T) error {
	if v >= lowest && v <= highest {
		return nil
	}
	return fmt.Errorf("%s is %v; want %v to %v", what, v, lowest, highest)
}
