package repair

import "fernmoor.example/reweave/frame"

// majority makes the views in which copies outvote one another.
type majority struct {
	*search
	voted   pattern
	settled [MaxCopies][frame.MaxSize]byte
}

// vote returns the bitwise majority. Of an even number of copies, the worst has
// no vote.
func (s *majority) vote() *pattern {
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
func (s *majority) viewAgreement(radius int) {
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

// viewGroup looks at all the copies in the way most likely to work.
func (s *majority) viewGroup() {
	if len(s.copies) == 2 {
		s.viewCopies(&s.heard[0])
	} else {
		s.viewAgreement(0)
	}
}
