package repair

import (
	"bytes"
	"crypto/subtle"
	"iter"
	"math/bits"
	"slices"

	"fernmoor.example/reweave/internal/repair/gauss"
)

// A cell is the positions from one anchor to the next: a symbol, or a byte.

// cellPairs tests a syndrome against every pair of a line's cells at once. Each
// pair has a linear hash of one byte that is zero for any damage within the
// pair. The hashes are stored by equation, so that hashing a syndrome for all
// the pairs is a few long XORs.
type cellPairs struct {
	anchors [][2]uint16
	hashes  [][]byte // by check, then by pair
}

func (c *code) pairCells(ln *line) (p cellPairs) {
	pairs := len(ln.anchors) * (len(ln.anchors) - 1) / 2
	p.anchors, p.hashes = make([][2]uint16, 0, pairs), make([][]byte, c.spec.CheckBits())
	var seeing byteHash
	for e := range p.hashes {
		p.hashes[e] = bytes.Repeat([]byte{byte(scramble(e))}, pairs)
		seeing.add(e, byte(scramble(e)))
	}
	addCell := func(b *basis, i int) {
		for _, bit := range ln.cell(i) {
			// The prefix is left out, since it may be unknown.
			b.add(row{value: c.columns[bit].And(c.layout.CheckMask())}, 0)
		}
	}
	for i := range ln.anchors {
		var b basis
		addCell(&b, i)
		ofFirst := b.taken
		for j := range i {
			b.taken = ofFirst
			addCell(&b, j)
			hash := seeing
			for e := range p.hashes {
				if b.taken[e+1] {
					p.hashes[e][len(p.anchors)] ^= hash.blind(b.rows[e+1].value)
				}
			}
			p.anchors = append(p.anchors, [2]uint16{uint16(i), uint16(j)})
		}
	}
	return p
}

// A byteHash is a linear hash of one byte. It has, for each of its bits, the equations whose sum that is.
type byteHash [8]vec

// add changes the hash of equation e.
func (h *byteHash) add(e int, change byte) {
	for k := range ones(vec{Lo: uint64(change)}) {
		h[k] = h[k].Xor(unit(e))
	}
}

// blind makes the hash of v zero, and leaves that of any shorter vec. It returns the change to the hash of v's highest equation.
func (h *byteHash) blind(v vec) (change byte) {
	highest := unit(length(v) - 1)
	for k := range h {
		summed := h[k].And(v)
		odd := uint64(bits.OnesCount64(summed.Lo^summed.Hi) & 1)
		h[k] = h[k].Xor(highest.And(vec{Lo: -odd, Hi: -odd}))
		change |= byte(odd) << k
	}
	return change
}

// cell returns the frame bits of anchor i's cell.
func (ln *line) cell(i int) []uint16 { return ln.bit[ln.anchors[i].from:ln.anchors[i].next] }

// pairSearch looks for two short bursts, in a code that is not roomy.
type pairSearch struct {
	*search
	hashes []byte // of one syndrome, by pair

	system *gauss.Columns
	pivots gauss.Pivots
}

// sieve hashes a syndrome for every pair, and yields those that may explain it until the search is done.
func (s *pairSearch) sieve(byEquation [][]byte, syndrome vec) iter.Seq[int] {
	return func(yield func(int) bool) {
		s.hashes = slices.Grow(s.hashes[:0], len(byEquation[0]))[:len(byEquation[0])]
		clear(s.hashes)
		for e := range ones(syndrome) {
			subtle.XORBytes(s.hashes, s.hashes, byEquation[e])
		}
		s.work += len(s.hashes)
		for at := 0; !s.done(); at++ {
			next := bytes.IndexByte(s.hashes[at:], 0)
			if at += next; next < 0 || !yield(at) {
				return
			}
		}
	}
}

// twoCells offers the pairs of wrong symbols or bytes that explain the view's
// base. With few equations, they are the only two bursts that can be told from
// chance.
func (s *pairSearch) twoCells(least float32) {
	for _, ln := range s.view.lines {
		if !s.common(s.priors.cost(ln.kinds)) {
			continue
		}
		pairs := &ln.cellPairs
		for at := range s.sieve(pairs.hashes, s.view.syndrome.And(s.layout.CheckMask())) {
			s.solveCells(ln, int(pairs.anchors[at][0]), int(pairs.anchors[at][1]), least)
		}
	}
}

func (s *pairSearch) solveCells(ln *line, i, j int, least float32) {
	a, b := &ln.anchors[i], &ln.anchors[j]
	s.work += 10
	if s.view.marks&^(a.starts|b.starts) != 0 {
		return
	}
	s.work += 400
	s.resetBasis()
	for k, bit := range ln.cell(i) {
		s.basis.add(row{s.columns[bit], vec{Lo: 1 << k}}, 0)
	}
	for k, bit := range ln.cell(j) {
		s.basis.add(row{s.columns[bit], vec{Hi: 1 << k}}, 0)
	}
	r := s.basis.reduce(row{value: s.view.syndrome})
	if r.value.IsZero() && r.of.Lo != 0 && r.of.Hi != 0 {
		s.offerTwo(ln, a, vec{Lo: r.of.Lo}, b, vec{Lo: r.of.Hi}, least)
	}
}
