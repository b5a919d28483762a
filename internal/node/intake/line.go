package intake

import (
	"time"

	"fernmoor.example/reweave/internal/base/admit"
)

// line is the backlog that has been admitted for one shard, and waits until live reports leave room. Its outbox's mu guards it.
type line struct {
	parcels []parcel // one for each pulse, oldest first
	reports int
}

type parcel struct {
	reports []byte
	senders []sender
	zeroMs  int64 // as in an outbox
	cameAt  time.Duration
	closed  bool // a pulse has passed
}

// add counts a report, which the caller appends to what it returns.
func (l *line) add(now time.Duration, from sender, zeroMs int64) *[]byte {
	if n := len(l.parcels); n == 0 || l.parcels[n-1].closed {
		l.parcels = append(l.parcels, parcel{zeroMs: zeroMs, cameAt: now})
	}
	p := &l.parcels[len(l.parcels)-1]
	p.senders, p.zeroMs = append(p.senders, from), min(p.zeroMs, zeroMs)
	l.reports++
	return &p.reports
}

// topUp moves as much of the line into the outbox as its shard has room for, and all that has waited too long. It adds the line to a sum of all.
func (box *outbox) topUp(now time.Duration, d *admit.Decision, sum *admit.Lines) {
	l := &box.line
	for room := box.credit.BacklogRoom(box.inFlight, d); len(l.parcels) > 0; l.parcels = l.parcels[1:] {
		p := &l.parcels[0]
		count, size := len(p.senders), len(p.reports)
		if count > room && now-p.cameAt < admit.LongestLine {
			count = max(room, 0)
			size = sizeOfFirst(p.reports, count)
		}
		for _, from := range p.senders[:count] {
			box.add(from, p.zeroMs)
		}
		box.reports, p.reports, p.senders = append(box.reports, p.reports[:size]...), p.reports[size:], p.senders[count:]
		room, l.reports, sum.Sent = room-count, l.reports-count, sum.Sent+uint64(count)
		if len(p.senders) > 0 {
			l.parcels[len(l.parcels)-1].closed = true
			sum.Waiting, sum.Wait = sum.Waiting+l.reports, sum.Wait+now-p.cameAt
			return
		}
		*p = parcel{}
	}
}
