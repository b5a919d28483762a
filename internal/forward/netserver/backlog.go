package netserver

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/forward"
	"fernmoor.example/reweave/internal/station/semtech"
)

// A shard sends only so far ahead of its first unanswered reading. So readings that must wait long for their gateway's pace,
// or for their meter's earlier ones, would stop the live readings of the whole fleet. They are set aside, and sent all the same.

const (
	// A reading is set aside if it must wait for longer than this.
	longestTurn = time.Second
	// Only so many meters' lines are set aside for their length. More are a backlog of the whole fleet, which must not be read faster than it is sent.
	maxLongLines = 64
)

// arrivals tells a station's backlog, which reached the cluster late, from readings that have only waited there for the forwarder.
// It has the time of each shard's newest reading so far.
type arrivals map[uint32]int64

func (a arrivals) cameLate(p *forward.Item, caughtUp bool, now time.Time) bool {
	r := p.Reading
	if !r.TimeUncertain {
		a[p.Shard] = max(a[p.Shard], r.TimeUnixMs)
	}
	return !p.Replay && (a[p.Shard]-r.TimeUnixMs > api.BacklogAfterMs || caughtUp && isStale(r.TimeUnixMs, now))
}

// spacing is how long after the answer to a meter's reading its next may go. A meter
// that sends many times a second gets less than semtech.MeterSpacing, or its line would never end.
func spacing(lastUnixMs, nextUnixMs int64) time.Duration {
	const catchUp = 10
	return min(semtech.MeterSpacing, time.Duration(min(max(0, nextUnixMs-lastUnixMs), api.BacklogAfterMs))*time.Millisecond/catchUp)
}

func (d *delivery) gateway() uint64 {
	heard := d.item.Reading.Receptions
	return heard[len(heard)-1].Station
}

// enqueue follows the joining of a line, and reports whether the reading is to be set aside. It needs the server's fates, as does dequeue.
func (d *delivery) enqueue(cameLate bool, now time.Time) (waitsLong bool) {
	s := d.server
	if d.turnAt = now; d.ahead != nil && d.ahead.turnAt.After(now.Add(-longestTurn)) {
		d.turnAt = d.ahead.turnAt.Add(spacing(d.ahead.item.Reading.TimeUnixMs, d.item.Reading.TimeUnixMs))
	}
	if d.turnAt.Sub(now) > longestTurn && len(s.longLines) < maxLongLines && !d.item.Replay {
		s.longLines[d.sender()], waitsLong = true, true
	}
	if d.cameLate = cameLate; cameLate {
		s.cameLate[d.gateway()]++
		waitsLong = waitsLong || float64(s.cameLate[d.gateway()]) > s.pusher.GatewayRate*longestTurn.Seconds()
	}
	return waitsLong
}

// dequeue follows the leaving of a line. It may be repeated.
func (d *delivery) dequeue() {
	s := d.server
	if s.lines[d.sender()] == nil {
		delete(s.longLines, d.sender())
	}
	if d.cameLate {
		if s.cameLate[d.gateway()]--; s.cameLate[d.gateway()] == 0 {
			delete(s.cameLate, d.gateway())
		}
	}
	d.cameLate = false
}
