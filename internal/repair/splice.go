package repair

import (
	"bytes"
	"cmp"
	"slices"

	"fernmoor.example/reweave/frame"
)

// How many splices each effort reaches.
const quickSplices, fullSplices = 128, 2048

// version is one of the different values that the copies give a chunk.
type version struct {
	copy   int
	cost   int            // votes short of the chunk's best version
	change frame.Syndrome // of using it in place of the best version
}

// splicer tries combinations of the copies' unmarked chunks, in order of how
// many votes they overrule.
type splicer struct {
	layout   *frame.Layout
	copies   []Copy
	versions [frame.MaxChunks][]version
	reach    [frame.MaxChunks + 1]int // the most that chunks k and up can cost
	choice   [frame.MaxChunks]int
	frame    [frame.MaxSize]byte

	tried, limit int
}

// run yields the intact frames among the first limit splices, each with its
// place in that order, and returns the work done.
func (s *splicer) run(l *frame.Layout, copies []Copy, limit int, yield func([]byte, int) bool) (work int) {
	s.layout, s.copies, s.tried, s.limit = l, copies, 0, limit
	s.reach[l.Chunks()] = 0
	for k := l.Chunks() - 1; k >= 0; k-- {
		s.collect(k)
		if len(s.versions[k]) == 0 {
			return 100 * len(copies)
		}
		s.choice[k] = s.versions[k][0].copy
		s.reach[k] = s.reach[k+1] + s.versions[k][len(s.versions[k])-1].cost
	}
	best := l.Syndrome(s.assemble())
	for cost := 0; cost <= s.reach[0] && s.tried < limit; cost++ {
		s.walk(0, cost, best, yield)
	}
	return 200*len(copies) + 15*s.tried
}

// collect lists chunk k's unmarked versions, best first.
func (s *splicer) collect(k int) {
	from, to := s.layout.Chunk(k)
	chunk := func(i int) []byte { return s.copies[i].Frame[from:to] }
	versions := s.versions[k][:0]
	for i, c := range s.copies {
		if c.Marks.Has(k) {
			continue
		}
		at := slices.IndexFunc(versions, func(v version) bool { return bytes.Equal(chunk(v.copy), chunk(i)) })
		if at < 0 {
			at, versions = len(versions), append(versions, version{copy: i})
		}
		versions[at].cost--
	}
	slices.SortStableFunc(versions, func(a, b version) int { return cmp.Compare(a.cost, b.cost) })
	for i := len(versions) - 1; i >= 0; i-- {
		v := &versions[i]
		v.cost -= versions[0].cost
		for at, b := range chunk(v.copy) {
			v.change = v.change.Xor(s.layout.ByteColumn(from+at, b^chunk(versions[0].copy)[at]))
		}
	}
	s.versions[k] = versions
}

// walk tries the choices for chunks k and up that cost exactly cost.
func (s *splicer) walk(k, cost int, syndrome frame.Syndrome, yield func([]byte, int) bool) {
	if k == s.layout.Chunks() {
		s.tried++
		if syndrome.And(s.layout.CheckMask()).IsZero() && !yield(s.assemble(), s.tried) {
			s.limit = 0
		}
		return
	}
	for _, v := range s.versions[k] {
		if rest := cost - v.cost; rest >= 0 && rest <= s.reach[k+1] && s.tried < s.limit {
			s.choice[k] = v.copy
			s.walk(k+1, rest, syndrome.Xor(v.change), yield)
		}
	}
}

func (s *splicer) assemble() []byte {
	for k := range s.layout.Chunks() {
		from, to := s.layout.Chunk(k)
		copy(s.frame[from:to], s.copies[s.choice[k]].Frame[from:to])
	}
	return s.frame[:s.layout.Size()]
}
