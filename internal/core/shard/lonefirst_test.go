package shard

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/kept"
	"fernmoor.example/reweave/internal/core/verify"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// Sound meters each send one plain frame and no other, while a list with wrong keys stays as it is.
func TestALoneFirstFrameOutlastsAListWithWrongKeys(t *testing.T) {
	const sound = 50
	behind := func(wrong int) error {
		r := newRig(t)
		r.leader.Budget = verify.NewBudget(r.now, 30_000.0/12)
		r.leader.Budget.AllowRefunds(0)
		r.sendUnderWrongKeys(uint64(wrong), 1)
		for eui := range uint64(sound) {
			m := newMeter(1+eui, frame.Plain, 0)
			r.put(m)
			r.offerFrom(0, r.heard(m, 0, 0))
		}
		for r.now < kept.AtMost+kept.Overtime {
			r.wait(30 * time.Second)
		}
		if len(r.readings) < sound {
			return fmt.Errorf("%d of %d readings came behind %d wrong keys", len(r.readings), sound, wrong)
		}
		return nil
	}
	if err := behind(400); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "wrong-list-strands-lone-first-frames", func() error { return behind(4000) })
}
