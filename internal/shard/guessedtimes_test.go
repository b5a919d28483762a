package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

func (r *rig) guessAt(m meter, fcnt uint32, guess time.Time) {
	r.offerEdited(func(report record.Report) {
		copy(report, report.Redated(guess.UnixMilli()))
		report.DoubtTime()
	}, 0, m, fcnt)
}

func TestAGatewayWhoseClockWasBehindMakesNoReadingMissing(t *testing.T) {
	const interval = 15 * time.Minute
	for _, behind := range []time.Duration{0, time.Hour, 24 * time.Hour} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.putEvery(m, interval, newYear)
		r.hearAt(m, 0, newYear)
		for _, fcnt := range []uint32{1, 2, 4} {
			r.guessAt(m, fcnt, newYear.Add(time.Duration(fcnt)*interval-behind))
		}
		now := newYear.Add(5 * interval)
		before := missingIn(now, r)
		r.hearAt(m, 5, now)
		if after := missingIn(now, r); before != 1 || after != 1 {
			t.Errorf("one reading was lost, and a clock that is %v behind makes that %d, and then %d", behind, before, after)
		}
	}
}

func TestAGuessedFirstReadingShowsNoSilenceBeforeItsImport(t *testing.T) {
	const interval = 15 * time.Minute
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.putEvery(m, interval, newYear)
	r.guessAt(m, 0, newYear.Add(-24*time.Hour))
	r.hearAt(m, 1, newYear.Add(interval))
	if missing := missingIn(newYear.Add(interval), r); missing != 0 {
		t.Errorf("every reading came, and %d are missing", missing)
	}
}

func TestAGuessedBacklogOfAMeterThatSendsOftenIsNotDatedInTheFuture(t *testing.T) {
	r, m, now := newRig(t), newMeter(1, frame.Lean, 0), newYear.Add(60*time.Hour)
	r.putEvery(m, 24*time.Hour, newYear)
	r.hearAt(m, 0, newYear)
	r.leader.UnixMs = now.UnixMilli
	for fcnt := uint32(2); fcnt < 60; fcnt += 2 {
		if r.guessAt(m, fcnt, newYear.Add(-30*24*time.Hour)); fcnt == 30 {
			r.elect() // whose leader does not tell the time
		}
	}
	for _, d := range r.state.Accounts(&api.AccountsRequest{}).Days {
		if d.Day > api.DayOf(now.UnixMilli()) {
			t.Errorf("a day that has yet to come has %v", d)
		}
	}
	if got := missingIn(now.Add(50*time.Hour), r); got != 29+1 {
		t.Errorf("29 readings were lost and one is overdue, but %d are missing", got)
	}
}
