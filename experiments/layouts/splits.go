package main

import (
	"fmt"
	"math"
	"math/rand/v2"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/verify"
)

// A variant changes one thing in a profile's Spec.
type variant struct {
	name   string
	change func(*frame.Spec)
}

func chunks(n, bits int) variant {
	return variant{fmt.Sprintf("%d checks of %d bits", n, bits), func(s *frame.Spec) { s.Chunks, s.ChunkCheckBits = n, bits }}
}

func tag(bits int) variant {
	return variant{fmt.Sprintf("tag of %d bits", bits), func(s *frame.Spec) { s.TagBits = bits }}
}

func folded(bits int) variant {
	return variant{fmt.Sprintf("%d prefix bits folded", bits), func(s *frame.Spec) { s.FoldedAddrBits = bits }}
}

var (
	chosen       = variant{"as chosen", func(*frame.Spec) {}}
	noChecks     = variant{"no chunk checks", func(s *frame.Spec) { s.ChunkCheckBits = 0 }}
	clearCounter = variant{"counter not folded", func(s *frame.Spec) { s.FoldedCounter = false }}
	noFold       = variant{"nothing folded, tag of 56 bits", func(s *frame.Spec) { s.FoldedAddrBits, s.FoldedCounter, s.TagBits = 0, false, 56 }}

	variants = map[frame.Profile][]variant{
		frame.Lean: {
			chosen, noChecks, chunks(2, 1), chunks(8, 1), chunks(2, 2), chunks(4, 2), chunks(4, 3), chunks(8, 2),
			tag(48), tag(50), tag(56), folded(0), folded(7), clearCounter, noFold,
		},
		frame.Strong: {
			chosen, noChecks, chunks(8, 2), chunks(8, 4), chunks(12, 3), chunks(16, 2), chunks(16, 4),
			tag(48), tag(56), folded(0), folded(7), noFold,
		},
	}
)

// format returns the format with v applied to one profile.
func (v variant) format(p frame.Profile) *frame.Format {
	specs := map[frame.Profile]*frame.Spec{frame.Lean: new(frame.LeanSpec()), frame.Strong: new(frame.StrongSpec())}
	v.change(specs[p])
	return must(frame.NewCustomFormat(frame.DefaultReadingLen, *specs[frame.Lean], *specs[frame.Strong]))
}

func (s study) splits() {
	heading("profile", "layout", "bytes model %", "symbols model %", "marks' recall %", "risk in a storm, % of budget", "noise dismissed %", "mean µs")
	for _, p := range profiles {
		for _, v := range variants[p] {
			f := v.format(p)
			cells, calm, stormy := s.fixedModels(f, p, fleet)
			risk := math.Ldexp(float64(stormy.failed), -f.Layout(p).TagBits()) / float64(stormy.sent)
			fmt.Printf("| %v | %s | %s | %.0f | %.1f | %.0f | %d |\n", p, v.name, cells, percent(calm.rightlyMarked, calm.damagedChunks),
				100*risk/verify.RiskPerTransmission, s.dismissed(f, p), calm.mean().Microseconds())
		}
	}
}

// dismissed returns the percentage of foreign frames that Noise recognises.
func (s study) dismissed(f *frame.Format, p frame.Profile) float64 {
	r, solver, l, n := rand.New(rand.NewPCG(s.Seed, 3)), repair.NewSolver(f), f.Layout(p), 0
	for range s.Lost {
		data := randomBytes(r, l.Size())
		if solver.Noise(l, repair.Copy{Frame: data, Marks: l.Marks(data), SF: uint8(7 + r.IntN(6))}, fleet) {
			n++
		}
	}
	return percent(n, s.Lost)
}

// risk shortens lean's tag and leaves its checks alone, so that the solver's
// wrong candidates pass often enough to count.
func (s study) risk() {
	heading("tag bits", "wrong candidates' trials", "wrong deliveries expected", "seen")
	for _, bits := range []int{4, 12, 20} {
		shorter := variant{change: func(s *frame.Spec) { s.Overhead, s.TagBits = s.Overhead-(s.TagBits-bits)/8, bits }}
		trials := make([]trial, 8)
		for i := range trials {
			trials[i] = s.trial(shorter.format(frame.Lean), frame.Lean, "bytes", normal)
			trials[i].seed = 8*s.Seed + uint64(i)
		}
		wrong, tried := 0, 0
		for _, o := range runAll(trials...) {
			wrong, tried = wrong+o.wrong, tried+o.failed+o.wrong
		}
		expected := math.Ldexp(float64(tried), -bits)
		fmt.Printf("| %d | %d | %.1f ± %.1f | %d |\n", bits, tried, expected, math.Sqrt(expected), wrong)
	}
}
