package commands_test

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestMetersThatHaveJoinedOftenDoNotStopTheirShard(t *testing.T) {
	s := newSite(t)
	// All these sessions are at addresses of one shard.
	var crowd []*api.Meter
	for number := 2; len(crowd) < 800; number++ {
		if m := newMeter(number, 0); record.OfAddr(m.Addr.NwkAddr(), 6) == 0 {
			m.eui = 2
			crowd = append(crowd, m.joined())
		}
	}
	must(s.admin.PutMeters(s.ctx, crowd...))
	for _, session := range must(s.admin.GetMeter(s.ctx, 2)).Sessions[:len(crowd)-1] {
		if session.State != api.SessionState_SESSION_STATE_SUPERSEDED {
			t.Fatalf("an earlier session is %v", session)
		}
	}
	if removed := must(s.admin.RemoveMeters(s.ctx, 2, 2)); removed != 1 {
		t.Fatalf("%d were removed", removed)
	}
}
