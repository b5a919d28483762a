package pilot_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/lab/sim/score"
	"fernmoor.example/reweave/internal/ops/pilot"
)

var (
	fleets = flag.String("fleets", "", "for TestAccuracy: MODEL/WEATHER/PAYLOAD+PAYLOAD[/OPTION...], with commas between")
	series = flag.String("series", "", "the file of the payload named series")
	seed   = flag.Uint64("seed", 1, "for TestAccuracy")
)

// fleetRate is that of a million meters that send every 15 minutes.
const fleetRate = 1100

// savings returns as many as there are truths.
func savings(r *pilot.Report, truths []score.Result) []pilot.Saving {
	return slices.Concat(r.Fleet.Savings, r.Fleet.Unmodified)[:len(truths)]
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A trial is a simulated fleet, which can send in any profile.
type trial struct {
	model, weather string
	payloads       []string
	options        []string // retries, noise, weak, windows, fopts
	readings       int
	// onlyProfiles leaves out the rows for unmodified meters, which take longest.
	onlyProfiles bool
}

func (tr trial) log(profile frame.Profile) (sim.Fleet, []sim.Transmission) {
	fleet := sim.Fleet{Seed: *seed, Format: frame.Default(), Profile: profile, Version: frame.Version}
	s := must(sim.NewScenario(tr.weather, fleet.Layout().OnAirSize()))
	s.Seed, s.Model, s.Stations, s.Rate = *seed, tr.model, 45, 8000
	s.Duration = time.Duration(float64(tr.readings) / s.Rate * float64(time.Second))
	s.Meters, s.Profile = tr.readings/3, profile
	if slices.Contains(tr.options, "weak") {
		s.Damaged = 0.33
	}
	if slices.Contains(tr.options, "retries") {
		s.Retransmit = 0.2
	}
	if slices.Contains(tr.options, "fopts") {
		s.FOpts = 0.43
	}
	if slices.Contains(tr.options, "noise") {
		s.Noise = 0.2
	}
	s.Population = sim.Population{Earlier: 3, Missed: sim.DefaultMissed}
	for _, name := range tr.payloads {
		length := s.ReadingBytes
		switch name {
		case "short":
			name, length = "random", 12
		case "series":
			name = *series
		}
		s.Population.Sources = append(s.Population.Sources, must(sim.OpenSource(name, length)))
	}
	return fleet, slices.Collect(must(sim.NewGenerator(s)).All())
}

// play has the fleet send plain frames to a new cluster, and returns the time that they took.
func (tr trial) play(t *testing.T) (*client.Client, pilot.Options) {
	long.Skip(t)
	cluster := clustertest.Start(t, localcluster.Config{Shards: 6})
	admin := must(client.New(cluster.Admin, client.Options{}))
	t.Cleanup(admin.Close)
	if _, err := pilot.Take(t.Context(), admin, pilot.Options{To: time.Now()}); !errors.Is(err, pilot.ErrTooLittle) {
		t.Errorf("an empty cluster gave %v", err)
	}
	fleet, log := tr.log(frame.Plain)
	var o pilot.Options
	must(play.Run(t.Context(), play.Config{
		Traffic: play.FromLog(fleet, log, 0), Local: cluster,
		During: func(_ context.Context, start time.Time, _ sim.Fleet) error {
			o.From = start
			return nil
		},
	}))
	o.To, o.FleetRate = time.Now(), fleetRate
	return admin, o
}

// replay returns a sample's report, and meanwhile scores the fleet itself for each of its savings.
func (tr trial) replay(t *testing.T, sample *pilot.Sample) (*pilot.Report, []score.Result) {
	truths := make([]score.Result, len(pilot.Profiles)+2)
	var scoring sync.WaitGroup
	defer scoring.Wait()
	start := func(i int, profile frame.Profile, crc bool) {
		scoring.Go(func() {
			fleet, log := tr.log(profile)
			fleet.ReceivedCRC = crc
			if score.HasPlain(fleet, log) {
				truths[i] = score.InSteadyState(fleet, log, score.RepairIncome(fleetRate)/fleetRate)
			} else {
				truths[i] = score.Log(fleet, log)
			}
		})
	}
	for i, profile := range pilot.Profiles {
		start(i, profile, false)
	}
	if tr.onlyProfiles {
		return must(sample.WithSeed(0).Report(t.Context())), truths[:len(pilot.Profiles)]
	}
	start(len(pilot.Profiles), frame.Plain, false)
	start(len(pilot.Profiles)+1, frame.Plain, true)
	return must(sample.Report(t.Context())), truths
}

// check compares a report with the fleet's own scores.
func check(t *testing.T, r *pilot.Report, truths []score.Result, within float64) {
	line := ""
	compare := func(what string, got, want float64) {
		line += fmt.Sprintf(" | %s %.1f / %.1f", what, 100*got, 100*want)
		if math.Abs(got-want) > within {
			t.Errorf("%s: the pilot says %.1f%%, and it is %.1f%%", what, 100*got, 100*want)
		}
	}
	for i, saving := range savings(r, truths) {
		truth, profile := truths[i], saving.Profile
		if i == 0 {
			compare("lost", r.Fleet.LostShare.Value, float64(truth.NoCleanCopy)/float64(truth.Readings))
			line += fmt.Sprintf(" (%.1f-%.1f)", 100*r.Fleet.LostShare.Low, 100*r.Fleet.LostShare.High)
		}
		compare(profile.String(), saving.Recovered.Value, truth.RecoveredShare())
		line += fmt.Sprintf(" (%.1f-%.1f)", 100*saving.Recovered.Low, 100*saving.Recovered.High)
		if got := saving.Recovered; truth.RecoveredShare() < got.Low || truth.RecoveredShare() > got.High {
			t.Errorf("%s recovers %.3f, and the pilot's range is %+v", profile, truth.RecoveredShare(), got)
		}
		compare("airtime", saving.Airtime.Value, truth.AirtimePerReading)
	}
	t.Log(t.Name(), "pilot / truth"+line, "| collisions", r.CollisionShare)
}

// replayThrice makes a report's savings the mean of three draws of damage. The pilot lends damage
// in the order in which readings arrived, so on a real cluster no seed gives the same draw twice.
func (tr trial) replayThrice(t *testing.T, first, sample *pilot.Sample) (*pilot.Report, []score.Result) {
	var later [2]*pilot.Report
	var drawing sync.WaitGroup
	for i := range later {
		drawing.Go(func() { later[i] = must(sample.WithSeed(uint64(2 + i)).Report(t.Context())) })
	}
	r, truths := tr.replay(t, first)
	drawing.Wait()
	for before, draw := range later {
		n := float64(2 + before)
		include := func(mean *pilot.Estimate, e pilot.Estimate) {
			if math.Abs(e.Value-mean.Value) > 0.04 {
				t.Errorf("one draw gives %+v, and those before it %+v", e, *mean)
			}
			mean.Value, mean.Low, mean.High = mean.Value+(e.Value-mean.Value)/n, mean.Low+(e.Low-mean.Low)/n, mean.High+(e.High-mean.High)/n
		}
		for i, saving := range draw.Fleet.Savings {
			include(&r.Fleet.Savings[i].Recovered, saving.Recovered)
			include(&r.Fleet.Savings[i].Airtime, saving.Airtime)
		}
	}
	return r, truths
}

func TestAPilotForetellsTheGain(t *testing.T) {
	t.Parallel()
	tr := trial{model: "bytes", weather: "storm", payloads: []string{"water", "random"}, readings: 12_000}
	admin, o := tr.play(t)
	sample := must(pilot.Take(t.Context(), admin, o))
	t.Run("its report is right", func(t *testing.T) {
		t.Parallel()
		var progress []float64
		report, truths := tr.replayThrice(t, sample.TellingAtOnce(func(format string, args ...any) {
			if strings.Contains(format, "% done") {
				progress = append(progress, args[0].(float64))
			}
		}), sample)
		if len(progress) == 0 || !slices.IsSorted(progress) || progress[0] > 10 || slices.Max(progress) < 90 {
			t.Errorf("it told of this progress: %.0f", slices.Compact(progress))
		}
		check(t, report, truths, 0.04) // 3,500 lost readings leave each side a point of chance

		recovered := map[string]float64{}
		for _, row := range report.Types {
			recovered[row.Type] = row.Savings[slices.Index(pilot.Profiles, frame.Spread)].Recovered.Value
		}
		if len(recovered) != 2 || recovered["water"] < recovered["random"]+0.1 {
			t.Errorf("history should help water meters alone, but spread recovers %v", recovered)
		}
		if len(report.Stations) != 45 {
			t.Errorf("%d stations, want 45", len(report.Stations))
		}
		var text strings.Builder
		if err := report.WriteText(&text); err != nil || !strings.Contains(text.String(), "survivorship") {
			t.Errorf("%v:\n%s", err, &text)
		}
		t.Log("\n", &text)
	})

	t.Run("its log has the damage and no readings", func(t *testing.T) {
		t.Parallel()
		var written bytes.Buffer
		if err := sample.WriteLog(&written, frame.Strong); err != nil {
			t.Fatal(err)
		}
		for _, key := range []string{"payload", "earlier"} {
			if bytes.Contains(written.Bytes(), []byte(key)) {
				t.Errorf("the log has %q", key)
			}
		}
		path := filepath.Join(t.TempDir(), "log")
		if err := os.WriteFile(path, written.Bytes(), 0o600); err != nil {
			t.Fatal(err)
		}
		fleet := sim.Fleet{Seed: 9, Format: frame.Default(), Profile: frame.Strong}
		random := tr
		random.payloads = []string{"random"}
		got, want := score.Log(fleet, must(sim.LoadLog(path, fleet))), score.Log(random.log(frame.Strong))
		if math.Abs(got.RecoveredShare()-want.RecoveredShare()) > 0.04 {
			t.Errorf("it scores %.3f, and the fleet's own %.3f", got.RecoveredShare(), want.RecoveredShare())
		}
	})
}

func TestThePilotsRangeHoldsTheTruthWhereDamageFollowsTheSignal(t *testing.T) {
	t.Parallel()
	tr := trial{model: "weak-bursts", weather: "normal", payloads: []string{"water"}, options: []string{"weak"}, readings: 12_000, onlyProfiles: true}
	admin, o := tr.play(t)
	sample := must(pilot.Take(t.Context(), admin, o))
	report, truths := tr.replayThrice(t, sample, sample)
	check(t, report, truths, 0.05)
	if got := report.Fleet.Savings[0].Recovered; got.High-got.Low > 0.15 {
		t.Errorf("the range is too wide to be of use: %+v", got)
	}
	if !report.Basis.FollowsSignal {
		t.Error("the report does not say that damage follows the signal")
	}
}

// TestAccuracy gives the table in docs/pilot.md.
func TestAccuracy(t *testing.T) {
	if *fleets == "" {
		t.Skip("needs -fleets")
	}
	for name := range strings.SplitSeq(*fleets, ",") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			words := strings.Split(name, "/")
			tr := trial{model: words[0], weather: words[1], payloads: strings.Split(words[2], "+"), options: words[3:], readings: 160_000}
			if tr.weather == "storm" || slices.Contains(tr.options, "weak") {
				tr.readings = 40_000
			}
			if slices.Contains(tr.options, "windows") {
				tr.readings = 600_000
			}
			admin, o := tr.play(t)
			if slices.Contains(tr.options, "windows") {
				o.Reports = tr.readings * 5 / 2
			}
			began := time.Now()
			report, truths := tr.replay(t, must(pilot.Take(t.Context(), admin, o)))
			t.Logf("%+v in %v, missing %+v", report.Basis, time.Since(began).Round(time.Second), report.Fleet.MissingShare)
			within := 0.03
			if report.Basis.FollowsSignal { // its range must hold the truth all the same
				within = 0.08
			} else if damage.MixByName(tr.model) != nil { // whose worst collisions cannot be matched
				within = 0.06
			}
			check(t, report, truths, within)
		})
	}
}

func TestThePilotIsNotTooHopefulWhereAStormDestroysFramesWhole(t *testing.T) {
	t.Parallel()
	tr := trial{model: "weak-bursts", weather: "storm", payloads: []string{"gas"}, readings: 12_000, onlyProfiles: true}
	admin, o := tr.play(t)
	report, truths := tr.replay(t, must(pilot.Take(t.Context(), admin, o)))
	var text strings.Builder
	if err := report.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	for i, saving := range savings(report, truths) {
		profile := saving.Profile
		var shown struct {
			Value     *float64
			Low, High float64
		}
		if err := json.Unmarshal(must(json.Marshal(saving.Recovered)), &shown); err != nil {
			t.Fatal(err)
		}
		switch truth := truths[i].RecoveredShare(); {
		case shown.Value != nil && *shown.Value-truth > 0.02:
			t.Errorf("%s is %.1f points too high", profile, 100*(*shown.Value-truth))
		case truth < shown.Low || truth > shown.High:
			t.Errorf("%s recovers %.3f, and the pilot's range is %+v", profile, truth, shown)
		case shown.Value == nil && !strings.Contains(text.String(), fmt.Sprintf(" %.1f-%.1f%% ", 100*shown.Low, 100*shown.High)):
			t.Errorf("want only a range for %s in\n%s", profile, &text)
		}
	}
}

func TestThePilotFindsTheShareOfCollisions(t *testing.T) {
	t.Parallel()
	const truth = 0.45
	tr := trial{model: "day", weather: "normal", payloads: []string{"water"}, options: []string{"weak"}, readings: 6000}
	admin, o := tr.play(t)
	report := must(must(pilot.Take(t.Context(), admin, o)).WithSeed(0).Report(t.Context()))
	if got := report.CollisionShare; math.Abs(got.Value-truth) > 0.1 || truth < got.Low || truth > got.High || got.High-got.Low > 0.3 {
		t.Errorf("the pilot says %+v, and it is %.2f", got, truth)
	}
}
