package routing

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

func TestOnlyMoreThanAFailoverHampersTheSearch(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		at   func(since time.Duration) outlook // for the ten seconds of the trouble
		want bool
	}{
		"a failover": {func(d time.Duration) outlook {
			if d < 2*s {
				return outlook{unanswered: d, leaderless: true, reroutes: 1 + uint32(d/s)}
			}
			return outlook{reroutes: 2}
		}, false},
		"a shard without a leader": {func(time.Duration) outlook { return outlook{leaderless: true} }, true},
		"a shut shard":             {func(time.Duration) outlook { return outlook{shut: true} }, true},
		"a thin link":              {func(d time.Duration) outlook { return outlook{unanswered: d} }, true},
		"a link that flaps":        {func(d time.Duration) outlook { return outlook{reroutes: 1 + uint32(d/(3*s))} }, true},
	} {
		var h hampers
		var last outlook
		const began = time.Hour
		inTime := false
		for now := began - s; now < began+time.Minute; now += timing.Watch {
			o, since := outlook{reroutes: last.reroutes}, now-began
			if 0 <= since && since < 10*s {
				o = c.at(since)
			}
			h.look(now, o)
			if last = o; h.inForce(now) && (!c.want || since < 0 || since > 10*s+hamperLasts) {
				t.Fatalf("%s: it is hampered after %v", name, since)
			}
			inTime = inTime || h.inForce(now) && since < timing.Hold
		}
		if inTime != c.want {
			t.Errorf("%s: the first copies are given up before it counts as hampered", name)
		}
	}
}

func TestTheOldestCallThatWaitsIsFound(t *testing.T) {
	for _, first := range []time.Duration{0, 15 * time.Second, time.Hour} {
		var u unanswered
		now := first + timing.Try
		u.sentAt(first).Add(1)
		u.sentAt(now - time.Second).Add(1)
		for _, want := range []time.Duration{timing.Try, time.Second, 0} {
			if got := u.longestWait(now); got != want {
				t.Errorf("at %v the longest wait is %v, want %v", now, got, want)
			}
			u.sentAt(now - want).Add(-1)
		}
	}
}
