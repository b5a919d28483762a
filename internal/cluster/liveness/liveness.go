// Package liveness gives a node's one verdict on whether a peer is there. Elections, routing,
// the door to stations and the stations' standby links all act on it.
//
// A node that is short of CPU sends in bursts, and to replace it only adds to the load. So a
// peer is lost only once it has been silent for much longer than it lately has. A wrong
// verdict costs at most an election, and only if two nodes reach it at once.
package liveness

import (
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

const (
	// gapsLast is how long a gap is remembered, at least; twice that at most.
	gapsLast = 5 * time.Second
	// Usual is the longest gap that changes nothing, so a caller may leave such gaps out.
	Usual = timing.Alive * 2 / 5
)

// Served is the part of the wait for a peer that is over once the peer says that it does not hear this node, since it
// has waited as long itself. What remains is time for a ping to reach it, and for its answer. It never enters a Pace.
func Served(roundTrip time.Duration) time.Duration {
	return max(0, timing.Alive-timing.Ping-roundTrip)
}

// Pace remembers one peer's recent silences. Its zero value knows of none.
type Pace struct {
	period int64
	// gaps holds the longest silences that ended, in that period and the one before.
	gaps [2]time.Duration
}

// Heard notes that a silence ended at now. One that outlasted all patience was an outage, and says nothing of the pace.
func (p *Pace) Heard(now, silence time.Duration) {
	if silence < timing.Patience {
		*p = p.at(now)
		p.gaps[0] = max(p.gaps[0], silence)
	}
}

// Lost is the verdict on a peer that has been silent for so long.
func (p *Pace) Lost(now, silence time.Duration) bool {
	gaps := p.at(now).gaps
	return silence >= min(max(timing.Alive, max(gaps[0], gaps[1])*5/2), timing.Patience)
}

func (p *Pace) at(now time.Duration) Pace {
	switch period := int64(now / gapsLast); {
	case period <= p.period:
		return *p
	case period == p.period+1:
		return Pace{period, [2]time.Duration{0, p.gaps[0]}}
	default:
		return Pace{period: period}
	}
}
