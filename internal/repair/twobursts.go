package repair

import (
	"math/bits"

	"fernmoor.example/reweave/frame"
)

// maxShorter bounds the window of the shorter of two bursts.
const maxShorter = 40

// A pass of the two-burst search tries some of the pairs of starting anchors.
type pass struct {
	// A coarse pass takes every other anchor, and a fine one the pairs that this
	// leaves. A window that starts early still finds its burst, if there are
	// equations to spare.
	coarse bool
	// unmarked is how many of the two windows start outside the marked chunks.
	unmarked int
}

// The passes, from the most finds for the work to the fewest.
var (
	likelyPasses = []pass{{true, 0}}
	otherPasses  = []pass{{true, 1}, {false, 0}, {false, 1}, {true, 2}, {false, 2}}
)

// twoBursts offers the pairs of bursts that explain the view's base. An anchor
// solves for the longer burst, whatever its length, and elimination for the
// shorter.
func (t *twoBurstSearch) twoBursts(passes []pass, least float32) {
	t.least = least
	for _, p := range passes {
		for _, t.ln = range t.view.lines {
			if t.common(t.priors.cost(t.ln.kinds)) {
				t.run(p)
			}
		}
	}
}

type twoBurstSearch struct {
	*search
	ln     *line
	least  float32
	total  int // the longest that the two windows can usefully be together
	starts []start

	a *anchor // of the longer burst
	// The syndrome, and the unknown prefix bits, in a's top coordinates.
	syndromeTop uint64
	prefixTops  [frame.PrefixBits]uint64
}

func (t *twoBurstSearch) run(p pass) {
	ln, stride := t.ln, 1
	if p.coarse {
		stride = 2
	}
	t.total = t.reach()
	if chunkBits := t.bits / t.spec.Chunks; t.view.marks.Count() > 4+t.total/chunkBits || t.done() {
		return
	}
	starts := t.starts[:0]
	for i := 0; i < len(ln.anchors); i += stride {
		if start := t.start(i, stride); start.unmarked <= p.unmarked {
			starts = append(starts, start)
		}
	}
	t.starts = starts
	t.work += 15 * len(ln.anchors)

	for _, longer := range starts {
		t.a = nil
		a := &ln.anchors[longer.anchor]
		var needed frame.Marks
		room := -1
		t.work += 3 * len(starts)
		for _, shorter := range starts {
			if longer.unmarked+shorter.unmarked != p.unmarked || longer.anchor == shorter.anchor ||
				!p.coarse && (longer.anchor|shorter.anchor)%2 == 0 {
				continue
			}
			if room < 0 || needed != shorter.misses {
				needed, room = shorter.misses, max(0, t.total-a.needs(shorter.misses))
			}
			b := &ln.anchors[shorter.anchor]
			n := min(shorter.window, room)
			if b.from < a.from {
				n = min(n, a.from-b.from)
			}
			if n < b.next-b.from {
				continue
			}
			if t.done() {
				return
			}
			t.solve(a, b, n)
		}
	}
}

// A start is an anchor as the start of either burst.
type start struct {
	anchor   int
	unmarked int         // 1 if it starts in no marked chunk
	window   int         // its length, for the shorter burst
	misses   frame.Marks // the marked chunks that such a window cannot touch
}

func (t *twoBurstSearch) start(i, stride int) start {
	ln, b := t.ln, &t.ln.anchors[i]
	s := start{anchor: i, window: min(maxShorter, b.size)}
	if end := b.from + s.window; end < t.bits {
		s.window = int(ln.start[ln.unitAt[end]]) - b.from
	}
	if (b.starts|ln.anchors[min(i+stride, len(ln.anchors))-1].starts)&t.view.marks == 0 {
		s.unmarked = 1
	}
	for k := range onesOf([]uint64{uint64(t.view.marks)}) {
		if int(b.chunks[k]) > s.window {
			s.misses |= 1 << k
		}
	}
	return s
}

// solve eliminates the first n positions of b one by one, always clearing the
// highest coordinate. After each, what is left of the syndrome is the shortest
// burst at a that completes it, so one elimination tries every split of the
// length between the two.
//
// The longer burst takes care of the low coordinates, so a row is one word: the
// top 64. A coordinate that has been cleared everywhere is reused to record
// whether its pivot's unknown is part of the row.
func (t *twoBurstSearch) solve(a, b *anchor, n int) {
	free := len(t.unknownPrefix)
	if t.a != a {
		t.a, t.syndromeTop = a, a.top(a.solve(t.view.syndrome))
		for i, v := range t.unknownPrefix {
			t.prefixTops[i] = a.top(a.solve(v))
		}
		t.work += (free + 1) * t.solveWork()
	}
	var buffer [frame.PrefixBits + maxShorter + 1]uint64
	rows := append(append(append(buffer[:0], t.prefixTops[:free]...), a.tops[b.from:b.from+n]...), t.syndromeTop)
	n += free
	t.work += 30 + 5*n + n*n/2

	var cleared, judged uint64
	var unknownAt [64]uint8
	for i := range n {
		value := rows[i] &^ cleared
		if value == 0 {
			continue
		}
		up := uint(bits.LeadingZeros64(value)) & 63
		at := uint64(1) << (63 - up)
		pivot, rest := rows[i]^at, rows[i+1:]
		for j, r := range rest {
			rest[j] = r ^ pivot&uint64(int64(r<<up)>>63)
		}
		cleared, unknownAt[63-up] = cleared|at, uint8(i)

		left, chosen := rows[n]&^cleared, rows[n]&cleared
		longer := a.topFrom + bits.Len64(left)
		if chosen != judged && (left == 0 || longer+i+1-free <= t.total && longer <= a.size) {
			judged = chosen
			t.judge(b, chosen, &unknownAt)
		}
	}
}

// judge offers a solution of solve, if its bursts are short enough.
func (t *twoBurstSearch) judge(b *anchor, chosen uint64, unknownAt *[64]uint8) {
	t.work += 40 + 3*bits.OnesCount64(chosen) + t.solveWork()
	ln, a, rest, free := t.ln, t.a, t.view.syndrome, len(t.unknownPrefix)
	var shorter vec
	for at := range onesOf([]uint64{chosen}) {
		if i := int(unknownAt[at]); i < free {
			rest = rest.Xor(t.unknownPrefix[i])
		} else {
			rest = rest.Xor(t.columns[ln.bit[b.from+i-free]])
			shorter.Lo |= 1 << (i - free)
		}
	}
	longer := a.solve(rest)
	if longer.IsZero() || shorter.IsZero() || length(longer) > a.size {
		return
	}
	t.offerTwo(ln, a, longer, b, shorter, t.least)
}

// offerTwo offers a burst at a together with one at b, if the odds are at least
// least.
func (s *search) offerTwo(ln *line, a *anchor, first vec, b *anchor, second vec, least float32) {
	if odds := s.view.evidence - s.priors.cost(ln.kinds) - laterBurstCost - ln.costAt(a, first) - ln.costAt(b, second); odds >= least {
		p := s.draft()
		ln.flip(p, a, first)
		ln.flip(p, b, second)
		if s.equations <= counterAt || s.roomy() || s.passes(p) { // twoRuns leaves some out
			s.offer(odds)
		}
	}
}
