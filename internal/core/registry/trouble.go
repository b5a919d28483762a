package registry

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/record"
)

// handOverTroubles tells each new session how well the one that it replaces was served, so that a join hides no badly served meter.
func (k kin) handOverTroubles(sessions []completed, listed enrolment) {
	isCurrent := func(s *api.SessionInfo) bool { return s.GetState() == api.SessionState_SESSION_STATE_CURRENT }
	troubles := map[uint64]*api.MeterTrouble{}
	for _, ref := range listed.earlier {
		if t := k.rows[nameOf(ref)].GetTrouble(); t.GetCounters() > troubles[ref.DevEui].GetCounters() {
			troubles[ref.DevEui] = t
		}
	}
	for i, c := range sessions {
		if troubles[c.DevEui] == nil || c.Pending {
			continue
		}
		// One that comes back would get its own losses again, from its successor.
		if own := k.rows[nameOf(record.RefOf(c.Meter))]; own == nil || isCurrent(own) && own.Trouble != troubles[c.DevEui] {
			sessions[i].trouble = troubles[c.DevEui]
		}
	}
}
