package netserver

import (
	"time"

	"fernmoor.example/reweave/api"
)

// A server acknowledges a frame and then drops it, if it has had a later frame or a join of that meter. Agents give it those
// themselves, also while the cluster or the forwarder is down. So an answer shows that a reading was used only if it comes so soon
// that the meter can hardly have sent again, and nothing later is known to have gone. Any other reading is sent, and stays in doubt.

// passage is the highest frame of a meter that has gone to the server.
type passage struct {
	fcnt        uint32
	heardUnixMs int64
	at          time.Time
	answered    bool // to its station
}

// passages remembers each for one to two times keepFor. A reading that an older one has overtaken is late anyway.
type passages struct {
	keepFor    time.Duration
	young, old map[meter]passage
	rotated    time.Time
}

func (p *passages) of(m meter) (passage, bool) {
	if last, known := p.young[m]; known {
		return last, true
	}
	last, known := p.old[m]
	return last, known
}

func (p *passages) note(u uplink, heardUnixMs int64, now time.Time) {
	if now.Sub(p.rotated) > p.keepFor {
		p.young, p.old, p.rotated = make(map[meter]passage, len(p.young)), p.young, now
	}
	if last, known := p.of(u.meter); !known || u.fcnt > last.fcnt {
		p.young[u.meter] = passage{fcnt: u.fcnt, heardUnixMs: heardUnixMs, at: now}
	}
}

func (p *passages) noteAnswered(u uplink, heardUnixMs int64, now time.Time) {
	p.note(u, heardUnixMs, now)
	if last, _ := p.of(u.meter); last.fcnt == u.fcnt {
		last.answered = true
		p.young[u.meter] = last
	}
}

func (p *passages) wasAnswered(u uplink) bool {
	last, _ := p.of(u.meter)
	return last.answered && last.fcnt == u.fcnt
}

// restsUntil returns when the server will have handled the meter's frame before a reading.
func (p *passages) restsUntil(r *api.Reading) time.Time {
	last, known := p.of(uplinkOf(r).meter)
	if !known || last.fcnt >= r.Fcnt {
		return time.Time{}
	}
	return last.at.Add(spacing(last.heardUnixMs, r.TimeUnixMs))
}

// isLate reports whether a later frame may have reached the server before a reading that it has just answered. It needs the server's fates.
func (d *delivery) isLate(now time.Time) bool {
	r, passed := d.item.Reading, &d.server.passages
	last, _ := passed.of(d.sender())
	return d.item.Replay || r.OutOfTurn || r.TimeUncertain || now.Sub(time.UnixMilli(r.TimeUnixMs)).Abs() > passed.keepFor || last.fcnt > r.Fcnt
}

// mayBeDropped judges a reading that the server has just answered. It needs the server's fates.
func (d *delivery) mayBeDropped(now time.Time) bool {
	if d.server.settlesLate {
		return !d.item.Replay && d.isOvertaken()
	}
	return d.isLate(now) || d.isOvertaken()
}
