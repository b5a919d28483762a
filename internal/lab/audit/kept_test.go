package audit

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestAKeptFrameIsOwedAndItsDeadlineRunsFromItsKeys(t *testing.T) {
	for after, want := range map[time.Duration]int{time.Second: 0, Deadline + time.Second: 1, -1: 1} {
		s, tx := newScript(Config{}), transmission(1)
		tx.Kept = true
		origin := s.Sent(tx)
		s.offer(1, tx.Frame, origin)
		s.Acked(s.now, gateway, 1)
		v := s.hopeless(1)
		v.Reason = api.Reason_REASON_UNKNOWN_METER
		s.resolve(v)
		s.wait(time.Hour)
		s.Settleable(s.now, origin)
		if after > 0 {
			s.wait(after)
			s.deliver(s.reading(1, 1, false))
		}
		if got := s.Finish().Violations; len(got) != want {
			t.Errorf("delivered %v after its keys: %v", after, got)
		}
	}
}
