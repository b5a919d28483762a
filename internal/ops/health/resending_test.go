package health

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestStatusSaysHowFarEachStationHasSentAgain(t *testing.T) {
	const backup, restore = 1_000_000, 1_003_000
	answers := func(all ...*api.Resending) *api.NodeStatus {
		node := new(api.NodeStatus)
		for i, answer := range all {
			node.Stations = append(node.Stations, &api.StationStatus{Station: uint64(1 + i), Resending: answer})
		}
		return node
	}
	status := &api.ClusterStatus{
		Topology: &api.Topology{Recoveries: []*api.Recovery{{Name: 7, BackupUnix: backup, BeganUnix: restore, Recalls: true}}},
		Nodes: []*api.NodeStatus{
			answers(&api.Resending{Sent: 90}, &api.Resending{Sent: 5, Left: 9}, nil, &api.Resending{Incomplete: true, WholeFromS: backup + 60},
				&api.Resending{Incomplete: true, WholeFromS: backup - 30}, &api.Resending{Incomplete: true}),
			answers(&api.Resending{Incomplete: true}, &api.Resending{Sent: 10, Left: 4}), // the first has restarted since it finished
		},
	}
	all := resendingOf(status, time.Unix(restore, 0))
	var states []ResendState
	for _, r := range all.Stations {
		states = append(states, r.State)
	}
	if fmt.Sprint(states) != "[done sending no_answer partial done partial]" {
		t.Errorf("the states are %v", states)
	}
	for _, want := range []string{"2 of 6 stations", "100 reports", "0000000000000002 (4 left)", "0000000000000004 (only from 1970-01-12T13:47:40Z), 0000000000000006"} {
		if !strings.Contains(all.note(), want) {
			t.Errorf("%q is not in%s", want, all.note())
		}
	}
	if resendingOf(status, time.Unix(restore, 0).Add(resendingShownFor+time.Second)) != nil {
		t.Error("it is shown for ever")
	}
}
