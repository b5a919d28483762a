package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/score"
	"fernmoor.example/reweave/internal/repair"
)

// A method is one row of the comparison. Reweave's own has no propose.
type method struct {
	name    string
	propose func(*frame.Layout, []repair.Copy) [][]byte
}

var reweave = method{name: "Reweave"}

func (m method) score(fleet sim.Fleet, log []sim.Transmission) score.Result {
	if m.propose == nil {
		return score.Timed(fleet, log)
	}
	return score.With(fleet, log, rival{m.propose}.candidates)
}

// study says how much to measure.
type study struct {
	Seed  uint64 `default:"1" help:"First seed."`
	Seeds int    `default:"3" help:"Logs for each figure."`
	Lost  int    `default:"5000" help:"Readings with no clean copy in each log."`

	Profiles []frame.Profile `default:"full,lean,spread,strong" help:"The profiles in the first three tables."`
}

// runs holds one method's results, one for each seed.
type runs []score.Result

// measure scores each method on the same logs of a scenario, each long enough
// to hold s.Lost readings with no clean copy.
func (s study) measure(p frame.Profile, name string, adjust func(*sim.Scenario), methods ...method) ([]runs, error) {
	all := make([]runs, len(methods))
	for j := range all {
		all[j] = make(runs, s.Seeds)
	}
	var logs errgroup.Group
	for i := range uint64(s.Seeds) {
		logs.Go(func() error {
			fleet := sim.Fleet{Seed: s.Seed + i, Format: frame.Default(), Profile: p}
			log, err := s.generate(fleet, name, adjust)
			if err != nil {
				return err
			}
			for j, m := range methods {
				r := m.score(fleet, log)
				if err := r.Err(); err != nil {
					return fmt.Errorf("%s on %s, seed %d: %w", m.name, name, fleet.Seed, err)
				}
				all[j][i] = r
			}
			fmt.Fprint(os.Stderr, ".")
			return nil
		})
	}
	return all, logs.Wait()
}

func (s study) generate(fleet sim.Fleet, name string, adjust func(*sim.Scenario)) (log []sim.Transmission, err error) {
	scenario, err := sim.NewScenario(name, fleet.Layout().OnAirSize())
	if err != nil {
		return nil, err
	}
	scenario.Seed, scenario.Profile, scenario.Rate, scenario.Duration = fleet.Seed, fleet.Profile, 30_000, time.Hour
	adjust(&scenario)
	g, err := sim.NewGenerator(scenario)
	if err != nil {
		return nil, err
	}
	lost := 0
	for t := range g.All() {
		log = append(log, t)
		if !t.Noise && !t.HasCleanCopy() {
			lost++
		}
		if lost >= s.Lost {
			break
		}
	}
	return log, nil
}

// weathers are the two fixed scenarios.
var weathers = [2]string{"normal", "storm"}

// pair holds one method's runs in each of the weathers.
type pair [2]runs

// measureModel is measureWeathers for one damage model.
func (s study) measureModel(p frame.Profile, model string, methods ...method) ([]pair, error) {
	return s.measureWeathers(p, func(sc *sim.Scenario) { sc.Model = model }, methods...)
}

// measureWeathers is measure in both weathers.
func (s study) measureWeathers(p frame.Profile, adjust func(*sim.Scenario), methods ...method) ([]pair, error) {
	pairs := make([]pair, len(methods))
	var both errgroup.Group
	for w, weather := range weathers {
		both.Go(func() error {
			all, err := s.measure(p, weather, adjust, methods...)
			for i := range all {
				pairs[i][w] = all[i]
			}
			return err
		})
	}
	return pairs, both.Wait()
}

// A figure is one number of a result.
type figure func(score.Result) float64

func recovered(r score.Result) float64   { return 100 * r.RecoveredShare() }
func idealSplice(r score.Result) float64 { return 100 * r.IdealSpliceShare() }
func airtime(r score.Result) float64     { return r.AirtimePerReading }
func meanTime(r score.Result) float64    { return r.MeanMicros }
func maxTime(r score.Result) float64     { return r.MaxMicros }
func markRecall(r score.Result) float64  { return 100 * r.MarkRecall }
func trials(r score.Result) float64      { return float64(r.FailedTagTrials) / float64(r.Readings) }

func (rs runs) values(f figure) (values []float64) {
	for _, r := range rs {
		values = append(values, f(r))
	}
	return values
}

func (rs runs) mean(f figure) (mean float64) {
	for _, v := range rs.values(f) {
		mean += v / float64(len(rs))
	}
	return mean
}

func (rs runs) min(f figure) float64 { return slices.Min(rs.values(f)) }
func (rs runs) max(f figure) float64 { return slices.Max(rs.values(f)) }

// cell writes a figure's mean in both weathers.
func (p pair) cell(format string, f figure) string { return p.cellOf(format, runs.mean, f) }

func (p pair) cellOf(format string, overSeeds func(runs, figure) float64, f figure) string {
	return fmt.Sprintf(format+" / "+format, overSeeds(p[0], f), overSeeds(p[1], f))
}
