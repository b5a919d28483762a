package health

import (
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

func TestMetersWithRandomPayloadsAreNamedOnlyIfTheirTypeShowsOrder(t *testing.T) {
	replicas := []*api.ReplicaStatus{
		{Group: 0, Ready: true, PayloadLooks: []*api.PayloadLooks{
			{Type: "water", Random: 3, RandomMeters: 1, RandomDevEuis: []uint64{0xb}},
			{Type: "sealed", Orderly: 1, Random: 900, RandomMeters: 300, RandomDevEuis: []uint64{0xc}},
		}},
		{Group: 1, Ready: true, PayloadLooks: []*api.PayloadLooks{{Type: "water", Orderly: 40, Random: 30, RandomMeters: 10, RandomDevEuis: []uint64{0xa}}, {Type: "gas", Orderly: 7}}},
	}
	problems := payloadsGarbled(&api.ClusterStatus{Nodes: []*api.NodeStatus{{Replicas: replicas}, {Replicas: replicas}}})
	if len(problems) != 1 || !strings.Contains(problems[0].What, `11 meters look random, unlike those of the other meters of type "water"`) ||
		!slices.Equal(problems[0].Details, []string{"000000000000000a, 000000000000000b, and 9 more"}) {
		t.Errorf("got %+v", problems)
	}
}
