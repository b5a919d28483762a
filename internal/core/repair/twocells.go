package repair

import (
	"bytes"
	"crypto/subtle"
	"slices"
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
	p.hashes = make([][]byte, c.spec.CheckBits())
	var hash linearHash
	for i := range ln.anchors {
		for j := range i {
			var b basis
			for _, k := range [...]int{i, j} {
				for _, bit := range ln.cell(k) {
					// The prefix is left out, since it may be unknown.
					b.add(row{value: c.columns[bit].And(c.layout.CheckMask())}, 0)
				}
			}
			hash.blindTo(&b, len(p.hashes))
			p.anchors = append(p.anchors, [2]uint16{uint16(i), uint16(j)})
			for e := range p.hashes {
				p.hashes[e] = append(p.hashes[e], byte(hash.of(unit(e))))
			}
		}
	}
	return p
}

// cell returns the frame bits of anchor i's cell.
func (ln *line) cell(i int) []uint16 { return ln.bit[ln.anchors[i].from:ln.anchors[i].next] }

// twoCells offers the pairs of wrong symbols or bytes that explain the view's
// base. With few equations, they are the only two bursts that can be told from
// chance.
func (s *search) twoCells(least float32) {
	for _, ln := range s.view.lines {
		if !s.common(s.priors.cost(ln.kinds)) {
			continue
		}
		pairs := &ln.cellPairs
		hashes := slices.Grow(s.pairHashes[:0], len(pairs.anchors))[:len(pairs.anchors)]
		clear(hashes)
		s.pairHashes = hashes
		for e := range ones(s.view.syndrome.And(s.layout.CheckMask())) {
			subtle.XORBytes(hashes, hashes, pairs.hashes[e])
		}
		s.work += len(hashes)
		for at := 0; !s.done(); at++ {
			next := bytes.IndexByte(hashes[at:], 0)
			if next < 0 {
				break
			}
			at += next
			s.solveCells(ln, int(pairs.anchors[at][0]), int(pairs.anchors[at][1]), least)
		}
	}
}

func (s *search) solveCells(ln *line, i, j int, least float32) {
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
