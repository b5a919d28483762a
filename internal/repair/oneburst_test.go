package repair

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
)

// naiveBursts returns the bursts on a line that oneBurst should offer, by plain
// elimination at every start, and trying every solution.
func naiveBursts(s *search, ln *line) (found []pattern) {
	const longest = 42
	for from := range s.bits {
		var free []vec
		s.resetBasis()
		for i := range min(longest, s.bits-from) {
			if r, kept := s.basis.add(row{s.columns[ln.bit[from+i]], unit(i)}, 0); !kept {
				free = append(free, r.of)
			}
		}
		r := s.basis.reduce(row{value: s.view.syndrome})
		for choice := 0; r.value.IsZero() && choice < 1<<len(free); choice++ {
			flips := r.of
			for i := range onesOf([]uint64{uint64(choice)}) {
				flips = flips.Xor(free[i])
			}
			if lowest(flips) != 0 {
				continue
			}
			odds := s.view.evidence - s.priors.cost(ln.kinds) - ln.burstCost(from, from+length(flips)-1)
			if odds < s.least-s.priors.bestGain {
				continue
			}
			p := s.view.base
			ln.flip(&p, &anchor{from: from}, flips)
			// A symbol that might have changed the address is judged as if it had.
			blind := from < ln.addressEnd && odds+s.movedGain < s.least
			if !blind && s.worth(s.bytesOf(&p), odds) >= s.least {
				found = append(found, p)
			}
		}
	}
	return found
}

func TestOneBurstListsWhatPlainEliminationDoes(t *testing.T) {
	solver, compared := NewSolver(frame.Default()), 0
	property := func(t *rapid.T) {
		c := Copy{Frame: rapid.SliceOfN(rapid.Byte(), 55, 55).Draw(t, "frame"), SF: rapid.Uint8Range(7, 12).Draw(t, "sf"), Counters: NoMeters()}
		for range rapid.IntRange(1, 3).Draw(t, "meters") {
			c.Counters.Add(rapid.Uint32().Draw(t, "next"))
		}
		// The top three bits are in the clear, and most copies have them right.
		hints := Hints{AddrMask: ^(^frame.DevAddr(0) >> rapid.IntRange(5, 7).Draw(t, "hinted")), AddrBits: frame.Default().Layout(frame.Lean).Addr(c.Frame)}
		solver.begin(frame.Default().Layout(frame.Lean), []Copy{c}, hints)
		s := &solver.search.search
		s.follow(Full, math.MaxInt32)
		s.viewCopy(0)
		solver.search.burst.oneBurst()
		if s.done() {
			return
		}
		for _, want := range naiveBursts(s, s.view.lines[rapid.IntRange(0, 1).Draw(t, "line")]) {
			compared++
			if !slices.ContainsFunc(s.offered[:len(s.offers)], func(p pattern) bool { return s.same(&p, &want) }) {
				t.Fatalf("%x was left out", s.bytesOf(&want))
			}
		}
	}
	rapid.Check(t, property)
	for i := 1; i < 5 && testing.Short(); i++ { // rapid then draws a fifth of its cases, which may be too few
		rapid.Check(t, property)
	}
	if compared < 20 {
		t.Errorf("only %d bursts were compared", compared)
	}
}
