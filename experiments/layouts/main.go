// Command layouts measures the real encoder and solver with other splits of a
// frame's spare bits, and checks the risk formula with shortened tags. It prints
// Markdown tables.
//
//	go run ./experiments/layouts [--lost N] [--seed N] TABLE...
package main

import (
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/repair"
)

// The shares of copies that are damaged.
const normal, storm = 0.12, 0.60

type study struct {
	Tables []string `arg:"" enum:"splits,marks,models,lengths,hints,risk,misses" help:"Tables to print: ${enum}."`
	Lost   int      `default:"20000" help:"Transmissions with no clean copy behind each figure."`
	Seed   uint64   `default:"1"`
}

func main() {
	var s study
	kong.Parse(&s)
	tables := map[string]func(){
		"splits": s.splits, "marks": s.marks, "models": s.models, "lengths": s.lengths, "hints": s.hints, "risk": s.risk,
		"misses": s.misses,
	}
	for _, name := range s.Tables {
		tables[name]()
	}
}

var profiles = []frame.Profile{frame.Lean, frame.Strong}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s study) trial(f *frame.Format, p frame.Profile, model string, damaged float64) trial {
	return trial{f, p, must(damage.ByName(model)), damaged, fleet, s.Lost, s.Seed}
}

func runAll(trials ...trial) []outcome {
	outcomes := make([]outcome, len(trials))
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i, t := range trials {
		g.Go(func() error {
			outcomes[i] = t.run()
			return nil
		})
	}
	_ = g.Wait() // no trial fails
	return outcomes
}

func heading(columns ...string) {
	fmt.Printf("\n| %s |\n|%s\n", strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
}

func percent(part, whole int) float64 { return 100 * float64(part) / float64(max(1, whole)) }

func (o outcome) share() float64 { return percent(o.recovered, o.lost) }

func (o outcome) mean() time.Duration {
	var sum time.Duration
	for _, t := range o.times {
		sum += t
	}
	return sum / time.Duration(o.lost)
}

// fixedModels runs the two fixed damage models, normally and in a storm, and
// returns their cells and the outcomes for bytes.
func (s study) fixedModels(f *frame.Format, p frame.Profile, hints repair.Hints) (cells string, calm, stormy outcome) {
	trials := []trial{
		s.trial(f, p, "bytes", normal), s.trial(f, p, "bytes", storm),
		s.trial(f, p, "symbols", normal), s.trial(f, p, "symbols", storm),
	}
	for i := range trials {
		trials[i].hints = hints
	}
	o := runAll(trials...)
	return fmt.Sprintf("%.1f / %.1f | %.1f / %.1f", o[0].share(), o[1].share(), o[2].share(), o[3].share()), o[0], o[1]
}

func (s study) marks() {
	heading("profile", "model", "precision %", "recall %")
	for _, p := range profiles {
		for _, name := range damage.Names() {
			o := s.trial(frame.Default(), p, name, normal).run()
			fmt.Printf("| %v | %s | %.1f | %.1f |\n", p, name, percent(o.rightlyMarked, o.marked), percent(o.rightlyMarked, o.damagedChunks))
		}
	}
}

func (s study) models() {
	heading("profile", "model", "normal / storm %", "1 copy", "2", "3 or more", "by Quick", "candidates", "mean µs", "p99 µs")
	for _, p := range profiles {
		var trials []trial
		for _, name := range damage.Names() {
			trials = append(trials, s.trial(frame.Default(), p, name, normal), s.trial(frame.Default(), p, name, storm))
		}
		outcomes := runAll(trials...)
		for i, name := range damage.Names() {
			calm, stormy := outcomes[2*i], outcomes[2*i+1]
			by := func(n int) float64 { return percent(stormy.byCopies[n], stormy.lostByCopies[n]) }
			fmt.Printf("| %v | %s | %.1f / %.1f | %.0f | %.0f | %.0f | %.0f | %.1f | %d | %d |\n",
				p, name, calm.share(), stormy.share(), by(1), by(2), by(3), percent(calm.byQuick, calm.lost),
				float64(calm.candidates)/float64(calm.lost), calm.mean().Microseconds(), calm.times[calm.lost*99/100].Microseconds())
		}
	}
}

func (s study) lengths() {
	heading("profile", "reading bytes", "bytes model %", "symbols model %", "mean µs")
	for _, p := range profiles {
		for _, n := range []int{8, 20, 40, 100, frame.MaxReadingLen} {
			cells, calm, _ := s.fixedModels(must(frame.NewFormat(n)), p, fleet)
			fmt.Printf("| %v | %d | %s | %d |\n", p, n, cells, calm.mean().Microseconds())
		}
	}
}

func (s study) hints() {
	heading("profile", "prefix bits known", "bytes model %", "symbols model %")
	for _, p := range profiles {
		for _, known := range []int{7, 5, 3, 0} {
			mask := ^(^frame.DevAddr(0) >> known)
			cells, _, _ := s.fixedModels(frame.Default(), p, repair.Hints{AddrMask: mask, AddrBits: prefix & mask})
			fmt.Printf("| %v | %d | %s |\n", p, known, cells)
		}
	}
}
