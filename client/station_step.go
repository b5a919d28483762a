package client

import (
	"time"

	"fernmoor.example/reweave/api"
)

const (
	// stepLasts is how long a node's word on its pulse holds. Its load may have changed the pulse since.
	stepLasts = 2 * time.Second
	// Of each stepSamples receipts, the quickest says when the pulses are.
	stepSamples = 16
	// The margin grows by marginStep for each delay of over two thirds of it, and shrinks so that one in nearOneIn is such.
	firstMargin, leastMargin = 6 * time.Millisecond, 2 * time.Millisecond
	mostMargin               = 40 * time.Millisecond
	marginStep, nearOneIn    = time.Millisecond, 32
)

// step keeps a link's messages in step with its node's pulse. The node reads only once a pulse, so one message
// just before that is as prompt as several, and much cheaper. It needs no time of day. The zero value knows of no pulse.
type step struct {
	roundTrip time.Duration // one that is longer than the period is not known well enough
	period    time.Duration
	heardAt   time.Time
	// lastCall, give or take some periods, is when a message must leave to be read in a pulse, if nothing delays it.
	lastCall time.Time
	// margin is how much earlier it does leave. It follows the delays of receipts and of the sender. A link that needs a third of the period is too unsteady to keep step.
	margin time.Duration

	samples    int
	leastDelay time.Duration // among those
}

func newStep(roundTrip time.Duration) step { return step{roundTrip: roundTrip, margin: firstMargin} }

func (s *step) hear(r *api.Receipt, now time.Time) {
	period := time.Duration(r.PulseUs) * time.Microsecond
	lastCall := now.Add(time.Duration(r.NextPulseUs)*time.Microsecond - s.roundTrip)
	if period == 0 || period != s.period || now.Sub(s.heardAt) > stepLasts {
		*s = step{roundTrip: s.roundTrip, period: period, heardAt: now, lastCall: lastCall, margin: s.margin, leastDelay: period}
		return
	}
	apart := lastCall.Sub(s.lastCall)
	delay := apart - apart.Round(period)
	s.heardAt = now
	s.noteDelay(delay.Abs())
	if delay < -period/4 { // it is likelier to be very late
		delay += period
	}
	s.samples, s.leastDelay = s.samples+1, min(s.leastDelay, delay)
	if s.leastDelay < 0 || s.samples == stepSamples {
		s.lastCall, s.samples, s.leastDelay = s.lastCall.Add(s.leastDelay), 0, period
	}
}

// noteDelay takes how late a receipt has come, or the sender has woken.
func (s *step) noteDelay(delay time.Duration) {
	if delay > s.margin*2/3 {
		s.margin = min(s.margin+marginStep, mostMargin)
	} else {
		s.margin = max(s.margin-marginStep/nearOneIn, leastMargin)
	}
}

// sendAt returns when a report should leave that is offered now.
func (s *step) sendAt(now time.Time, linger time.Duration) time.Time {
	if s.period == 0 || linger == 0 || now.Sub(s.heardAt) > stepLasts || s.margin > s.period/3 || s.roundTrip > s.period {
		return now.Add(linger)
	}
	if linger <= DefaultLinger { // the pulse now gathers the reports, and this need only keep those of one moment together
		linger = min(linger, s.margin/2)
	}
	earliest := now.Add(linger)
	untilLastCall := (s.lastCall.Sub(earliest)%s.period + s.period) % s.period
	return earliest.Add(max(untilLastCall-s.margin, 0))
}
