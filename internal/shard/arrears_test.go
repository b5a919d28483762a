package shard

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
)

func TestAnOwedFrameIsDeliveredAfterAHigherOne(t *testing.T) {
	for _, p := range []frame.Profile{frame.Lean, frame.Strong, frame.Spread} {
		r, m := newRig(t), newMeter(1, p, 200)
		other := m.clone()
		other.Fport, other.session.Usual.Port = 8, 8
		for range 2 {
			r.offer(r.heard(m, 100, 0))
			r.offer(r.heard(other, 101, 0))
			r.offer(r.heard(m, 102, 0))
			r.run(timing.HoldAtMost)
			r.elect() // so that the next copies are kept too
		}
		r.put(m)
		r.run(timing.HoldAtMost)
		r.wantCounters(m, 100, 102)
		r.elect()
		r.put(other)
		r.run(timing.HoldAtMost)
		r.wantCounters(m, 100, 102, 101)
		r.checkFollower()
	}
}

func TestOwedRunsThatLieFarApartAreAllFound(t *testing.T) {
	for _, p := range allProfiles {
		r, m, want := newRig(t), newMeter(1, p, 90_002), []uint32{1000, 1001, 25_000, 25_001, 50_000, 50_001, 90_000, 90_001}
		for _, fcnt := range want {
			r.offer(r.heard(m, fcnt, 0))
		}
		r.put(m)
		r.run(2 * timing.HoldAtMost)
		if got := slices.Sorted(slices.Values(r.countersOf(m))); !slices.Equal(got, want) || r.leader.Retrying() {
			t.Errorf("%v: %v were delivered", p, got)
		}
	}
}
