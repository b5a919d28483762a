package routing

import (
	"testing"

	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/route"
	"fernmoor.example/reweave/internal/node/mesh"
)

func TestRequestsGoRoundASilentLink(t *testing.T) {
	v := newView(1, oneShard, mesh.New(mesh.Config{}))
	v.Hear(2, &peerpb.Beacon{Leads: []*peerpb.Lead{{Group: 0, Term: 9}}})
	for _, vouches := range []bool{true, false} {
		if v.FindGoBetween([]uint32{2, 3}, map[uint32]*peerpb.Beacon{3: {GoBetween: vouches}}) {
			t.Error("it offers to pass requests on to a leader that it does not hear")
		}
		report, command := v.waysTo(0).Of(route.Policy{}), v.waysTo(0).Of(route.Policy{Command: true})
		if (report.Node == 3) != vouches || command.Node != 2 {
			t.Errorf("node 3 reaches the leader: %t; a report goes to node %d, and a command to node %d", vouches, report.Node, command.Node)
		}
	}
}
