package topology

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/levels"
)

func TestOnlyARunningNodeOfAnOldReleaseHoldsTheLevelBack(t *testing.T) {
	for name, c := range map[string]struct {
		third           *api.NodeStatus
		unheardBySecond []uint32
		want            []uint32
	}{
		"of the last release":           {&api.NodeStatus{Id: 3, Level: levels.Previous}, nil, nil},
		"older":                         {&api.NodeStatus{Id: 3, Level: levels.Lowest - 1}, nil, []uint32{3}},
		"too old to give its level":     {&api.NodeStatus{Id: 3}, nil, []uint32{3}},
		"down":                          {&api.NodeStatus{Id: 3, Error: "no answer"}, []uint32{3}, nil},
		"heard by the second node only": {&api.NodeStatus{Id: 3, Error: "no answer"}, nil, []uint32{3}},
	} {
		nodes := []*api.NodeStatus{{Id: 1, Level: levels.Newest, Unheard: []uint32{3}}, {Id: 2, Level: levels.Previous, Unheard: c.unheardBySecond}, c.third}
		if got := Outdated(nodes); !slices.Equal(got, c.want) {
			t.Errorf("with a third node that is %s: %v", name, got)
		}
	}
}
