package shard

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/verify"
)

// loneFirstFramesCome has sound meters each send one plain frame and no other, while a list with wrong keys stays as it is.
func loneFirstFramesCome(t *testing.T, wrong, room uint64, within time.Duration) error {
	const sound = 50
	r := newRig(t)
	r.leader.KeptRoom, r.leader.Budget = room, verify.NewBudget(r.now, 30_000.0/12)
	r.leader.Budget.AllowRefunds(0)
	r.sendUnderWrongKeys(wrong, 1)
	for eui := range uint64(sound) {
		m := newMeter(1+eui, frame.Plain, 0)
		r.put(m)
		r.offerFrom(0, r.heard(m, 0, 0))
	}
	for r.now < within && len(r.readings) < sound {
		r.wait(30 * time.Second)
	}
	if len(r.readings) < sound {
		return fmt.Errorf("%d of %d readings came behind %d wrong keys", len(r.readings), sound, wrong)
	}
	return nil
}

func TestALoneFirstFrameOutlastsAListWithWrongKeys(t *testing.T) {
	const ample, scarce = 1 << 30, 4 << 20
	if err := errors.Join(loneFirstFramesCome(t, 400, ample, kept.AtMost+kept.Overtime), loneFirstFramesCome(t, 4000, ample, 2*kept.For)); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "wrong-list-strands-lone-first-frames", func() error { return loneFirstFramesCome(t, 4000, scarce, 2*kept.For) })
}

func TestAFirstFrameWaitsUntilItIsJudgedUnlessItsMeterIsErasedMeanwhile(t *testing.T) {
	const meters = 400
	r := newRig(t)
	r.leader.Budget = verify.NewBudget(r.now, 30_000.0/384)
	r.leader.Budget.AllowRefunds(0)
	eraseAndAdd := func(count uint64) {
		for i := range count {
			m := newMeter(1000+i, frame.Plain, 0)
			r.put(m)
			r.erase(m)
			r.put(m)
		}
	}
	eraseAndAdd(meters) // which is before their frames
	r.wait(kept.StretchTime)
	r.sendUnderWrongKeys(meters, 1)
	eraseAndAdd(meters / 4)
	for _, want := range []struct {
		by      time.Duration
		expired uint64
	}{{kept.AtMost + kept.Overtime + time.Hour, meters / 4}, {5 * kept.For, meters}} {
		for r.now < want.by {
			r.wait(time.Minute)
		}
		if k := r.state.Kept(); k.Expired != want.expired {
			t.Errorf("by %v, %d frames should have expired: %+v", want.by, want.expired, k)
		}
	}
}
