package registry

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/levels"
)

func TestVersion3IsRefusedUntilTheUpgradeIsFinal(t *testing.T) {
	for level, want := range map[levels.Level]codes.Code{levels.Sixth: codes.FailedPrecondition, levels.Seventh: codes.OK} {
		_, g := newClusterAt(level, 3)
		g.Reached = func(_ context.Context, asked uint32) (bool, error) { return asked <= uint32(level), nil }
		m := lean(1, 1, 1)
		m.Profile, m.FrameVersion = api.Profile_PROFILE_FULL, frame.EarlyVersion
		_, putErr := g.PutMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{m}})
		_, setErr := g.ConfigureMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{{DevEui: m.DevEui, FrameVersion: m.FrameVersion}}})
		if status.Code(putErr) != want || status.Code(setErr) != want {
			t.Errorf("at level %d, a put gives %v, and a change of settings %v", level, putErr, setErr)
		}
	}
}
