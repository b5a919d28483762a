package intake

import (
	"net"
	"time"

	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// shutDetail is all that an earlier release's agent can log, since it has no name for the reason.
const shutDetail = "the cluster is shut after a restore or an accepted loss, until its operator runs `reweave cluster recovered`"

// FollowRecovery has the intake refuse the reports of the shards that a topology shuts, and ask for those that its backup lacked.
func (in *Intake) FollowRecovery(top *api.Topology) {
	in.recall.Store(recallOf(top))
	for number := range top.Shards {
		box := &in.outboxes[number]
		box.mu.Lock()
		box.shut = topology.Shut(top, number)
		box.mu.Unlock()
	}
}

// TurnAway is EndFramed for a station that may not connect. It still learns whom not to trust, since after
// an accepted loss it waits to be admitted, and the nodes that were given up would take its reports meanwhile.
func (in *Intake) TurnAway(conn net.Conn, why error) {
	_ = conn.SetDeadline(in.cfg.Process.Wall().Add(time.Second))
	_ = (&framedWriter{to: conn}).send(&api.Receipt{Error: status.Convert(why).Message(), Barred: *in.barred.Load()})
}
