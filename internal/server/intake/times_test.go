package intake

import (
	"testing"

	"fernmoor.example/reweave/internal/core/shard/record"
)

func TestAGuessedTimeIsStoredAsSuchOnceEveryNodeUnderstandsThat(t *testing.T) {
	for _, c := range []struct {
		final, guessed bool
		longerS        uint32
		want           bool
	}{
		{final: false, guessed: true},
		{final: true, guessed: true, want: true},
		{final: true, longerS: mostWaitedLongerS},
		{final: true, longerS: mostWaitedLongerS + 1, want: true},
	} {
		r := newRig(t, 1e9)
		var stored []byte
		r.cfg.Store = func(_ int, reports []byte, _ func(Outcome)) {
			reports, _, _ = record.CutDating(reports)
			stored = append(stored, reports...)
		}
		if c.final {
			r.StoreUncertainTimes()
		}
		batch := r.batch(3, 0)
		batch.WaitUncertain, batch.WaitedLongerS = c.guessed, c.longerS
		r.admit(r.connect(1), batch)
		r.Gather()
		right := 0
		for report := range record.Reports(stored) {
			if report.TimeUncertain() == c.want && report.CRC() == batch.Reports[0].Crc {
				right++
			}
		}
		if right != len(batch.Reports) {
			t.Errorf("%+v: %d reports were stored right", c, right)
		}
	}
}
