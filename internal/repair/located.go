package repair

// locatedSlots is the size of locatedBits' hash table, which stays half empty.
const locatedSlots = 1 << 13

// An extra is one or two bits of a chunk; the second may be noBit.
type extra struct {
	hash uint32
	bits [2]uint16
}

const noBit = 0xffff

// checkOf returns the value of chunk k's check in a syndrome or column.
func (c *code) checkOf(v vec, k int) uint64 {
	width := c.spec.ChunkCheckBits
	return v.Lo >> (k * width) & (1<<width - 1)
}

// groupByCheck returns, for each chunk and each value of its check, the bits
// whose flip gives that value.
func (c *code) groupByCheck() [][][]uint16 {
	groups := make([][][]uint16, c.spec.Chunks)
	for k := range groups {
		groups[k] = make([][]uint16, 1<<c.spec.ChunkCheckBits)
	}
	for bit, column := range c.columns {
		k := int(c.chunkOf[bit])
		group := &groups[k][c.checkOf(column, k)]
		*group = append(*group, uint16(bit))
	}
	return groups
}

// locatedBits offers many scattered flips, using the chunk checks to locate
// them. If a chunk has one flip, the value of its check leaves only a few
// suspects, and the suspects of all the marked chunks are solved for at once.
// Up to two extras beyond them, such as a chunk with two flips, are found by
// meeting in the middle, on a hash that is blind to the suspects.
func (s *scatterSearch) locatedBits(least float32) {
	suspects := s.guessed[:0]
	for k, groups := range s.byCheck {
		for _, bit := range groups[s.checkOf(s.view.syndrome, k)] {
			suspects = append(suspects, int(bit))
		}
	}
	s.guessed = suspects
	// Matching thousands of extras with each other takes 24 equations or so.
	if s.view.marks.Count() < 2 || len(suspects)+len(s.unknownPrefix) > min(maxUnknowns, s.equations-24) || s.done() {
		return
	}
	s.resetBasis()
	for i, bit := range suspects {
		s.basis.add(row{s.columns[bit], unit(i)}, 0)
	}
	s.blind.blindTo(&s.basis, s.equations)
	target := s.blind.of(s.view.syndrome)
	s.work += 3000 + 2*len(suspects)*len(suspects) + s.bits*s.solveWork()/2

	s.extras, s.extraSlots = append(s.extras[:0], extra{}), [locatedSlots]uint16{}
	s.meet(extra{bits: [2]uint16{noBit, noBit}}, target, least)
	for bit, column := range s.columns {
		s.blindColumns[bit] = s.blind.of(column)
		if s.blindColumns[bit] != 0 {
			s.meet(extra{s.blindColumns[bit], [2]uint16{uint16(bit), noBit}}, target, least)
		}
	}
	for a := 0; a < s.bits && !s.done(); a++ {
		k := int(s.chunkOf[a])
		for _, b := range s.byCheck[k][s.checkOf(s.view.syndrome.Xor(s.columns[a]), k)] {
			if int(b) >= a {
				break
			}
			if s.blindColumns[a] != 0 && s.blindColumns[b] != 0 {
				s.meet(extra{s.blindColumns[a] ^ s.blindColumns[b], [2]uint16{uint16(a), b}}, target, least)
			}
		}
	}
}

// meet adds an extra to the table, and offers it with each one there that
// completes it.
func (s *scatterSearch) meet(e extra, target uint32, least float32) {
	s.work += 10
	if len(s.extras) >= locatedSlots/2 {
		return
	}
	at := e.hash % locatedSlots
	for s.extraSlots[at] != 0 {
		at = (at + 1) % locatedSlots
	}
	s.extraSlots[at], s.extras = uint16(len(s.extras)), append(s.extras, e)

	want := e.hash ^ target
	for at := want % locatedSlots; s.extraSlots[at] != 0; at = (at + 1) % locatedSlots {
		if other := s.extras[s.extraSlots[at]]; other.hash == want && !s.done() {
			s.offerExtras([4]uint16{e.bits[0], e.bits[1], other.bits[0], other.bits[1]}, least)
		}
	}
}

func (s *scatterSearch) offerExtras(bits [4]uint16, least float32) {
	s.work += 300
	p, r := s.draft(), row{value: s.view.syndrome}
	for _, bit := range bits {
		if bit != noBit {
			p.flip(int(bit))
			r.value = r.value.Xor(s.columns[bit])
		}
	}
	r = s.basis.reduce(r)
	if r.value.IsZero() {
		for i := range ones(r.of) {
			p.flip(s.guessed[i])
		}
		s.offerScattered(p, least)
	}
}
