package repair

import (
	"cmp"
	"math/bits"
	"slices"

	"fernmoor.example/reweave/frame"
)

// A view is a starting point for solving: one frame, and other frames whose
// disagreements with it say where it may be wrong, and how.
type view struct {
	base     pattern
	syndrome vec // what the flips must add up to
	marks    frame.Marks
	evidence float32 // what explaining the syndrome is worth
	counter  uint8
	counters *Counters // at its address, if a copy shows that
	lines    []*line   // for its spreading factor, likeliest first
	others   []pattern
}

// A swap is one unknown: whether to take a stretch of another frame in place of
// the base. It flips the positions search.differs[from:to].
type swap struct{ from, to int }

// maxDiffers bounds the disagreements that a view keeps.
const maxDiffers = 2048

func (s *search) setView(base *pattern, sf uint8) {
	v := &s.view
	copy(v.base[:s.words], base[:])
	v.others, v.lines, v.counters = v.others[:0], append(v.lines[:0], s.linesAt(sf)...), nil
	slices.SortStableFunc(v.lines, func(a, b *line) int { return cmp.Compare(s.priors.cost(a.kinds), s.priors.cost(b.kinds)) })
	data := s.bytesOf(base)
	v.syndrome, v.counter = s.syndromeOf(base), uint8(s.layout.Counter(data))
	for i, addr := 0, s.layout.NwkAddr(data); i < len(s.copies); i++ {
		if s.shown[i] == addr && s.copies[i].Counters.known {
			v.counters = &s.copies[i].Counters
		}
	}
	v.marks = s.marks(v.syndrome)
	v.evidence = s.evidence(v.marks) - float32(len(s.unknownPrefix))
	s.work += 200
}

func (s *search) syndromeOf(p *pattern) vec {
	return s.compact(s.layout.Syndrome(s.bytesOf(p))).Xor(s.prefix)
}

// bytesOf returns p as a frame, which is valid until the next call.
func (s *search) bytesOf(p *pattern) []byte { return p.appendBytes(s.scratch[:0], s.layout.Size()) }

func (s *search) addOther(p *pattern) {
	if v := &s.view; !s.same(p, &v.base) && !slices.ContainsFunc(v.others, func(o pattern) bool { return s.same(p, &o) }) {
		v.others = append(v.others, *p)
	}
}

func (s *search) same(a, b *pattern) bool { return slices.Equal(a[:s.words], b[:s.words]) }

func (s *search) distance(a, b *pattern) (n int) {
	for w := range s.words {
		n += bits.OnesCount64(a[w] ^ b[w])
	}
	return n
}

// viewCopy looks at one copy alone.
func (s *search) viewCopy(i int) { s.setView(&s.heard[i], s.copies[i].SF) }

// viewCopies looks at a base, with every copy as another opinion.
func (s *search) viewCopies(base *pattern) {
	s.setView(base, s.copies[0].SF)
	for i := range s.copies {
		s.addOther(&s.heard[i])
	}
}

// vote returns the bitwise majority. Of an even number of copies, the worst has
// no vote.
func (s *search) vote() *pattern {
	n := len(s.copies) - 1 + len(s.copies)%2
	for w := range s.words {
		var atLeast [MaxCopies/2 + 2]uint64 // the bits set in at least so many copies
		atLeast[0] = ^uint64(0)
		for i := range n {
			for k := len(atLeast) - 1; k > 0; k-- {
				atLeast[k] |= atLeast[k-1] & s.heard[i][w]
			}
		}
		s.voted[w] = atLeast[(len(s.copies)+1)/2]
	}
	s.work += 40 * len(s.copies)
	return &s.voted
}

// viewAgreement looks at three or more copies after settling every byte on
// which, with radius bytes either side, more copies agree than on any rival.
// Independent damage rarely agrees, so only the places where most copies are
// damaged are left to solve for.
func (s *search) viewAgreement(radius int) {
	size, n := s.layout.Size(), len(s.copies)
	var support [MaxCopies][frame.MaxSize]uint8
	for i, a := range s.copies {
		copy(s.settled[i][:], a.Frame)
		for j, b := range s.copies[:i] {
			agreed := radius // bytes in a row, counting those beyond the edges
			for at := range size + radius {
				agreed++
				if at < size && a.Frame[at] != b.Frame[at] {
					agreed = 0
				}
				if agreed > 2*radius {
					support[i][at-radius]++
					support[j][at-radius]++
				}
			}
		}
	}
	for at := range size {
		best, tied := 0, false
		for i := 1; i < n; i++ {
			if more := int(support[i][at]) - int(support[best][at]); more > 0 {
				best, tied = i, false
			} else if more == 0 && s.copies[i].Frame[at] != s.copies[best].Frame[at] {
				tied = true
			}
		}
		for i := range n {
			if !tied || support[i][at] < support[best][at] {
				s.settled[i][at] = s.copies[best].Frame[at]
			}
		}
	}
	var p pattern
	for i := range n {
		p.load(s.settled[i][:size])
		if i == 0 {
			s.setView(&p, s.copies[0].SF)
		}
		s.addOther(&p)
	}
	s.work += n * n * size
}

// A cut says how disagreement is divided into swaps. Finer swaps can undo more,
// but each takes an equation.
type cut int

const (
	byRun cut = iota
	byByte
	byBit
)

// findSwaps lists where on ln the view's other frames differ from its base. It
// gives up, and reports false, at more than most swaps.
func (s *search) findSwaps(ln *line, cut cut, most int) bool {
	most = min(most, maxUnknowns)
	s.swaps, s.swapSums, s.differs, s.sums = s.swaps[:0], s.swapSums[:0], s.differs[:0], append(s.sums[:0], vec{})
	s.counterSums = append(s.counterSums[:0], 0)
	for i := 0; i < len(s.view.others) && len(s.swaps) <= most; i++ {
		var onLine pattern
		s.project(&onLine, ln, &s.view.base, &s.view.others[i])
		from, end := len(s.differs), 0
		for pos := range onesOf(onLine[:s.words]) {
			if len(s.differs) == maxDiffers || len(s.swaps) > most {
				break
			}
			u := ln.unitAt[pos]
			if cut == byBit || cut == byByte && pos/8 != (end-1)/8 || int(ln.start[u])-end >= ln.gap {
				from = s.closeSwap(from)
			}
			end = int(ln.start[u+1])
			s.differs = append(s.differs, uint16(pos))
			s.counterSums = append(s.counterSums, s.counterSums[len(s.counterSums)-1]^ln.counters[pos])
			s.sums = append(s.sums, s.sums[len(s.sums)-1].Xor(s.columns[ln.bit[pos]]))
		}
		s.closeSwap(from)
	}
	s.work += 100 + 12*len(s.differs)
	return len(s.swaps) <= most
}

// closeSwap ends the swap that starts at from, unless it is empty or a repeat,
// and returns where the next one starts.
func (s *search) closeSwap(from int) int {
	w := swap{from, len(s.differs)}
	if sum := s.sumOf(w); from < w.to && !slices.Contains(s.swapSums, sum) {
		s.swaps, s.swapSums = append(s.swaps, w), append(s.swapSums, sum)
		s.work += len(s.swaps)
	}
	return w.to
}

func (s *search) sumOf(w swap) vec { return s.sums[w.from].Xor(s.sums[w.to]) }

// project sets in dst, which must be empty, the positions on ln at which a and
// b differ.
func (s *search) project(dst *pattern, ln *line, a, b *pattern) {
	for w := range s.words {
		diff := a[w] ^ b[w]
		if ln.isBits() {
			dst[w] = diff
			continue
		}
		for i := range onesOf([]uint64{diff}) {
			dst.flip(int(ln.pos[64*w+i]))
		}
	}
}
