package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
)

func TestALonePlainFrameIsDeliveredFromBehindItsWindow(t *testing.T) {
	const next, missed, interval = 100_000, 60_000, 10 * time.Second
	for name, c := range map[string]struct {
		waited               time.Duration
		besideReading, early bool
		expected             bool
	}{
		"its wait explains that":   {waited: (next - missed) * interval, expected: true},
		"it came before its keys":  {waited: (next - missed) * interval, early: true, expected: true},
		"it lies beside a reading": {waited: time.Minute, besideReading: true, expected: true},
		"nothing speaks for it":    {waited: time.Minute},
	} {
		for _, forged := range []bool{false, true} {
			r, m := newRig(t), newMeter(1, frame.Plain, missed+1)
			m.Handover, r.leader.UnixMs = false, func() int64 { return r.now.Milliseconds() }
			if r.wait(7 * day); c.besideReading {
				r.put(m)
				r.offerHeard(r.now, m, missed+1)
			}
			sender, before := m, len(r.readings)
			if m.NextFcnt = next; forged {
				sender.session.NwkSKey[9]++
			}
			if !c.early {
				r.put(m)
			}
			r.offerHeard(r.now-c.waited, sender, missed)
			r.put(m)
			r.run(time.Minute)
			// A match is believed just where a failure is paid for.
			delivered, charged := len(r.readings) > before, r.leader.Budget.Totals().PlainFailedTrials
			if delivered != (c.expected && !forged) || (charged == 1) != (c.expected && forged) {
				t.Errorf("%s, forged %t: delivered %t, with %d trials charged", name, forged, delivered, charged)
			}
		}
	}
}
