package trellis

import "fernmoor.example/reweave/frame"

const crcLen = 2

// crcTerms has what each value of a nibble adds to the syndrome, by how many nibbles follow it on the air.
// A frame's CRC holds if its terms add up to zero.
var crcTerms = func() (terms [2 * (frame.MaxSize + crcLen)][16]uint16) {
	var space [frame.MaxSize]byte
	for after := range terms {
		for v := range byte(16) {
			b, follow := v<<(4*(1-after%2)), after/2
			if follow < crcLen { // the low byte is sent first
				terms[after][v] = uint16(b) << (8 * (1 - follow))
			} else {
				space[0] = b
				terms[after][v] = frame.RadioCRC(space[:follow-crcLen+1])
			}
		}
	}
	return terms
}()

var noTerms [16]uint16

// terms returns those of nibble n. A graph that ends with the MIC has none, so that every frame passes.
func (g *graph) terms(n int) *[16]uint16 {
	if !g.hasCRC {
		return &noTerms
	}
	return &crcTerms[len(g.columns)-3-n]
}

// A walk visits a graph's paths as detours from the likeliest, and spells out only those whose CRC holds.
type walk struct {
	*graph
	least   float32
	left    int     // steps
	visited float64 // the weight of the paths so far
	nibbles []uint8
	found   func(weight float32, nibbles []uint8)
}

// run visits the paths of at least w.least, and reports false if it ran out of steps.
func (w *walk) run() bool {
	w.visited = 0
	for i := range w.column(0) {
		if root := &w.nodes[i]; root.alpha*root.best >= w.least {
			w.visit(0, root, root.alpha*root.best, 0)
		}
	}
	return w.left > 0
}

// visit takes the likeliest way on from a node before nibble n. The weight is that of the whole path, and the syndrome that of its start.
func (w *walk) visit(n int, at *node, weight float32, syndrome uint16) {
	w.visited += float64(weight)
	if w.left--; syndrome == at.syndrome {
		for i, on := n, at; i < len(w.nibbles); i++ {
			e := &w.edges[on.first]
			w.nibbles[i], on = e.value, &w.nodes[e.to]
		}
		w.found(weight, w.nibbles)
	}
	for ; weight*at.detour >= w.least && w.left > 0; n++ {
		edges, terms := w.edges[at.first:at.end], w.terms(n)
		if weight*at.own >= w.least {
			sofar := weight / at.best
			for _, e := range edges[1:] {
				to := &w.nodes[e.to]
				if detour := sofar * e.weight * to.best; detour >= w.least {
					w.nibbles[n] = e.value
					w.visit(n+1, to, detour, syndrome^terms[e.value&15])
				}
			}
		}
		w.nibbles[n], syndrome, at = edges[0].value, syndrome^terms[edges[0].value&15], &w.nodes[edges[0].to]
		w.left--
	}
}
