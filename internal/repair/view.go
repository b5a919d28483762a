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
