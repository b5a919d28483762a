package intake

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/topology"
)

// shutDetail is all that an earlier release's agent can log, since it has no name for the reason.
const shutDetail = "the cluster is shut after a restore or an accepted loss, until its operator runs `reweave cluster recovered`"

// FollowRecovery has the intake refuse the reports of the shards that a topology shuts.
func (in *Intake) FollowRecovery(top *api.Topology) {
	for number := range top.Shards {
		box := &in.outboxes[number]
		box.mu.Lock()
		box.shut = topology.Shut(top, number)
		box.mu.Unlock()
	}
}
