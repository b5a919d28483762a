package trellis

import "math/bits"

// A failed trial costs nothing if its body was right and the true MIC is near a copy's, as verify.Near has it.
// nearness is a little stricter, since it looks at whole nibbles, and at one copy at a time.
type nearness struct {
	nibbles int // at the start of the MIC, at its end or at the CRC's end, that suffice if they are right
	bits    int // that may be wrong anywhere in the MIC
}

const mostNearBits = 8

// nearnessAmong is for so many different copies, among which the verifier shares out its tests.
func nearnessAmong(copies int) nearness {
	switch copies {
	case 1:
		return nearness{2, mostNearBits}
	case 2:
		return nearness{3, 7}
	}
	return nearness{3, 6}
}

// farWeights are those of the paths to a node that have failed every test so far: by whether
// the present test has yet to see a wrong nibble, and by their wrong bits.
type farWeights [2][mostNearBits + 2]float32

// far returns the weight of the paths from some nodes at the start of the MIC on which it is not near a copy's.
func (s *Solver) far(g *graph, starts []start, heard []uint8, near nearness) (far float32) {
	const micNibbles, allNibbles = 2 * micLen, 2 * (micLen + crcLen)
	first := 2 * (s.size - micLen)
	base, end := g.columns[first], len(heard)-first
	s.weights = append(s.weights[:0], make([]farWeights, int32(len(g.nodes))-base)...)
	for _, at := range starts {
		s.weights[at.node-base][1][0] += at.weight
	}
	for n := range end {
		// A test that begins here finds every path yet to fail it. One that has ended drops those that passed.
		begins, ended := n == micNibbles-near.nibbles || n == allNibbles-near.nibbles, n == near.nibbles || n == micNibbles
		for i := g.columns[first+n]; i < g.columns[first+n+1]; i++ {
			from := s.weights[i-base]
			if ended {
				clear(from[1][:])
			} else if begins {
				from[0], from[1] = from[1], from[0]
			}
			var either [len(from[0])]float32
			for count := range either {
				either[count] = from[0][count] + from[1][count]
			}
			if sum(either[:]) == 0 {
				continue
			}
			for _, e := range g.edges[g.nodes[i].first:g.nodes[i].end] {
				to, wrong := &s.weights[e.to-base], bits.OnesCount8(e.value^heard[first+n])
				if wrong == 0 {
					for count := range either {
						to[0][count] += from[0][count] * e.weight
						to[1][count] += from[1][count] * e.weight
					}
					continue
				} else if n >= micNibbles {
					wrong = 0
				}
				for count, weight := range &either {
					to[0][min(count+wrong, len(either)-1)] += weight * e.weight
				}
			}
		}
	}
	for i := g.columns[first+end]; i < g.columns[first+end+1]; i++ {
		far += sum(s.weights[i-base][0][near.bits+1:]) * g.nodes[i].beta
	}
	return far
}
