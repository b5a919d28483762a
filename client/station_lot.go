package client

import "math"

// A lot decides which fresh reports go, when there is no room for all. Every station
// that heard a transmission draws the same one, so its copies reach the cluster together
// or wait together. Were each station to choose for itself, an overloaded cluster would
// get lone damaged copies, and search for frames whose clean copies sit in a queue.
type lot uint8

const anyLot lot = math.MaxUint8

// lotOf takes a frame's middle byte. That is encrypted, so no meter is favoured,
// and a single byte is seldom damaged.
func lotOf(frame []byte) lot { return lot(frame[len(frame)/2]) }

// lastLot returns the highest lot that gets one of so many places.
func (q *queue) lastLot(places int) lot {
	if q.size <= places {
		return anyLot
	}
	var counts [int(anyLot) + 1]int32
	for p := q.head; p != nil; p = p.next {
		counts[p.lot]++
	}
	var last lot
	for places -= int(counts[0]); places > 0; places -= int(counts[last]) {
		last++
	}
	return last
}

// drawn returns the first report, from p on, whose lot is at most last.
func (p *pending) drawn(last lot) *pending {
	for p != nil && p.lot > last {
		p = p.next
	}
	return p
}
