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
	once   sync.Once
	cells  [][3]uint8
	chunks []frame.Marks
	hashes [64][]byte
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
		t.cells, t.chunks = append(t.cells, [3]uint8(cells)), append(t.chunks, chunks)
		b.appendHash(&t.hashes)
		return
	} else if len(cells) > 0 {
		from = int(cells[len(cells)-1]) + 2
	}
	var more wordBasis
	for i := from; i < len(ln.anchors); i++ {
		a := &ln.anchors[i]
		more = *b
		for _, column := range ln.runPairs.columns[a.from:a.next] {
			more.add(column, 0)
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
		for at := range s.sieve(t.hashes[:], vec{Lo: syndrome}) {
			if s.view.marks&^t.chunks[at] == 0 {
				s.solveTriple(ln, t.cells[at], syndrome, least)
			}
		}
	})
}

func (s *pairSearch) solveTriple(ln *line, cells [3]uint8, syndrome uint64, least float32) {
	var b wordBasis
	n := 0
	for _, i := range cells {
		for _, column := range ln.runPairs.columns[ln.anchors[i].from:ln.anchors[i].next] {
			b.add(column, 1<<n)
			n++
		}
	}
	s.work += n * n
	left, flips := b.reduce(syndrome, 0)
	if left != 0 {
		return
	}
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
