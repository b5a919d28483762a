// Command rivals measures Reweave's recovery against other ways of combining
// damaged copies, and prints the tables of docs/recovery.md and docs/profiles.md.
//
// The rivals are this project's own implementations of published ideas, not
// their authors' code. None of them is part of the server.
package main

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/lab/sim/score"
)

var (
	profiles    = []frame.Profile{frame.Lean, frame.Strong}
	fixedModels = []string{"bytes", "symbols"}
)

type options struct {
	Study  study    `embed:""`
	Plot   string   `placeholder:"FILE" help:"Write the comparison to this file as an SVG plot."`
	Tables []string `default:"history,history-models,fleets,rivals,models,scenarios,energy" enum:"history,history-models,fleets,rivals,models,scenarios,energy" help:"Which tables to print."`

	Payloads []string `default:"water,gas" help:"What meters send in the first three tables: water, gas or files of series. The first must be able to show a leak."`
}

func main() {
	var o options
	cmd := kong.Parse(&o, kong.Description("Compare ways of recovering damaged frames."))
	if o.Study.Seeds < 1 || o.Study.Lost < 1 || len(o.Payloads) == 0 {
		cmd.Fatalf("--seeds and --lost must be at least 1, and --payloads not empty")
	}
	tables := map[string]func() (table, error){
		"history": o.history, "history-models": o.historyModels, "fleets": o.fleets,
		"rivals": o.rivals, "models": o.Study.models, "scenarios": o.Study.scenarios, "energy": o.Study.energy,
	}
	for _, name := range o.Tables {
		t, err := tables[name]()
		fmt.Fprintln(os.Stderr)
		cmd.FatalIfErrorf(err)
		fmt.Println(t)
	}
}

// A table's first row is its heading.
type table [][]string

// String gives the table in Markdown.
func (t table) String() string {
	var b strings.Builder
	for _, row := range slices.Insert(slices.Clone(t), 1, slices.Repeat([]string{"---"}, len(t[0]))) {
		fmt.Fprintf(&b, "| %s |\n", strings.Join(row, " | "))
	}
	return b.String()
}

// rivals compares all methods on the two fixed damage models.
func (o options) rivals() (table, error) {
	methods := []method{
		{"dropping (today)", drop}, {"majority vote", majority}, {"bit search, as OPR", bitSearch},
		{"chunk splicing, as ECCR", chunkSplice}, reweave,
	}
	t := table{{"logs", "method", "recovered, %", "worst seed", "airtime per reading", "mean µs", "longest µs", "failed tag trials per reading"}}
	var panels []panel
	for _, p := range profiles {
		for _, model := range fixedModels {
			pairs, err := o.Study.measureModel(p, model, methods...)
			if err != nil {
				return nil, err
			}
			logs := fmt.Sprintf("`%s`, `%s`", p, model)
			plot := panel{title: fmt.Sprintf("%s (%d bytes), %s model", p, pairs[0][0][0].FrameBytes, model)}
			add := func(name string, r pair, share, air figure, costs ...string) {
				t = append(t, append([]string{logs, name, r.cell("%.1f", share), r.cellOf("%.1f", runs.min, share), r.cell("%.3f", air)}, costs...))
				plot.bars = append(plot.bars, bar{name, [2]float64{r[0].mean(share), r[1].mean(share)}})
				logs = ""
			}
			for i, r := range pairs {
				air := airtime
				switch methods[i].name {
				case methods[0].name: // today's meters send plain frames
					air = func(score.Result) float64 { return 1 }
				case reweave.name:
					add("ideal splicing", r, idealSplice, idealAirtime, "", "", "")
				}
				add(methods[i].name, r, recovered, air, r.cell("%.0f", meanTime), r.cellOf("%.0f", runs.max, maxTime), r.cell("%.2f", trials))
			}
			panels = append(panels, plot)
		}
	}
	if o.Plot == "" {
		return t, nil
	}
	return t, os.WriteFile(o.Plot, plot(panels), 0o644)
}

// idealAirtime is the airtime per reading if exactly the ideal splices were recovered.
func idealAirtime(r score.Result) float64 {
	clean := r.Readings - r.NoCleanCopy
	return r.AirtimePerReading * float64(clean-r.CleanMissed+r.Recovered) / float64(clean+r.IdealSplice)
}

// models shows Reweave on every damage model.
func (s study) models() (table, error) {
	t := table{{"damage model", "ideal splicing, %", "`lean` recovers, %", "`strong` recovers, %", "`lean` mark recall, %", "`strong` mark recall, %"}}
	for _, model := range damage.Names() {
		var both [2]pair
		for i, p := range profiles {
			pairs, err := s.measureModel(p, model, reweave)
			if err != nil {
				return nil, err
			}
			both[i] = pairs[0]
		}
		lean, strong := both[0], both[1]
		t = append(t, []string{
			"`" + model + "`", lean.cell("%.0f", idealSplice), lean.cell("%.0f", recovered), strong.cell("%.0f", recovered),
			fmt.Sprintf("%.0f", lean[1].mean(markRecall)), fmt.Sprintf("%.0f", strong[1].mean(markRecall)),
		})
	}
	return t, nil
}

// scenarios shows Reweave on every scenario, with a quarter of receptions noise.
func (s study) scenarios() (table, error) {
	t := table{{"scenario", "profile", "no clean copy, %", "recovered, %", "airtime per reading, worst seed", "mean µs", "mean µs on noise", "longest µs", "risk per reading"}}
	for _, name := range sim.ScenarioNames() {
		for _, p := range profiles {
			all, err := s.measure(p, name, func(sc *sim.Scenario) { sc.Noise = 0.25 }, reweave)
			if err != nil {
				return nil, err
			}
			r := all[0]
			t = append(t, []string{
				"`" + name + "`", "`" + p.String() + "`",
				fmt.Sprintf("%.1f", r.mean(func(r score.Result) float64 { return 100 * float64(r.NoCleanCopy) / float64(r.Readings) })),
				fmt.Sprintf("%.1f", r.mean(recovered)), fmt.Sprintf("%.3f", r.max(airtime)), fmt.Sprintf("%.0f", r.mean(meanTime)),
				fmt.Sprintf("%.0f", r.mean(func(r score.Result) float64 { return r.NoiseMeanMicros })),
				fmt.Sprintf("%.0f", r.max(maxTime)),
				fmt.Sprintf("%.1e", r.mean(func(r score.Result) float64 { return r.RiskPerReading })),
			})
		}
	}
	return t, nil
}
