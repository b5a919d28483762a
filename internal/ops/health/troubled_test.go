package health

import (
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

func TestTroubledMetersAreNamedOnce(t *testing.T) {
	doubted := func(eui, frames uint64) *api.TroubledMeter {
		return &api.TroubledMeter{DevEui: eui, Reason: api.Reason_REASON_KEY_IN_DOUBT, Frames: frames, LastUnixMs: 60_000}
	}
	status := &api.ClusterStatus{Nodes: []*api.NodeStatus{
		{TroubledMeters: []*api.TroubledMeter{doubted(0xa, 1), doubted(0xb, 2)}},
		{TroubledMeters: []*api.TroubledMeter{doubted(0xb, 3)}},
	}}
	problems := metersTroubled(troubledMeters(status))
	want := []string{"000000000000000b: 3 frames, the last at 1970-01-01T00:01:00Z", "000000000000000a: 1 frame, the last at 1970-01-01T00:01:00Z"}
	if len(problems) != 1 || !strings.Contains(problems[0].What, "of 2 meters") || !slices.Equal(problems[0].Details, want) {
		t.Errorf("the problems are %+v", problems)
	}
}
