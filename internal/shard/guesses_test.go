package shard

import (
	"errors"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// guesser returns one who sends a meter's frames with the right MIC, or with a wrong one.
func guesser(m meter, right bool) meter {
	if !right {
		m.session.NwkSKey[5]++
	}
	return m
}

// A forger who learns that a MIC was right has only the tag's other 20 bits left to guess.
func TestNoVerdictConfirmsAPartOfATag(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0).inVersion(2)
	r.put(mistyped(m))
	rightMIC, wrongMIC := r.heard(m, 0, 0), r.heard(guesser(m, false), 1, 0)
	r.offer(rightMIC)
	r.offer(wrongMIC)
	r.searchFor(2 * timing.Hold)
	if right, wrong := r.verdictOf(rightMIC).GetReason(), r.verdictOf(wrongMIC).GetReason(); right != wrong {
		t.Errorf("a right MIC gets %v, and a wrong one %v", right, wrong)
	}
}

// One who learns it of a plain frame need only send that again once its counter is expected.
func TestNoVerdictConfirmsAMICThatNobodyPaidFor(t *testing.T) {
	for _, fcnt := range []uint32{1000, 40_000, 500_000} {
		reason := func(right bool) api.Reason {
			r, m := newRig(t), newMeter(1, frame.Plain, 0)
			r.put(m)
			guess := r.heard(guesser(m, right), fcnt, 0)
			r.offer(guess)
			r.searchFor(2 * timing.Hold)
			return r.verdictOf(guess).GetReason()
		}
		if right, wrong := reason(true), reason(false); right != wrong || right != api.Reason_REASON_UNCONFIRMED {
			t.Errorf("at counter %d, a right MIC gets %v, and a wrong one %v", fcnt, right, wrong)
		}
	}
}

func TestNoChargeConfirmsAMICThatNobodyPaidFor(t *testing.T) {
	charged := func(right bool) uint64 {
		r, m := newRig(t), newMeter(1, frame.Plain, 0)
		r.put(m)
		r.offer(r.heard(guesser(m, right), 1000, 0))
		r.run(timing.Hold)
		r.offer(r.heard(guesser(m, false), 1001, 0))
		return r.leader.Budget.Totals().PlainFailedTrials
	}
	knownbug.Expect(t, "pairs-confirm-a-guessed-mic", func() error {
		if charged(true) != charged(false) {
			return errors.New("a failure is charged only beside a guess that was right")
		}
		return nil
	})
}

// A station can replay any frame for nothing, since its own meter explains it.
func TestAReplayIsNoFreeGuessForAnotherMeterAtItsAddress(t *testing.T) {
	r, other, sender := newRig(t), newMeter(1, frame.Plain, 0), newMeter(2, frame.Plain, 100)
	sender.session.Addr, sender.DevAddr = other.session.Addr, other.DevAddr
	both, key := falseMIC(&other, 100, 100)
	sender.session.NwkSKey, sender.NwkSKey = key, key[:]
	r.put(sender)
	r.offer(both)
	r.put(other)
	r.elect()
	r.offer(&api.Report{Frame: both.Frame, Crc: both.Crc})
	for _, fcnt := range []uint32{30, 60, 90, 101} {
		r.offer(r.heard(other, fcnt, 0))
		r.run(timing.Hold)
	}
	if got := r.delivered(); len(got) != 5 {
		t.Errorf("five frames were sent, and the readings are %v", got)
	}
}

func TestAFrameThatMatchedTwoMetersIsNotLeftToOneByTheOthersRemoval(t *testing.T) {
	r, other, sender := newRig(t), newMeter(1, frame.Plain, 100), newMeter(2, frame.Plain, 100)
	sender.session.Addr, sender.DevAddr = other.session.Addr, other.DevAddr
	both, key := falseMIC(&other, 100, 100)
	sender.session.NwkSKey, sender.NwkSKey = key, key[:]
	r.put(sender)
	r.put(other)
	r.offer(both)
	r.run(timing.HoldAtMost)
	r.remove(sender)
	r.offer(r.heard(other, 101, 0))
	r.run(timing.Hold)
	r.wantCounters(other, 101)
}

// matchingTwo returns a rig with two meters at one address, and the sender's frame 100, whose MIC is right for both.
func matchingTwo(t *testing.T, othersNext uint32) (r *rig, other, sender meter, both *api.Report) {
	r, other, sender = newRig(t), newMeter(1, frame.Plain, othersNext), newMeter(2, frame.Plain, 100)
	sender.session.Addr, sender.DevAddr = other.session.Addr, other.DevAddr
	both, key := falseMIC(&other, 100, 100)
	sender.session.NwkSKey, sender.NwkSKey = key, key[:]
	r.put(other)
	r.offer(r.heard(other, othersNext, 0))
	r.put(sender)
	return r, other, sender, both
}

func TestATrueFrameThatMatchesANeighbourByChanceIsDelivered(t *testing.T) {
	for name, neighbours := range map[string][]uint32{"at a used counter": {100}, "at one far ahead": {0}, "at the one that it sends next": {99, 100}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, other, sender, both := matchingTwo(t, neighbours[0])
			r.offer(both)
			for _, fcnt := range neighbours[1:] {
				r.offer(r.heard(other, fcnt, 0))
			}
			r.offer(r.heard(sender, 101, 0))
			r.run(timing.HoldAtMost)
			r.wantCounters(other, neighbours...)
			if got := r.delivered(); len(got) != len(neighbours)+2 {
				t.Errorf("the readings are %v", got)
			}
		})
	}
}

func TestATrueFrameIsDeliveredIfItMatchesANeighbourAtACounterThatWentUnheard(t *testing.T) {
	r, other, sender, both := matchingTwo(t, 99)
	r.offer(both)
	r.offer(r.heard(other, 101, 0))
	r.offer(r.heard(sender, 101, 0))
	r.run(timing.HoldAtMost)
	r.wantCounters(other, 99, 101)
	knownbug.Expect(t, "two-meters-match-a-frame", func() error {
		if len(r.delivered()) < 4 {
			return errors.New("the frame that matches both meters was not delivered")
		}
		return nil
	})
}

// Its match with a neighbour would be believed, so its failure there is a risk.
func TestAFrameFarAheadOfItsMeterPaysForANeighbourThatExpectsItsCounter(t *testing.T) {
	r, behind, expecting := newRig(t), newMeter(1, frame.Plain, 0), newMeter(2, frame.Plain, 100)
	expecting.session.Addr, expecting.DevAddr = behind.session.Addr, behind.DevAddr
	r.put(behind)
	r.offer(r.heard(behind, 0, 0))
	r.put(expecting)
	if paid := r.chargeFor(func() { r.offer(r.heard(behind, 100, 0)) }); paid != 1 {
		t.Errorf("it cost %d trials", paid)
	}
}
