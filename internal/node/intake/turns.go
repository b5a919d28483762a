package intake

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/admit"
)

// turns is a stream's part in the pacing of backlog, which admit.Replay decides. The stream's mu guards it.
type turns struct {
	backlog admit.Backlog
	// begun counts how often the station has begun afresh, or gone back to older reports.
	begun int
	// The last time was at begunAt, from a report that was heard at begunFrom.
	begunAt, begunFrom time.Duration
	// The station's clock was at clockMs when its last Backlog was read. That is 0 once it has been told.
	clockMs uint32
	readAt  time.Duration
}

// A station's word on its next report is late by its delay, so the same report may seem older by up to wayIn.
const wayIn = 10 * time.Second

// askTurns notes a station's backlog. The station's mu must be held.
func (s *stream) askTurns(now time.Duration, told *api.Backlog) {
	const mostMs = 1000 * mostWaitedLongerS
	b := admit.Backlog{
		Reports: int(min(told.Reports, maxUnanswered)),
		Next:    now - time.Duration(min(told.WaitedMs, mostMs))*time.Millisecond,
		Apart:   time.Duration(min(told.ApartUs, mostMs)) * time.Microsecond,
		Full:    float64(s.station.spool.GetUsedBytes()) / float64(max(s.station.spool.GetLimitBytes(), 1)),
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &s.turns
	if b.Granted = t.backlog.Granted; t.backlog.Reports == 0 || b.Next < t.backlog.Next-wayIn {
		b.Granted = b.Next - wayIn
		t.begun, t.begunAt, t.begunFrom = t.begun+1, now, b.Next
	}
	t.backlog, t.clockMs, t.readAt = b, told.ClockMs, now
	s.intake.turnsAsked.Store(true)
}

// next returns the turn for a receipt, if the station wants any.
func (t *turns) next(now time.Duration) *api.Turn {
	if t.backlog.Reports == 0 {
		return nil
	}
	turn := &api.Turn{WaitedMs: uint64(max(now-t.backlog.Granted, 0).Milliseconds())}
	if t.clockMs != 0 {
		turn.ClockMs, t.clockMs = t.clockMs+uint32((now-t.readAt).Milliseconds()), 0
	}
	return turn
}

// GiveTurns lets the stations send more of their backlogs, and returns what to tell the peers. Only one goroutine may call it.
func (in *Intake) GiveTurns(elapsed time.Duration, peers []admit.Word) admit.Word {
	type asking struct {
		*stream
		was turns
	}
	var all []*asking
	var backlogs []*admit.Backlog
	if in.turnsAsked.Swap(false) {
		for _, s := range *in.streams.Load() {
			s.mu.Lock()
			if s.turns.backlog.Reports > 0 {
				a := &asking{s, s.turns}
				all, backlogs = append(all, a), append(backlogs, &a.was.backlog)
			}
			s.mu.Unlock()
		}
	}
	d := in.Decision()
	word, now := in.replay.Round(elapsed, d.Crowding, d.Lines, backlogs, peers), in.now()
	for _, a := range all {
		a.mu.Lock()
		if b, granted := &a.turns.backlog, a.was.backlog.Granted; a.turns.begun == a.was.begun && granted > b.Granted {
			if b.Granted = granted; granted >= b.Next {
				a.dueBy(now)
			}
		}
		a.mu.Unlock()
	}
	if len(all) > 0 {
		in.turnsAsked.Store(true)
		in.arrived() // an idle node sends receipts only once it is roused
	}
	return word
}

// goneIn estimates how soon the station will have sent all, or returns admit.Never. All that it has heard since it began has gone live.
func (t *turns) goneIn(now time.Duration) time.Duration {
	const paceKnownAfter = 5 * time.Second
	took, sent, left := now-t.begunAt, t.backlog.Next-t.begunFrom, max(t.begunAt-t.backlog.Next, time.Second)
	if took < paceKnownAfter || sent < time.Second {
		return admit.Never
	}
	return time.Duration(min(float64(left)*took.Seconds()/sent.Seconds(), float64(admit.Never/2)))
}

// Backlog describes the stations that have some, and returns nil if none has.
func (in *Intake) Backlog() *api.BacklogStatus {
	var oldest time.Duration
	var goneIn []time.Duration
	now := in.now()
	for _, s := range *in.streams.Load() {
		s.mu.Lock()
		if t := &s.turns; t.backlog.Reports > 0 {
			oldest, goneIn = max(oldest, now-t.backlog.Next), append(goneIn, t.goneIn(now))
		}
		s.mu.Unlock()
	}
	if len(goneIn) == 0 {
		return nil
	}
	status := &api.BacklogStatus{Stations: uint32(len(goneIn)), OldestS: oldest.Seconds()}
	if slices.Sort(goneIn); goneIn[len(goneIn)*9/10] != admit.Never {
		status.GoneInS = goneIn[len(goneIn)*9/10].Seconds()
	}
	return status
}
