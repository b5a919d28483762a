package semtech

import (
	"math"
	"time"

	"golang.org/x/time/rate"
)

// The Things Stack gives each gateway 32 workers, and no queue. A frame holds one for the 200 ms in which its copies
// are collected. One that finds none free is dropped, and its datagram is acknowledged all the same. So nothing tells
// a sender that it is too fast, and all who send in one gateway's name must stay well under 160 frames a second together.
const (
	// SpooledRate is an agent's part of that for its spool, in frames a second. A forwarder takes 100 by default.
	// What is left is for the joins and live frames that the agent relays.
	SpooledRate = 30
	// MeterSpacing parts the answer to a meter's frame from its next. The Things Stack and ChirpStack answer first, and then
	// handle each frame in a task of its own. So they may swap two that come close together, and drop the older.
	MeterSpacing = 100 * time.Millisecond
	// A gateway's frames of burstFor may go at once.
	burstFor = 40 * time.Millisecond
)

// pace spaces frames. It has no clock of its own.
type pace struct{ *rate.Limiter }

func newPace(perSecond float64) pace {
	return pace{rate.NewLimiter(rate.Limit(perSecond), burstOf(perSecond))}
}

// burstOf is at least two, so that a sender that wakes late loses no turn.
func burstOf(perSecond float64) int { return max(2, int(math.Ceil(perSecond*burstFor.Seconds()))) }

func (p pace) set(perSecond float64, now time.Time) {
	p.SetLimitAt(now, rate.Limit(perSecond))
	p.SetBurstAt(now, burstOf(perSecond))
}

// room returns how many new frames may go.
func (p pace) room(now time.Time) int { return max(0, int(p.TokensAt(now))) }

// mayResend lets one datagram go on credit. New frames never do, so they cannot keep it waiting.
func (p pace) mayResend(now time.Time) bool { return p.TokensAt(now) >= 0 }

func (p pace) spend(frames int, now time.Time) {
	for range frames { // singly, since the limiter refuses more than a burst
		p.ReserveN(now, 1)
	}
}
