package registry

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
)

func TestANewSessionKeepsItsMetersFrameVersion(t *testing.T) {
	_, g := newCluster(3)
	for join, step := range []struct{ given, want uint32 }{{0, 1}, {2, 2}, {0, 2}, {1, 1}, {3, 3}, {0, 3}} {
		mustPut(t, g, with(joined(1, uint32(join)), &api.Meter{FrameVersion: step.given}))
		if got := max(1, sessionsOf(t, g, 1)[join].FrameVersion); got != step.want {
			t.Errorf("session %d has version %d, want %d", join, got, step.want)
		}
	}
	if _, err := put(t, g, with(joined(2, 0), &api.Meter{FrameVersion: frame.Version + 1})); status.Code(err) != codes.InvalidArgument {
		t.Errorf("an unknown version gave %v", err)
	}
}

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

func TestConformantNeedsTheFinalUpgradeAndOutlastsARejoin(t *testing.T) {
	for level, want := range map[levels.Level]codes.Code{levels.Sixth: codes.FailedPrecondition, levels.Seventh: codes.OK} {
		_, g := newClusterAt(level, 3)
		g.Reached = func(_ context.Context, asked uint32) (bool, error) { return asked <= uint32(level), nil }
		_, err := put(t, g, with(joined(1, 0), &api.Meter{Profile: api.Profile_PROFILE_CONFORMANT, Fport: 2}))
		if status.Code(err) != want {
			t.Errorf("at level %d, a put gives %v", level, err)
		} else if err == nil {
			if mustPut(t, g, joined(1, 1)); sessionsOf(t, g, 1)[1].Profile != api.Profile_PROFILE_CONFORMANT {
				t.Errorf("after a join it has %v", sessionsOf(t, g, 1))
			}
		}
	}
}
