package client

import (
	"time"

	"fernmoor.example/reweave/api"
)

// A station that cannot send all its fresh reports chooses them by their lots: those that the
// cluster has left open, and of those the lowest that fit in its window.

const anyLot api.Lot = api.Lots - 1

// closing is the cluster's last word on the lots.
type closing struct {
	lots  uint32
	until time.Time // with nothing in flight a station gets no receipt, and must then ask again
}

// closeLots sorts the fresh reports anew, if the number of closed lots has changed. The caller holds mu.
func (s *Station) closeLots(lots uint32, now time.Time) {
	was := s.closed.lots
	s.closed = closing{lots, now.Add(freshFor)}
	if lots > 0 {
		s.wakeBy(s.closed.until)
	}
	if lots == was {
		return
	}
	from := &s.fresh
	if lots < was {
		from = &s.withheld
	}
	for p := from.head; p != nil; {
		next := p.next
		if to := s.queueFor(p, now); to != from {
			to.push(p)
		}
		p = next
	}
	s.wakeBy(later(now.Add(s.options.Linger), s.liveThrottle.hold))
}

// lastLot returns the highest lot that gets one of so many places.
func (q *queue) lastLot(places int) api.Lot {
	if q.size <= places {
		return anyLot
	}
	var counts [api.Lots]int32
	for p := q.head; p != nil; p = p.next {
		counts[p.lot]++
	}
	var last api.Lot
	for places -= int(counts[0]); places > 0; places -= int(counts[last]) {
		last++
	}
	return last
}

// drawn returns the first report, from p on, whose lot is at most last.
func (p *pending) drawn(last api.Lot) *pending {
	for p != nil && p.lot > last {
		p = p.next
	}
	return p
}
