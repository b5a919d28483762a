package client

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// A node's retry time alone is not enough: a station that resent all that it
// holds, each time, would multiply the load just when there is too much. So a
// refusal that is about the station or the node closes a throttle, one that is about
// a shard waits for an invitation, and one that is about the reports makes them wait longer and longer.

// throttle is the congestion window of one kind of report, live or backlog.
type throttle struct {
	hold   time.Time // nothing is sent before it
	window float64   // how many may be in flight
}

const (
	leastWindow = 8
	// firstWindow is what a link starts with, unless the last one had less. It
	// holds what a usual station gathers while a node fails.
	firstWindow = 64
	// For this long after a hold the window grows by one in each round trip.
	// Otherwise it doubles.
	backOffFor = 2 * time.Second
)

// close holds reports back, and halves the window once for each hold.
func (t *throttle) close(until time.Time, inFlight int, now time.Time) {
	if !t.hold.After(now) {
		t.window = max(min(t.window, float64(inFlight))/2, leastWindow)
	}
	t.hold = later(t.hold, until)
}

func (t *throttle) acked(now time.Time) {
	step := 1.0
	if now.Before(t.hold.Add(backOffFor)) {
		step /= t.window
	}
	t.window = min(t.window+step, DefaultMaxPending)
}

func (t *throttle) restart() { t.window = min(t.window, firstWindow) }

// room returns how many of the waiting reports may join those in flight.
func (t *throttle) room(waiting, inFlight int) int { return min(waiting, int(t.window)-inFlight) }

func (s *Station) throttleOf(l *link, p *pending) *throttle {
	if p.in == &l.backlog {
		return &s.backlogThrottle
	}
	return &s.liveThrottle
}

// retries holds refused reports, each queue in order of retryAt. Queue 0 has
// the waits that nodes gave, and queue k a wait of retryStep<<k, up to 16 s.
type retries struct{ queues [8]queue }

const (
	retryStep = 125 * time.Millisecond
	// retryRate is how many resends a second are no burden: about a station's usual traffic.
	retryRate = 64
)

func (r *retries) size() (reports int) {
	for k := range r.queues {
		reports += r.queues[k].size
	}
	return reports
}

// add sets a report aside. If patient, its wait grows with its time refused: up
// to a quarter of that while it can still be delivered in time, and then all of it.
func (r *retries) add(p *pending, wait time.Duration, patient bool, now time.Time) {
	if p.refusedSince.IsZero() {
		p.refusedSince = now
	}
	allowed := now.Sub(p.refusedSince)
	if !isBacklog(p.heard, now) {
		allowed /= 4
	}
	// Few waiting reports can afford to ask often.
	allowed = min(allowed, max(time.Second, time.Duration(r.size())*time.Second/retryRate))
	q := &r.queues[0]
	for k := 1; patient && k < len(r.queues) && retryStep<<k <= allowed; k++ {
		if retryStep<<k > wait {
			q, wait = &r.queues[k], retryStep<<k
		}
	}
	p.retryAt = now.Add(wait)
	after := q.tail
	for after != nil && after.retryAt.After(p.retryAt) {
		after = after.prev
	}
	q.insertAfter(after, p)
}

// next returns the report that is due first, or nil.
func (r *retries) next() (first *pending) {
	for k := range r.queues {
		if p := r.queues[k].head; p != nil && (first == nil || p.retryAt.Before(first.retryAt)) {
			first = p
		}
	}
	return first
}

// requeue makes a report ready to go. The caller holds mu, here and below.
func (s *Station) requeue(p *pending, now time.Time) {
	s.queueFor(p, now).push(p)
}

// hasten ends the wait of the refused reports.
func (s *Station) hasten(now time.Time) {
	for p := s.refused.next(); p != nil; p = s.refused.next() {
		s.requeue(p, now)
	}
}

// refuse sets reports aside, and holds back the others that the node would
// refuse for the same reason. It leaves in r only the reports that were pending, and are the caller's own.
func (s *Station) refuse(l *link, r *api.Refusal, now time.Time) {
	liveInFlight, backlogInFlight := l.live.size, l.backlog.size
	r.Ids = slices.DeleteFunc(r.Ids, func(id uint64) bool { return s.land(l, id, now) == nil })
	ids := r.Ids
	if s.recalled.pending > 0 {
		r.Ids = slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return s.reports[id].isRecalled() })
	}
	if r.Reason == api.RefusalReason_REFUSAL_REASON_MALFORMED {
		for _, id := range ids {
			if p := s.reports[id]; p != nil && l.carries(p) { // or else the node has named it twice
				s.forget(p)
			}
		}
		return
	}
	wait := time.Duration(max(r.RetryAfterMs, 1)) * time.Millisecond
	limited := r.Reason == api.RefusalReason_REFUSAL_REASON_STATION_LIMIT
	overloaded := r.Reason == api.RefusalReason_REFUSAL_REASON_OVERLOADED && l == s.link
	some, live := false, false
	for _, id := range ids {
		switch p := s.reports[id]; {
		case !l.carries(p): // the node has named it twice
		case overloaded && p.lot.IsClosed(s.closed.lots): // it waits for its lot, and the others need not
			s.requeue(p, now)
		case r.Shard != nil && l == s.link:
			s.hold(p, *r.Shard, wait, now)
		case r.Shard != nil: // the node that would invite it has been left
			s.requeue(p, now)
			wait = 0
		default:
			some, live = true, live || p.in == &l.live
			s.refused.add(p, wait, !limited && !overloaded, now)
		}
	}
	if overloaded && live {
		l.strainedUntil = now.Add(strainLasts)
	}
	if limited || overloaded && some {
		s.backlogThrottle.close(now.Add(wait), backlogInFlight, now)
	}
	if limited || overloaded && live {
		s.liveThrottle.close(now.Add(wait), liveInFlight, now)
	}
	s.wakeBy(now.Add(wait))
}
