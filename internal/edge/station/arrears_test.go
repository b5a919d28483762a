package station

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

func TestAMeterWaitsForTheForwarderOnlyWhileThatCanSaveItsFrames(t *testing.T) {
	const (
		missed, other                  frame.DevAddr = 1, 2
		none, current, waiting, behind               = api.Forwarding_FORWARDING_NONE, api.Forwarding_FORWARDING_CURRENT, api.Forwarding_FORWARDING_WAITING, api.Forwarding_FORWARDING_BEHIND
	)
	for _, c := range []struct {
		outage, after time.Duration
		meter         frame.DevAddr
		stands        api.Forwarding
		withheld      bool
	}{
		{time.Second, time.Second, missed, current, true},
		{time.Second, time.Second, missed, none, false},
		{time.Second, time.Second, other, behind, false},
		{time.Second, time.Minute, missed, current, false},
		{time.Second, time.Minute, missed, behind, true},
		{time.Second, 6 * time.Minute, missed, behind, false},
		{time.Hour, 5 * time.Second, missed, waiting, true},
		{time.Hour, 15 * time.Second, missed, waiting, false},
		{time.Hour, 15 * time.Second, missed, current, false},
		{time.Hour, 3 * time.Hour, missed, behind, true},
		{time.Hour, 3 * time.Hour, other, behind, false},
		{time.Hour, 5 * time.Hour, missed, behind, false},
	} {
		var a arrears
		now := time.Unix(1e9, 0)
		for back, meter := now.Add(c.outage), missed; now.Before(back); now, meter = now.Add(time.Second/2), 100 { // it sends only as the outage begins
			if !a.withholds(meter, func() api.Forwarding { return waiting }, now) {
				a.unanswered(now)
				a.owe(meter, now)
			}
			a.sweep(now)
		}
		a.answered(now)
		now = now.Add(c.after)
		if a.sweep(now); a.withholds(c.meter, func() api.Forwarding { return c.stands }, now) != c.withheld {
			t.Errorf("%+v is not so", c)
		}
		if a.sweep(now.Add(24 * time.Hour)); a.missedAt != nil {
			t.Errorf("%+v: a day later it keeps %d meters", c, len(a.missedAt))
		}
	}
}

func TestLostDatagramsAmongAnsweredOnesAreNoSilence(t *testing.T) {
	var a arrears
	sentAt := time.Unix(1e9, 0)
	a.answered(sentAt.Add(time.Millisecond))
	for range 10 {
		a.unanswered(sentAt)
	}
	if a.isSilent() {
		t.Error("the server seems silent")
	}
}
