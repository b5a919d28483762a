package verify

import (
	"math"

	"fernmoor.example/reweave/frame"
)

// Depth is one part of a frame's Window and Thorough FarSearch, from 0 up. The parts make each of those guesses once, and
// the shallow ones are both the cheapest and the likeliest to find a counter.
type Depth int

// depthEnds has the wrap at which each but the last ends: 8,192 counters on, 32,768, 131,072 and a million.
var depthEnds = [...]int64{32, 128, 512, farWraps}

// Depths is their number. The last has the rest for a counter that nobody knows, and the Remote ways.
const Depths = Depth(len(depthEnds) + 1)

// IsLikely reports whether a meter can get so far in about a year of readings.
func (d Depth) IsLikely() bool { return d <= 1 }

// DepthSearch makes one Depth's guesses for a frame with a tag, a few at a time.
type DepthSearch struct {
	Depth Depth
	// MostWraps is as for a FarSearch.
	MostWraps int
	far       FarSearch
	begun     bool
}

// StepFromSavings goes on with a search for about so many trials, or makes none unless the surplus
// can pay for them all. No station is charged. The result is Starved if guesses are left.
func (b *Budget) StepFromSavings(s *DepthSearch, l *frame.Layout, data []byte, meters []Meter, work int) (_ Result, paid bool) {
	p := payer{totals: &b.totals, cost: b.trialRisk(l)}
	if b.surplus.far < float64(mostTrialsAStep(meters, work))*p.cost {
		return Result{Starved: true}, false
	}
	r := s.step(l, data, meters, work)
	b.surplus.far -= p.count(r.Failed)
	return r, true
}

func (s *DepthSearch) step(l *frame.Layout, data []byte, meters []Meter, work int) Result {
	if s.begun {
		return s.far.Step(l, data, meters, work)
	}
	from, to := int64(0), int64(math.MaxInt32)
	if s.MostWraps > 0 {
		to = int64(s.MostWraps)
	}
	last := s.Depth == Depths-1
	if s.Depth > 0 {
		from = depthEnds[s.Depth-1]
	}
	if !last {
		to = min(to, depthEnds[s.Depth])
	}
	s.far, s.begun = FarSearch{MostWraps: int(to), Thorough: true, wraps: from, sparesRemote: !last}, true
	switch {
	case s.Depth == 0:
		r := Try(l, data, meters, Window, math.MaxInt)
		r.Starved, r.OnlyMIC = !r.OK, false // which was counted when the Window was first tried
		return r
	case from >= to && last:
		s.far.wraps, s.far.remote = 0, true
	}
	return Result{Starved: from < to || last}
}
