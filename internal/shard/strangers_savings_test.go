package shard

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/verify"
)

// loneFarFrameComes reports whether one is delivered in time, after a stranger has sent a
// tagged frame at the address of each of some unheard meters. The shard has a 15,000th of a cluster's least income,
// and repair spends all that it may.
func loneFarFrameComes(t *testing.T, strangers uint64, jump uint32, within time.Duration, room uint64) bool {
	r, _ := withoutFarBudget(t)
	r.leader.KeptRoom = room
	m := newMeter(4, frame.Lean, 0)
	r.put(m)
	for i := range strangers {
		unheard := newMeter(10+i, frame.Lean, 0)
		r.put(unheard)
		r.offer(r.heard(neighbourOf(unheard, 11+i), 1000, 0))
	}
	r.run(time.Minute)
	r.offer(r.heard(m, jump, 0))
	r.run(time.Minute)
	r.wantCounters(m)
	r.leader.Budget.SetRate(r.now, 2)
	wrong, meters := r.heard(neighbourOf(m, 3), 0, 0).Frame, []verify.Meter{{Session: &m.session}}
	for station := uint64(0); r.now < within && len(r.readings) < 2; r.wait(time.Second) {
		for r.leader.Budget.Candidate(r.now, station%64, frame.Default().Layout(frame.Lean), wrong, meters, false, 0).Failed > 0 {
			station++
		}
	}
	return len(r.countersOf(m)) == 1
}

func TestALoneFarFrameIsSavedUpForBehindStrangers(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	const ample, scarce = 1 << 30, 40_000
	if !loneFarFrameComes(t, 8, 1_000_000, kept.For, ample) {
		t.Error("a few strangers' frames kept the longest jump waiting until it expired")
	}
	if !loneFarFrameComes(t, 256, 30_000, 18*time.Hour, ample) {
		t.Error("a likely jump waited for strangers' longer searches, or for repair")
	}
	if !loneFarFrameComes(t, 32, 1_000_000, 2*kept.For, ample) {
		t.Error("an intact frame of a registered meter expired while its search was owed")
	}
	knownbug.Expect(t, "strangers-spend-the-savings", func() error {
		if !loneFarFrameComes(t, 32, 1_000_000, 2*kept.For, scarce) {
			return errors.New("an intact frame of a registered meter expired, with no room to renew it in")
		}
		return nil
	})
}
