package topology

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func TestAlarmsChangeOneAtATime(t *testing.T) {
	top := &api.Topology{Level: levels.Newest}
	change := func(c *api.AlarmChange) (*api.Topology, error) {
		return Next(top, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Change{Change: &api.TopologyChange{Change: &api.TopologyChange_Alarms{Alarms: c}}}}))
	}
	type known = []*api.Acknowledgement
	for i, step := range []struct {
		change  *api.AlarmChange
		want    string
		version uint64
	}{
		{&api.AlarmChange{Set: []*api.Threshold{{Kind: "b", Value: 2}, {Kind: "a", Value: 1}}}, "a=1 b=2 ", 1},
		{&api.AlarmChange{Set: []*api.Threshold{{Kind: "b", Value: 2}}}, "a=1 b=2 ", 1},
		{&api.AlarmChange{Set: []*api.Threshold{{Kind: "a"}, {Kind: "b", Value: 3}}, Acknowledge: known{{Kind: "k", Subject: "y", UntilUnix: 5}, {Kind: "k", Subject: "x"}}}, "b=3 k/x:0 k/y:5 ", 2},
		{&api.AlarmChange{Acknowledge: known{{Kind: "k", Subject: "x", UntilUnix: 9}}, NowUnix: 5}, "b=3 k/x:9 ", 3},
		{&api.AlarmChange{Withdraw: known{{Kind: "k", Subject: "x"}}}, "b=3 ", 4},
	} {
		var err error
		if top, err = change(step.change); err != nil {
			t.Fatal(err)
		}
		var got string
		for _, s := range top.Alarms.Thresholds {
			got += fmt.Sprintf("%s=%v ", s.Kind, s.Value)
		}
		for _, a := range top.Alarms.Acknowledgements {
			got += fmt.Sprintf("%s/%s:%d ", a.Kind, a.Subject, a.UntilUnix)
		}
		if got != step.want || top.Version != step.version {
			t.Errorf("step %d gave %q in version %d", i, got, top.Version)
		}
	}
	for _, bad := range []*api.AlarmChange{{Set: []*api.Threshold{{Kind: "a", Value: math.NaN()}}}, {Acknowledge: known{{Note: strings.Repeat("x", 1<<20)}}}} {
		if _, err := change(bad); err == nil {
			t.Errorf("%.60v was taken", bad)
		}
	}
}
