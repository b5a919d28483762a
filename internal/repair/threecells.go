package repair

import (
	"math/bits"
	"sync"

	"fernmoor.example/reweave/frame"
)

// Noise and fast fading spoil a few symbols far apart. With the counter supposed, as for two runs, three can be solved for.

const (
	// triplesBytes is the longest frame that is searched for them. The triples grow with the cube of its length.
	triplesBytes = 64
	// triplesRarest is the highest cost of lone symbols in the network's damage at which they are.
	triplesRarest = 3
)

// triples is runPairs for every three symbols of which no two are neighbours. It is built when first needed.
type triples struct {
	once sync.Once
	sets cellSets[[3]uint8]
}

func (c *code) hasTriples(ln *line) bool {
	return c.hasRuns() && c.layout.Size() <= triplesBytes && ln.kinds[0] == headedSymbols
}

func (t *triples) need(c *code, ln *line) {
	ln.runPairs.need(c, ln)
	t.once.Do(func() { t.extend(ln, new(wordBasis), nil, 0) })

}

// extend adds the triples that begin with some cells, whose columns b has.
func (t *triples) extend(ln *line, b *wordBasis, cells []uint8, chunks frame.Marks) {
	from := 0
	if len(cells) == 3 {
		t.sets.add([3]uint8(cells), chunks, b)
		return
	} else if len(cells) > 0 {
		from = int(cells[len(cells)-1]) + 2
	}
	var more wordBasis
	for i := from; i < len(ln.anchors); i++ {
		a := &ln.anchors[i]
		more = *b
		for _, column := range ln.runPairs.columns[a.from:a.next] {
			more.add(column)
		}
		t.extend(ln, &more, append(cells, uint8(i)), chunks|a.starts)
	}
}

// threeCells offers the three lone symbols that explain the view's base, if it has the next counter of a meter at its address.
func (s *pairSearch) threeCells() {
	if s.priors.costs[loneSymbols] > triplesRarest {
		return
	}
	s.supposing(s.hasTriples, func(ln *line, syndrome uint64, least float32) {
		t := &ln.triples
		t.need(s.code, ln)
		t.sets.sieve(s, syndrome, func(cells [3]uint8) { s.solveTriple(ln, cells, syndrome, least) })
	})
}

func (s *pairSearch) solveTriple(ln *line, cells [3]uint8, syndrome uint64, least float32) {
	var runs [len(cells)]run
	for k, i := range cells {
		runs[k] = run{uint16(i), uint16(i) + 1}
	}
	flips, n, ok := s.solveFor(ln, syndrome, runs[:]...)
	if s.work += n * n / 3; !ok {
		return
	}
	s.work += n * n
	p, wrong := s.draft(), wrongSymbols{count: len(cells)}
	for _, i := range cells {
		width := len(ln.cell(int(i)))
		value := flips & (1<<width - 1)
		ln.flip(p, &ln.anchors[i], vec{Lo: value})
		wrong.values, flips = wrong.values+valueCost(width, bits.OnesCount64(value)), flips>>width
	}
	if odds := s.view.evidence - s.priors.costs[loneSymbols] - ln.loneCost(wrong); odds >= least && (s.equations <= counterAt || s.passes(p)) {
		s.offer(odds)
	}
}
