package netserver

import (
	"maps"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

// A shard sends only so far ahead of its first unanswered reading. So readings that must wait long for their gateway's pace,
// or for their meter's earlier ones, would stop the live readings of the whole fleet. They are set aside, and sent all the same.

const (
	// A reading is set aside if it must wait for longer than this.
	longestTurn = time.Second
	// While no shard is read, it is set aside once it has waited for longestPause. Meters wait a second for their answers.
	longestPause = 200 * time.Millisecond
	// Only so many meters' lines are set aside for their length. More are a backlog of the whole fleet, which must not be read faster than it is sent.
	maxLongLines = 64
)

// arrivals tells a station's backlog, which reached the cluster late, from readings that have only waited there for the forwarder.
// It has the time of each shard's newest reading so far.
type arrivals map[uint32]int64

func (a arrivals) note(p *forward.Item) {
	if r := p.Reading; !r.TimeUncertain {
		a[p.Shard] = max(a[p.Shard], r.TimeUnixMs)
	}
}

func (a arrivals) cameLate(p *forward.Item, caughtUp bool, now time.Time) bool {
	r := p.Reading
	a.note(p)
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
	s.heardBy[d.gateway()]++
	d.counted = true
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
	if d.counted {
		if s.heardBy[d.gateway()]--; s.heardBy[d.gateway()] == 0 {
			delete(s.heardBy, d.gateway())
		}
	}
	if d.queued {
		s.queued--
	}
	d.cameLate, d.counted, d.queued = false, false, false
}

// mayQueue reports whether a live reading may be set aside for its wait. If the server is down, or its shard is behind, all must
// wait anyway, and that shard would be read faster than the server takes it. It needs the server's fates, as do the next two.
func (s *Server) mayQueue(caughtUp bool, now time.Time) bool {
	return caughtUp && s.setAside < maxSetAside/2 && s.pusher.AnsweredSince(now.Add(-s.pusher.Patience()))
}

// isCrowded reports whether a new reading must wait long for its gateway's pace, or for a reading that does.
func (d *delivery) isCrowded() bool {
	return d.ahead != nil && d.ahead.queued || float64(d.server.heardBy[d.gateway()]-d.server.cameLate[d.gateway()]) > d.server.pusher.GatewayRate*longestTurn.Seconds()
}

// queue sets aside a reading and those behind it, which a stop waits for if they are few.
func (d *delivery) queue() {
	for ; d != nil && d.item.Fate() != forward.SetAside; d = d.behind {
		d.setFate(forward.SetAside)
		d.queued = true
		d.server.queued++
	}
}

func (s *Server) countQueued() int {
	s.fates.Lock()
	defer s.fates.Unlock()
	return s.queued
}

// hurry sets aside the readings that await their turn, so that no meter's or gateway's backlog stops all live readings.
func (s *Server) hurry() {
	s.mu.Lock()
	caughtUp := maps.Clone(s.gatherer.caughtUp)
	s.mu.Unlock()
	s.fates.Lock()
	defer s.fates.Unlock()
	now := time.Now()
	for _, d := range s.undelivered {
		switch {
		case d.item.Fate() == forward.SetAside:
		case d.ahead != nil && caughtUp[d.item.Shard] && s.setAside < maxSetAside/2:
			d.setAsideInLine()
		case now.Sub(d.turnAt) > longestPause && s.mayQueue(caughtUp[d.item.Shard], now):
			d.queue()
		}
	}
}
