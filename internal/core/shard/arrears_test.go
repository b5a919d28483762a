package shard

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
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
			r.run(holdAtMost)
			r.elect() // so that the next copies are kept too
		}
		r.put(m)
		r.run(holdAtMost)
		r.wantCounters(m, 100, 102)
		r.elect()
		r.put(other)
		r.run(holdAtMost)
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
		r.run(2 * holdAtMost)
		if got := slices.Sorted(slices.Values(r.countersOf(m))); !slices.Equal(got, want) || r.leader.Retrying() {
			t.Errorf("%v: %v were delivered", p, got)
		}
	}
}

// The model is the set of paid counters.
func TestACounterIsOwedUntilItIsPaid(t *testing.T) {
	const next = 30
	rapid.Check(t, func(t *rapid.T) {
		s, paid := raisedState(1, next), map[uint32]bool{}
		s.kept.Waiting = 1
		s.owe(0)
		for _, fcnt := range rapid.SliceOfDistinct(rapid.Uint32Range(0, next-1), rapid.ID).Draw(t, "paid") {
			s.kept.paid(0, fcnt)
			paid[fcnt] = true
		}
		s.kept.readArrears(&cursor{data: s.kept.appendArrears(nil)})
		runs := 0
		for fcnt := range uint32(next + 1) {
			if s.owes(0, fcnt) != (fcnt < next && !paid[fcnt]) {
				t.Fatalf("counter %d, in %v", fcnt, s.kept.arrears)
			}
			if paid[fcnt] && !paid[fcnt+1] {
				runs++
			}
		}
		if got := s.kept.arrears[0].paid; len(got) != runs {
			t.Fatalf("%v, for %d runs", got, runs)
		}
	})
}
