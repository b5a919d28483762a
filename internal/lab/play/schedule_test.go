package play

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/sim"
)

type fataler interface{ Fatal(...any) }

func scenario(t fataler, profile frame.Profile, change func(*sim.Scenario)) (sim.Fleet, sim.Scenario, []sim.Transmission) {
	fleet := sim.Fleet{Seed: 7, Format: frame.Default(), Profile: profile}
	s, err := sim.NewScenario("storm", fleet.Layout().OnAirSize())
	if err != nil {
		t.Fatal(err)
	}
	s.Meters, s.Stations = 5000, 20
	change(&s)
	g, err := sim.NewGenerator(s)
	if err != nil {
		t.Fatal(err)
	}
	return fleet, s, slices.Collect(g.All())
}

// offered is what a Sink can tell of a copy.
type offered struct {
	station uint32
	due     time.Duration
	frame   string
	marks   uint32
	crc     api.RadioCRC
	noise   bool
}

type recorder struct {
	start time.Time
	mu    sync.Mutex
	got   map[offered]int
	early int
}

func (r *recorder) Sent(audit.Transmission) audit.Origin { return 1 }

func (r *recorder) Offer(station uint32, report *api.Report, origin audit.Origin, due time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.got[offered{station, due.Sub(r.start), string(report.Frame), report.Marks, report.Crc, origin == audit.Noise}]++
	if time.Now().Before(due) {
		r.early++
	}
}

func TestEachCopyIsOfferedAsHeardAndNeverEarly(t *testing.T) {
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean, frame.Strong} {
		fleet, _, log := scenario(t, profile, func(s *sim.Scenario) {
			s.Rate, s.Duration, s.MaxLag, s.Noise, s.Skewed = 5000, 200*time.Millisecond, 200*time.Millisecond, 0.25, 0.5
		})
		r := &recorder{start: time.Now(), got: map[offered]int{}}
		late := Schedule(t.Context(), slices.Values(log), fleet, r.start, r)
		copies := int64(0)
		for _, sent := range log {
			clean := fleet.AppendFrame(nil, &sent)
			for _, c := range sent.Copies {
				heard := bytes.Clone(clean)
				for i := range min(len(heard), len(c.Flip)) {
					heard[i] ^= c.Flip[i]
				}
				want := offered{c.Station, sent.At + c.Lag, string(heard), uint32(fleet.Layout().Marks(heard)), api.RadioCRC_RADIO_CRC_ABSENT, sent.Noise}
				if profile == frame.Plain {
					want.crc = map[bool]api.RadioCRC{true: api.RadioCRC_RADIO_CRC_GOOD, false: api.RadioCRC_RADIO_CRC_BAD}[c.Clean() || frame.PassesRadioCRC(c.Flip)]
				}
				r.got[want] -= 1 + c.Repeat
				if r.got[want] == 0 {
					delete(r.got, want)
				}
				copies++
			}
		}
		if len(r.got) > 0 || r.early > 0 || late.TotalCount() != copies || copies < 1000 {
			t.Errorf("%v: of %d copies, %d differ, %d were early and %d were timed", profile, copies, len(r.got), r.early, late.TotalCount())
		}
	}
}

func TestAScheduleEndsWithItsContext(t *testing.T) {
	fleet, _, log := scenario(t, frame.Lean, func(s *sim.Scenario) { s.Rate, s.Duration = 20, time.Hour })
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	r := &recorder{start: time.Now(), got: map[offered]int{}}
	Schedule(ctx, slices.Values(log), fleet, r.start, r)
	if len(r.got) > len(log)/2 {
		t.Errorf("it offered %d copies", len(r.got))
	}
}

func TestTheStreamingTallyAgreesWithTheWholeLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet, s, log := scenario(t, frame.Strong, func(s *sim.Scenario) {
			s.Seed, s.Retransmit = rapid.Uint64().Draw(t, "seed"), rapid.SampledFrom([]float64{0, 0.5, 1}).Draw(t, "retransmit")
			s.Rate, s.Duration, s.Noise, s.Damaged = 3, 2*time.Minute, 0.2, 0.9
		})
		var want int64
		for _, r := range sim.Readings(log) {
			if !r.HasCleanCopy() && r.IdealSplice() {
				want++
			}
		}
		generated, err := FromScenario(fleet, s)
		if err != nil {
			t.Fatal(err)
		}
		for _, traffic := range []Traffic{generated, FromLog(fleet, log, 0)} {
			y := newTally(fleet, traffic.repeatsWithin)
			for sent := range traffic.Log {
				y.add(sent)
			}
			y.finish()
			if y.idealSplice != want || want == 0 {
				t.Fatalf("with a window of %v: got %d, want %d", traffic.repeatsWithin, y.idealSplice, want)
			}
		}
	})
}

type discard struct{ *audit.Auditor }

func (discard) Offer(uint32, *api.Report, audit.Origin, time.Time) {}

// BenchmarkSchedule plays a log that is wholly overdue, and so as fast as it can.
func BenchmarkSchedule(b *testing.B) {
	fleet, s, _ := scenario(b, frame.Lean, func(s *sim.Scenario) { s.Duration = time.Millisecond })
	s.Meters, s.Stations, s.Damaged, s.Rate, s.Duration = sim.FleetMeters, 1800, 0.12, float64(b.N), time.Second
	traffic, err := FromScenario(fleet, s)
	if err != nil {
		b.Fatal(err)
	}
	b.ResetTimer()
	late := Schedule(b.Context(), traffic.Log, fleet, time.Now().Add(-5*time.Second), discard{audit.New(audit.Config{})})
	b.ReportMetric(float64(late.TotalCount())/b.Elapsed().Seconds(), "reports/s")
}
