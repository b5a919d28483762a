package registry

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

func TestANewSessionKeepsItsMetersFrameVersion(t *testing.T) {
	_, g := newCluster(3)
	for join, step := range []struct{ given, want uint32 }{{0, 1}, {2, 2}, {0, 2}, {1, 1}} {
		mustPut(t, g, with(joined(1, uint32(join)), &api.Meter{FrameVersion: step.given}))
		if got := max(1, sessionsOf(t, g, 1)[join].FrameVersion); got != step.want {
			t.Errorf("session %d has version %d, want %d", join, got, step.want)
		}
	}
	if _, err := put(t, g, with(joined(2, 0), &api.Meter{FrameVersion: 3})); status.Code(err) != codes.InvalidArgument {
		t.Errorf("version 3 gave %v", err)
	}
}
