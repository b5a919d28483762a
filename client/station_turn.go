package client

import (
	"time"

	"fernmoor.example/reweave/api"
)

// Backlog describes the oldest reports that a station's caller has yet to offer.
type Backlog struct {
	// It has so many at hand. The first was heard at Next, and the others follow about Apart.
	Reports int
	Next    time.Time
	Apart   time.Duration
}

const (
	// A station that waits asks again each askEvery, so that no drift of the clocks can leave it short of its turn.
	askEvery = time.Second
	// After turnPatience with no answer it waits no more. Only reports in flight show whether its node has failed.
	turnPatience = 3 * time.Second
)

// turns is what a link's node has been told of the backlog, and has answered.
type turns struct {
	told       Backlog
	toldAt     time.Time
	unanswered time.Time // since when, or zero
	upTo       time.Time
}

// SetBacklog asks the cluster for turns in which to offer a backlog. Call it again after each, until nothing is left.
// The cluster takes all its stations' oldest reports first, as fast as it has room, and repairs more if they keep to that.
func (s *Station) SetBacklog(b Backlog) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spooled = b; s.link != nil && s.mustAsk(s.link, time.Now()) {
		s.wakeBy(time.Now())
	}
}

// Turn says that the cluster has room for the backlog that was heard up to a time.
// If it is not paced, choose a modest rate yourself.
func (s *Station) Turn() (upTo time.Time, paced bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.turn()
}

// The caller holds mu, here and below.
func (s *Station) turn() (upTo time.Time, paced bool) {
	if s.link == nil {
		return time.Time{}, true
	}
	t := &s.link.turns
	return t.upTo, s.link.hello.GivesTurns && (t.unanswered.IsZero() || time.Since(t.unanswered) < turnPatience)
}

// oldestBacklog is the caller's, or that of the recalled reports.
func (s *Station) oldestBacklog() Backlog {
	if recalled := s.recalled.upcoming; recalled.Reports > 0 && (s.spooled.Reports == 0 || recalled.Next.Before(s.spooled.Next)) {
		return recalled
	}
	return s.spooled
}

// mustAsk reports whether the node's word is worth a message of its own.
func (s *Station) mustAsk(l *link, now time.Time) bool {
	oldest := s.oldestBacklog()
	changed, waiting := l.turns.told != oldest, oldest.Reports > 0
	return l.hello.GivesTurns && (changed && s.backlog.size == 0 || (changed || waiting) && now.Sub(l.turns.toldAt) >= askEvery)
}

// askTurn ends a batch with a Backlog if it has backlog, or if one is due.
func (s *Station) askTurn(b *batch, l *link, hasBacklog bool, now time.Time) {
	if !s.mustAsk(l, now) && (!hasBacklog || !l.hello.GivesTurns || l.turns.told.Reports == 0) {
		return
	}
	t, oldest := &l.turns, s.oldestBacklog()
	if oldest.Reports == 0 {
		*t, b.wire = turns{told: oldest}, b.wire.with(&api.ReportBatch{Backlog: new(api.Backlog)})
		return
	}
	if t.told, t.toldAt = oldest, now; t.unanswered.IsZero() {
		t.unanswered = now
	}
	b.wire = b.wire.with(&api.ReportBatch{Backlog: &api.Backlog{
		Reports: uint32(t.told.Reports), WaitedMs: uint64(max(now.Sub(t.told.Next), 0).Milliseconds()),
		ApartUs: uint64(max(t.told.Apart, 0).Microseconds()), ClockMs: l.clockMs(now),
	}})
}

func (l *link) clockMs(now time.Time) uint32 { return uint32(now.Sub(l.opened).Milliseconds()) }

// hearTurn takes a receipt's turn, which may be nil.
func (s *Station) hearTurn(l *link, turn *api.Turn, now time.Time) {
	if turn == nil || l.turns.told.Reports == 0 {
		return
	}
	l.turns.upTo, l.turns.unanswered = now.Add(-time.Duration(turn.WaitedMs)*time.Millisecond), time.Time{}
	if turn.ClockMs != 0 {
		l.headroom.hear(time.Duration(max(int32(l.clockMs(now)-turn.ClockMs), 0))*time.Millisecond, l.backlog.size, s.backlog.size > 0, now)
	}
}
