package infer

import "fernmoor.example/reweave/frame"

// A surprise is a run of bytes that the meter really sent although the prediction
// all but ruled them out, as with a leak or an alarm. It looks just like a burst,
// so the search supposes one and then the other.

const (
	// oddCost is the least cost of a byte that may be part of a surprise.
	oddCost = 11
	// maxOdd is the most stretches of odd bytes that are told apart.
	maxOdd = 5
	// oddGap is how many usual bytes a stretch may span.
	oddGap = 1
	// longestMet is the longest stretch that is searched as a surprise and a burst.
	longestMet = 18
)

// surprises are runs of a reading's bytes, in order, that could have had any value.
type surprises []span

// surpriseCost returns that of a reading having some, without their values. It is low for how rare they are,
// since such readings matter most. Full has the equations to take it lower still. In lean that would lose ordinary readings.
func (c *code) surpriseCost(s surprises) (cost float32) {
	const perByte = 0.5
	first, later := float32(10), float32(5)
	if c.layout.Profile() == frame.Full {
		first, later = 6, 2
	}
	for _, run := range s {
		cost += later + perByte*float32(run.to-run.from)
	}
	if len(s) > 0 {
		cost += first - later
	}
	return cost
}

// appendOdd appends the stretches of bytes that odd picks.
func appendOdd(stretches surprises, n int, odd func(int) bool) surprises {
	for i := range n {
		last := len(stretches) - 1
		switch {
		case !odd(i):
		case last >= 0 && i <= stretches[last].to+oddGap:
			stretches[last].to = i + 1
		default:
			stretches = append(stretches, span{i, i + 1})
		}
	}
	return stretches
}

// agreed returns the odd stretches that two copies have alike.
func (d *decoder) agreed() surprises {
	d.odd = appendOdd(d.odd[:0], len(d.copies[0].reading), func(i int) bool {
		for c := range d.copies {
			h := &d.copies[c]
			for o := 0; o < c && h.costs[i] > oddCost; o++ {
				if alike(h.reading, d.copies[o].reading, i) {
					return true
				}
			}
		}
		return false
	})
	return d.odd
}

// alike reports whether two readings have byte i and a neighbour of it in common.
// Two bursts may agree on one byte by chance, but seldom on two.
func alike(a, b []byte, i int) bool {
	return a[i] == b[i] && (i > 0 && a[i-1] == b[i-1] || i+1 < len(a) && a[i+1] == b[i+1])
}

// findOdd lists a copy's odd stretches in d.odd, unless there are too many to tell apart.
func (d *decoder) findOdd(h *heard) {
	d.odd = appendOdd(d.odd[:0], len(h.reading), func(i int) bool { return h.costs[i] > oddCost })
	if len(d.odd) > maxOdd {
		d.odd = d.odd[:0]
	}
}

// wholeSurprises visits the likeliest choices of which odd stretches were sent: all
// but one, all, and one.
func (d *decoder) wholeSurprises(h *heard, visit func(surprises)) {
	d.findOdd(h)
	n := len(d.odd)
	for i := 0; i < n && n > 1; i++ {
		d.sent = append(append(d.sent[:0], d.odd[:i]...), d.odd[i+1:]...)
		visit(d.sent)
	}
	if n > 0 {
		visit(d.odd)
	}
	for i := 0; i < n && n > 2; i++ {
		visit(d.odd[i : i+1])
	}
}

// partSurprises visits the ways in which a burst may have met a surprise: a part
// of one odd stretch was sent, and all of the others.
func (d *decoder) partSurprises(h *heard, visit func(surprises)) {
	d.findOdd(h)
	for _, size := range [...]int{4, 3, 2} {
		for i, run := range d.odd {
			if n := run.to - run.from; n <= size || n > longestMet {
				continue
			}
			for from := run.from; from+size <= run.to; from++ {
				d.sent = append(d.sent[:0], d.odd...)
				d.sent[i] = span{from, from + size}
				visit(d.sent)
			}
		}
	}
}
