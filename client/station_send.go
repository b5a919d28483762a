package client

import (
	"math"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
)

const (
	// maxBatch is far under the protocol's limit, since a node can answer only
	// whole messages, and a long one on a thin uplink would look like silence.
	maxBatch = 128
	// maxReportBytes is far more than a sound report has, and keeps any batch within the protocol's limit.
	maxReportBytes = api.MaxBatchBytes / maxBatch / 2
	// backlogWindow bounds the backlog in flight, and so how much of it a live
	// report can find ahead of it in the socket.
	backlogWindow = 1024
	// A batch's reports are about one age, since a node admits them all by the first one's, and one of release 0.5 dates them by it.
	liveSpread    = 100 * time.Millisecond
	backlogSpread = 5 * time.Second
)

// batch is the sender's one message, used again and again.
type batch struct {
	wire    encoded
	ids     []uint64
	trailer api.ReportBatch // all but the reports
	more    bool
}

// send is the only goroutine that writes. It sleeps on a single timer.
func (s *Station) send() {
	var b batch
	for range s.alarm.C {
		for b.more = true; b.more; {
			s.mu.Lock()
			if s.ctx.Err() != nil {
				s.mu.Unlock()
				return
			}
			l := s.link
			s.nextBatch(&b, time.Now())
			s.mu.Unlock()
			if len(b.wire) == 0 {
				break
			}
			if s.options.OnSend != nil && len(b.ids) > 0 {
				s.calling.Lock()
				s.options.OnSend(l.server, b.ids)
				s.calling.Unlock()
			}
			// A failed write fails the reader too, which knows the reason better.
			_ = l.wire.send(b.wire)
		}
	}
}

// nextBatch puts the reports that may go now in flight, and sets the alarm for
// those that must wait. The caller holds mu, here and below.
func (s *Station) nextBatch(b *batch, now time.Time) {
	s.noteSuspend(now)
	b.wire, b.ids, b.more = b.wire[:0], b.ids[:0], false
	if !s.alarmAt.After(now) {
		if s.link != nil && !s.alarmAt.IsZero() {
			s.link.step.noteDelay(now.Sub(s.alarmAt))
		}
		s.alarmAt = time.Time{}
	}
	l := s.link
	if l == nil {
		return
	}
	s.recall(l, now)
	if s.closed.lots > 0 && l.inFlight() == 0 && !now.Before(s.closed.until) {
		s.closeLots(0, now)
	}
	for p := s.refused.next(); p != nil && !p.retryAt.After(now); p = s.refused.next() {
		s.requeue(p, now)
	}
	s.askIfIdle(l, now)
	for _, q := range []*queue{&s.fresh, &s.withheld, &s.late} {
		for q.head != nil && s.queueFor(q.head, now) != q {
			s.requeue(q.head, now)
		}
	}
	idle, live := l.inFlight() == 0, s.liveRoom(l)
	if now.Before(s.liveThrottle.hold) {
		live = 0
	}
	switch {
	case live > 0 && s.fresh.size > 0:
		b.fill(&s.fresh, &l.live, min(live, maxBatch), s.fresh.lastLot(live), liveSpread, now)
	case live > 0:
		b.fill(&s.late, &l.live, min(live, maxBatch), anyLot, liveSpread, now)
	case s.backlogRoom(l) > 0 && !now.Before(s.backlogThrottle.hold):
		b.fill(&s.backlog, &l.backlog, min(s.backlogRoom(l), l.answers.batch(now), l.headroom.batch()), anyLot, backlogSpread, now)
	}
	if len(b.ids) > 0 {
		b.trailer.Position, b.trailer.Spool, b.trailer.HeardMore = nil, nil, 0
		if live > 0 {
			b.trailer.HeardMore, s.heardLive = int32(min(s.heardLive, math.MaxInt32)-len(b.ids)), 0
		}
		if l.position != s.position {
			l.position, b.trailer.Position = s.position, s.position
		}
		if l.spool != s.spool {
			l.spool, b.trailer.Spool = s.spool, s.spool
		}
		b.trailer.TakesInvitations, l.invites = !l.invites, true
		b.trailer.LateAnswers, s.lateAnswers = s.lateAnswers, nil
		b.wire = b.wire.with(&b.trailer)
		if idle {
			l.expectAnswer(now)
		}
	}
	s.askTurn(b, l, live <= 0 && len(b.ids) > 0, now)
	s.answerRecall(b, l, now)
	s.tellSilence(b, l)

	due := func(at time.Time) {
		if at.After(now) {
			s.wakeBy(at)
		} else {
			b.more = true
		}
	}
	if s.liveRoom(l) > 0 {
		due(s.liveThrottle.hold)
	}
	if s.backlogRoom(l) > 0 {
		due(s.backlogThrottle.hold)
	}
	if p := s.refused.next(); p != nil {
		due(p.retryAt)
	}
	if s.closed.lots > 0 && l.inFlight() == 0 {
		due(s.closed.until)
	}
}

// liveRoom lets late reports go only while less is in flight than the station hears in freshFor. After an outage every
// station has ten times that. Sent at once, they would overload the nodes, whose refusals would then hold up the fresh ones too.
// What it brings from a failed node is at most twice that, and would only wait another round trip.
func (s *Station) liveRoom(l *link) int {
	lateWindow := max(int(s.hearing.count)/int(paceSpan/freshFor), firstWindow)
	if p := s.late.head; p != nil && p.heard.Before(l.opened) && time.Since(p.heard) < timing.Patience {
		lateWindow *= int(timing.Patience / freshFor)
	}
	return s.liveThrottle.room(min(s.liveWaiting(), max(s.fresh.size, lateWindow-l.live.size)), l.live.size)
}

// backlogRoom does not wait for the late reports that only liveRoom holds back, since a shard that is full makes more of them without end.
func (s *Station) backlogRoom(l *link) int {
	if s.closed.lots > 0 || s.liveThrottle.room(s.liveWaiting(), l.live.size) < s.liveWaiting() {
		return 0 // live reports wait for their lots or their window, and go first
	}
	return min(s.backlogThrottle.room(s.backlog.size, l.backlog.size), min(l.answers.window(), l.headroom.window())-l.backlog.size)
}

// fill takes reports whose lot is at most last, of which from must have one.
func (b *batch) fill(from, to *queue, limit int, last api.Lot, spread time.Duration, now time.Time) {
	p := from.head.drawn(last)
	firstWait := now.Sub(p.heard)
	waitedMs := firstWait.Milliseconds()
	b.trailer.WaitedMs = uint32(min(waitedMs, math.MaxUint32))
	b.trailer.WaitedLongerS = uint32(min(max(0, waitedMs-math.MaxUint32)/1000, math.MaxUint32))
	b.trailer.WaitUncertain, b.trailer.Recalled = p.uncertain, p.isRecalled()
	gaps := b.trailer.GapsMs[:0]
	for p != nil && len(b.ids) < limit && p.uncertain == b.trailer.WaitUncertain && p.isRecalled() == b.trailer.Recalled {
		if len(b.ids) > 0 {
			wait := now.Sub(p.heard)
			if (wait - firstWait).Abs() > spread {
				break
			}
			ownMs := wait.Milliseconds() // the waits are rounded, and not the gaps, whose errors would add up
			gaps, waitedMs = append(gaps, int32(waitedMs-ownMs)), ownMs
		}
		b.wire, b.ids = append(b.wire, p.wire...), append(b.ids, p.id)
		next := p.next.drawn(last)
		to.push(p)
		p.sent = true
		p = next
	}
	for len(gaps) > 0 && gaps[len(gaps)-1] == 0 {
		gaps = gaps[:len(gaps)-1]
	}
	b.trailer.GapsMs = gaps
}
