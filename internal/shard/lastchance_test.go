package shard

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
)

// The meter's first frame is kept, and its second only held for want of room, when its keys come. That one is kept when its hold ends.
func TestAPlainFrameThatIsOnlyHeldIsDeliveredByItsImport(t *testing.T) {
	for variant := range 4 {
		r, m := newRig(t), inNewRange(newMeter(2, frame.Plain, 0))
		second, forged, elected := m, variant&1 != 0, variant&2 != 0
		if forged {
			second.session.NwkSKey[9]++
		}
		r.leader.KeptRoom = 40_000
		r.put(newMeter(1, frame.Lean, 0))
		r.offer(r.heard(m, 0, 0))
		r.fillOthersShare()
		r.offer(r.heard(second, 1, 0))
		if r.put(m); elected {
			r.elect()
		}
		if r.run(2 * timing.HoldAtMost); !forged {
			r.wantCounters(m, 0, 1)
		} else if r.wantCounters(m, 0); r.leader.Budget.Totals().PlainFailedTrials == 0 {
			t.Error("a failure in its place is not charged")
		}
	}
}
