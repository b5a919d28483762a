package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/core/verify"
)

func TestTwoFarFramesPairUpThoughARetryBeganBetweenThem(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.leader.Budget = verify.NewBudget(0, 0)
	r.put(m)
	for fcnt := range uint32(40) { // which leave nothing to pay for a far guess
		r.offer(r.heard(neighbourOf(m, 3), fcnt, 0))
	}
	r.run(2 * timing.HoldAtMost)

	gather := r.gather
	var slow *Retry
	r.gather = func(retry *Retry) { slow = retry }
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
	r := (&rig{t: t, limits: Limits{MostFarFrames: 1, FarWraps: 32}}).start()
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
