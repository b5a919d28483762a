package shard

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// heldAtItsImport has a plain meter's first frame kept, and its second only held for want of room, when its keys come.
// That one is kept when its hold ends, and so misses the import's look, which alone could believe it by itself.
func heldAtItsImport(t *testing.T) (*rig, meter) {
	r, m := newRig(t), inNewRange(newMeter(2, frame.Plain, 0))
	r.leader.KeptRoom = 40_000
	r.put(newMeter(1, frame.Lean, 0))
	r.offer(r.heard(m, 0, 0))
	r.fillOthersShare()
	r.offer(r.heard(m, 1, 0))
	r.put(m)
	r.run(2 * timing.HoldAtMost)
	r.passAgain()
	return r, m
}

func TestAPlainFrameThatIsOnlyHeldIsDeliveredByItsImport(t *testing.T) {
	r, _ := heldAtItsImport(t)
	knownbug.Expect(t, "held-plain-frame-misses-import", func() error {
		if len(r.delivered()) < 2 {
			return errors.New("the meter's newest frame still waits")
		}
		return nil
	})
}

func TestAPlainFrameThatMissedItsImportIsDeliveredWithTheNext(t *testing.T) {
	r, m := heldAtItsImport(t)
	r.wantCounters(m, 0)
	r.elect()
	r.idle(15 * time.Minute)
	r.offer(r.heard(m, 2, 0))
	r.run(2 * timing.HoldAtMost)
	r.wantCounters(m, 0, 2, 1)
}

func TestAPlainFrameThatMissedItsImportIsDeliveredThoughNoOtherComes(t *testing.T) {
	for _, elections := range []bool{false, true} {
		r, m := heldAtItsImport(t)
		for range 16 {
			if elections {
				r.elect()
			}
			r.idle(time.Hour)
		}
		r.wantCounters(m, 0, 1)
	}
}
