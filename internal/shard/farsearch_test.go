package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/shard/view"
	"fernmoor.example/reweave/internal/verify"
)

func TestTwoFarFramesPairUpThoughARetryBeganBetweenThem(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.spendFarBudget(m)

	gather := r.gather
	var slow *retry.Round
	r.gather = func(round *retry.Round) { slow = round }
	for _, fcnt := range []uint32{5000, 5001} {
		r.offer(r.heard(m, fcnt, 0))
		r.run(time.Second)
	}
	r.gather = gather
	gather(slow)
	r.run(timing.HoldAtMost)
	r.wantCounters(m, 5000, 5001)
	if r.leader.Retrying() {
		t.Error("the frames are searched for ever")
	}
}

// The newest of them is near its counter, and makes its profile the expected one. A far search leaves that one's Window to a Retry.
func TestAllFramesThatWereKeptInAnotherProfileAreDelivered(t *testing.T) {
	r, sending, listed := newRig(t), newMeter(1, frame.Lean, 0), newMeter(1, frame.Spread, 100)
	r.put(sending)
	r.remove(sending)
	for _, fcnt := range []uint32{20, 21, 99} {
		r.offer(r.heard(sending, fcnt, 0))
	}
	r.put(listed)
	r.run(2 * timing.HoldAtMost)
	r.wantCounters(listed, 99, 20, 21)
}

// Their address is postponed as they come, and its Retry begins before the entry that keeps them is applied.
func TestFarFramesThatFindTheSearchesFullAreTriedOnceTheyAreStored(t *testing.T) {
	r := (&rig{t: t, limits: view.Limits{MostFarFrames: 1, FarWraps: 32}}).start()
	m, other := newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.leader.Budget = verify.NewBudget(0, 0)
	r.put(m)
	r.put(other)
	for fcnt := range uint32(40) { // which leave nothing to pay for a far guess
		r.offer(r.heard(neighbourOf(other, 3), fcnt, 0))
	}
	r.run(3 * time.Minute)

	r.admit(r.heard(neighbourOf(other, 3), 40, 0)) // which takes the only place
	r.admit(r.heard(m, 5000, 0))
	r.admit(r.heard(m, 5001, 0))
	r.run(time.Minute)
	r.wantCounters(m, 5000, 5001)
	if r.leader.Retrying() {
		t.Error("the frames are searched for ever")
	}
}

// spendFarBudget leaves the usual station nothing to pay for a far guess, by frames that no key at a meter's address verifies.
func (r *rig) spendFarBudget(m meter) {
	r.leader.Budget = verify.NewBudget(r.now, 0)
	for fcnt := range uint32(40) {
		r.offer(r.heard(neighbourOf(m, 3), fcnt, 0))
	}
	for r.run(time.Second); r.leader.Retrying(); {
		r.run(time.Second)
	}
}

func TestFramesFarBehindInAnotherProfileAreDelivered(t *testing.T) {
	r, sending, listed := newRig(t), newMeter(1, frame.Lean, 0), newMeter(1, frame.Spread, 200_000)
	r.offer(r.heard(sending, 100_000, 0))
	r.offer(r.heard(sending, 100_001, 0))
	r.put(listed)
	r.run(2 * timing.HoldAtMost)
	r.wantCounters(listed, 100_000, 100_001)
}

// If only the frames that matched were searched again, paying then would leave the failures uncounted.
func TestAFrameThatAnUnpaidSearchFoundIsNotPaidForLater(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	neighbour := neighbourOf(m, 4)
	r.put(m)
	r.put(neighbour)
	r.spendFarBudget(m)
	r.offer(r.heard(m, 5000, 0))
	r.run(timing.HoldAtMost)
	r.leader.Budget = verify.NewBudget(r.now, 0) // whose buckets could pay, and which never has a surplus
	neighbour.session.Profile = frame.Spread
	r.offer(r.heard(neighbour, 7000, 0)) // whose find has the address tried again
	r.run(time.Minute)
	r.wantCounters(neighbour, 7000)
	r.wantCounters(m)
}

func TestFramesThatWereSearchedUnpaidAreAllSearchedAgainOnceTheBudgetHasSaved(t *testing.T) {
	for _, matches := range []bool{true, false} {
		r, m, spender := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
		r.put(m)
		r.put(spender)
		r.spendFarBudget(spender)
		r.remove(spender)
		r.offer(r.heard(map[bool]meter{true: m, false: neighbourOf(m, 3)}[matches], 5000, 0))
		r.run(time.Minute)
		r.wantCounters(m)

		before := r.leader.Budget.Totals().FailedTrials
		r.leader.Budget.SetRate(r.now, 30_000.0/12)
		r.run(time.Minute) // in which no bucket fills
		if paid := r.leader.Budget.Totals().FailedTrials - before; matches {
			r.wantCounters(m, 5000)
		} else if paid < 4096 {
			t.Errorf("a stranger's frame paid for %d trials, where a match would have been delivered", paid)
		}
		if r.leader.Retrying() {
			t.Error("the frame is searched for ever")
		}
	}
}

// The budget has saved enough long before the first search is over.
func TestALongUnpaidSearchIsSavedUpFor(t *testing.T) {
	r, m, spender := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	m.CounterUnknown = true
	r.put(m)
	r.put(spender)
	r.spendFarBudget(spender)
	r.remove(spender)
	r.leader.Budget.SetRate(r.now, 30_000.0/12)
	r.offer(r.heard(m, 15_000_000, 0))
	r.run(3 * time.Minute)
	r.wantCounters(m, 15_000_000)
}

func TestALoneFarFrameIsPaidForByALaterLeaderOnceItsMeterIsSilent(t *testing.T) {
	r, m, spender := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.put(m)
	r.put(spender)
	r.spendFarBudget(spender)
	r.remove(spender)
	r.offer(r.heard(m, 5000, 0))
	r.run(time.Minute)
	r.elect()
	r.wantCounters(m)
	r.idle(16 * time.Hour)
	r.wantCounters(m, 5000)
}

// Its meter is not silent, and no later frame is near it.
func TestAnUnpaidSearchOutlastsAnElectionAndAFullQueue(t *testing.T) {
	for _, most := range []int{0, 2} {
		r, spender := (&rig{t: t, limits: view.Limits{MostFarFrames: most}}).start(), newMeter(100, frame.Lean, 0)
		r.put(spender)
		r.spendFarBudget(spender)
		r.remove(spender)
		var fleet []meter
		for i := range uint64(8) {
			m := newMeter(1+i, frame.Lean, 0)
			r.put(m)
			r.offer(r.heard(m, 0, 0))
			r.offer(r.heard(m, 5000, 0))
			r.run(time.Minute)
			r.wantCounters(m, 0)
			fleet = append(fleet, m)
		}
		if most == 0 {
			r.elect()
		}
		r.leader.Budget.SetRate(r.now, 30_000.0/12)
		for range 600 {
			r.wait(time.Second)
		}
		for _, m := range fleet {
			r.wantCounters(m, 0, 5000)
		}
	}
}

func TestAnUnpaidSearchIsMadeAgainBehindManyNewerFrames(t *testing.T) {
	r, m, spender := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.put(m)
	r.put(spender)
	r.spendFarBudget(spender)
	r.remove(spender)
	r.offer(r.heard(m, 5000, 0))
	for fcnt := range uint32(40) {
		r.offer(r.heard(neighbourOf(m, 3), fcnt, 0))
	}
	r.run(2 * time.Minute)
	r.wantCounters(m)
	r.leader.Budget.SetRate(r.now, 30_000.0/12)
	r.run(10 * time.Minute)
	r.wantCounters(m, 5000)
	r.run(150 * time.Second) // the others have ten ways to be read, of which eight take those ten minutes
	spent := r.leader.Budget.Totals().FailedTrials
	if r.run(time.Minute); r.leader.Budget.Totals().FailedTrials > spent {
		t.Error("the other frames are searched for ever")
	}
}

func TestAMeterThatJumpsFarAndChangesItsProfileIsFound(t *testing.T) {
	for _, jump := range []uint32{20_000, 1_000_000} {
		r, m := newRig(t), newMeter(1, frame.Spread, 0)
		r.put(m)
		r.offer(r.heard(m, 0, 0))
		m.session.Profile = frame.Full
		for fcnt := range uint32(3) {
			r.offer(r.heard(m, jump+fcnt, 0))
		}
		r.run(10 * time.Second)
		r.wantCounters(m, 0, jump, jump+1, jump+2)
	}
}

// One station has heard more frames of strangers at the address than a Retry reads, and before those of the meter.
func TestFramesThatStayKeptHideNoLaterOnes(t *testing.T) {
	for _, counterUnknown := range []bool{false, true} {
		r := (&rig{t: t, limits: view.Limits{MostGathered: 16, MostResolved: 4, FarWraps: 64}}).start()
		m, first := newMeter(1, frame.Lean, 0), uint32(0)
		if m.CounterUnknown = counterUnknown; counterUnknown {
			first, r.leader.Budget = 5000, verify.NewBudget(0, 0)
		}
		for fcnt := range uint32(60) {
			if fcnt == 41 {
				r.offerFrom(1, r.heard(m, first, 0))
				r.offerFrom(1, r.heard(m, first+1, 0))
			}
			r.offerFrom(1, r.heard(neighbourOf(m, 3), fcnt, 0))
		}
		r.put(m)
		r.run(5 * time.Minute)
		r.wantCounters(m, first, first+1)
		if r.leader.Retrying() {
			t.Error("the address is tried for ever")
		}
	}
}

func TestFramesInAnotherProfileAreFoundForAMeterWithNoCounter(t *testing.T) {
	r, sending, listed := newRig(t), newMeter(1, frame.Lean, 0), newMeter(1, frame.Spread, 0)
	listed.CounterUnknown = true
	r.put(listed)
	r.offer(r.heard(sending, 100_000, 0))
	r.offer(r.heard(sending, 100_001, 0))
	r.run(time.Minute)
	r.wantCounters(listed, 100_000, 100_001)
}

// A search takes the likely ways first, and guesses from the meter's counter. Both may change while it runs.
func TestFarFramesAreFoundThoughTheirMeterMovesOnDuringTheSearch(t *testing.T) {
	for _, next := range []uint32{1, 4950} {
		r, listed, sending := newRig(t), newMeter(1, frame.Lean, 0), newMeter(1, frame.Spread, 0)
		r.leader.RetryRate = 1000
		r.put(listed)
		r.offer(r.heard(sending, 5000, 0))
		r.offer(r.heard(sending, 5001, 0))
		r.run(4 * time.Second)
		r.wantCounters(listed)
		want := []uint32{1, 5000, 5001}
		r.offer(r.heard(sending, 1, 0))
		if next > 1 {
			r.offer(r.heard(sending, next, 0))
			want = []uint32{1, next, 5000, 5001}
		}
		r.leader.RetryRate = 60_000
		r.run(time.Minute)
		r.wantCounters(listed, want...)
	}
}

func TestKeptFramesFarBehindAndFarApartAreAllDelivered(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 2100)
	for _, fcnt := range []uint32{100, 400, 700} {
		r.offer(r.heard(m, fcnt, 0))
	}
	r.put(m)
	r.offer(r.heard(m, 2100, 0))
	r.run(time.Minute)
	r.wantCounters(m, 2100, 700, 100, 400)
}

// All of them together take more trials than the budget can save. What was tried with a wrong key must be tried again.
func TestLongSearchesFromSavingsGoOnWhereTheyStopped(t *testing.T) {
	t.Parallel()
	for _, wrongKey := range []bool{false, true} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.leader.Budget, r.leader.RetryRate = verify.NewBudget(r.now, 0), 1e6
		r.leader.Budget.Open(1 << 12) // with too little for any far search
		m.CounterUnknown = true
		listed, strangers := m, uint32(16)
		if wrongKey {
			listed, strangers = newMeter(1, frame.Lean, 0), 0
			listed.NwkSKey, listed.CounterUnknown = []byte("another mistake!"), true
		}
		r.put(listed)
		r.offer(r.heard(m, 300_000, 0))
		for fcnt := range strangers {
			r.offer(r.heard(neighbourOf(m, 3), fcnt, 0))
		}
		r.run(time.Minute)
		if wrongKey {
			r.leader.Budget.SetRate(r.now, 30)
			r.run(10 * time.Minute)
			r.remove(listed)
			r.put(m)
			r.run(time.Second)
		}
		r.wantCounters(m)
		r.leader.Budget.SetRate(r.now, 30_000.0/12)
		for i := 0; i < 60 && len(r.readings) == 0; i++ {
			r.run(time.Minute)
		}
		r.wantCounters(m, 300_000)
	}
}

func TestAFarFrameIsPaidForAgainIfItsKeyIsMendedWhileTheBudgetIsEmpty(t *testing.T) {
	r, m, listed := newRig(t), newMeter(1, frame.Lean, 0), newMeter(1, frame.Lean, 0)
	listed.NwkSKey = []byte("another mistake!")
	open := func(shards int) {
		r.leader.Budget = verify.NewBudget(r.now, 0)
		r.leader.Budget.Open(shards)
	}
	earn := func() {
		r.run(time.Minute)
		r.leader.Budget.SetRate(r.now, 30_000.0/12)
		r.run(10 * time.Minute)
	}
	open(1 << 12) // with too little for a far search
	r.put(listed)
	r.offer(r.heard(m, 300_000, 0))
	earn()
	open(1 << 30) // with nothing
	r.remove(listed)
	r.put(m)
	earn()
	r.wantCounters(m, 300_000)
}

// The unpaid searches take turns, so the savings have finished with some wrong keys while all of those still run.
func TestFarFramesArePaidForAgainIfTheirKeysAreMendedDuringUnpaidSearches(t *testing.T) {
	t.Parallel()
	for _, diskTakes := range []time.Duration{0, 2 * time.Minute} { // in which those searches find the frames, and are forgotten
		r := newRig(t)
		for r.leader.Budget.SetRate(r.now, 30_000.0/12); r.now < 20*time.Minute; {
			r.wait(time.Second)
		}
		var fleet []meter
		for i := range uint64(40) {
			m, listed := newMeter(1+i, frame.Lean, 0), newMeter(1+i, frame.Lean, 0)
			listed.NwkSKey = []byte("another mistake!")
			r.offer(r.heard(m, 100_000, 0))
			r.put(listed)
			fleet = append(fleet, m)
		}
		r.run(50 * time.Second)

		gather := r.gather
		var slow *retry.Round
		r.gather = func(round *retry.Round) { slow = round }
		for r.put(newMeter(99, frame.Lean, 0)); slow == nil; {
			r.run(20 * time.Millisecond)
		}
		for _, m := range fleet {
			r.put(m)
		}
		r.run(diskTakes)
		r.gather = gather
		gather(slow)
		r.run(time.Minute)
		for _, m := range fleet {
			r.wantCounters(m, 100_000)
		}
	}
}
