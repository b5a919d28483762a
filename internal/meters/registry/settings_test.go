package registry

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

func put(t *testing.T, g Registry, meters ...*api.Meter) (*api.PutMetersResponse, error) {
	t.Helper()
	return g.PutMeters(t.Context(), proto.CloneOf(&api.PutMetersRequest{Meters: meters}))
}

func mustPut(t *testing.T, g Registry, meters ...*api.Meter) *api.PutMetersResponse {
	t.Helper()
	response, err := put(t, g, meters...)
	if err != nil {
		t.Fatal(err)
	}
	return response
}

func sessionsOf(t *testing.T, g Registry, eui uint64) []*api.SessionInfo {
	t.Helper()
	info, err := g.GetMeter(t.Context(), &api.GetMeterRequest{DevEui: eui})
	if err != nil && status.Code(err) != codes.NotFound {
		t.Fatal(err)
	}
	return info.GetSessions()
}

// with returns a session with some settings.
func with(m, settings *api.Meter) *api.Meter {
	proto.Merge(m, settings)
	return m
}

func TestSettingsThatAreLeftOutAreKept(t *testing.T) {
	_, g := newCluster(3)
	daily := []*api.UplinkFormat{{ReadingBytes: 48, Fport: 9, Adr: true}}
	for i, step := range []struct {
		meters []*api.Meter
		want   string
	}{
		{[]*api.Meter{with(joined(1, 1), &api.Meter{Profile: api.Profile_PROFILE_LEAN, Type: new("gas"), ReadingBytes: 24, OtherFormats: daily})}, "gas 24 1"},
		{[]*api.Meter{joined(1, 1)}, "gas 24 1"},
		{[]*api.Meter{joined(1, 2)}, "gas 24 1"},
		{[]*api.Meter{with(joined(1, 2), &api.Meter{Type: new("gas-2"), ReadingBytes: 30})}, "gas-2 30 1"},
		{[]*api.Meter{joined(1, 2)}, "gas-2 30 1"},
		{[]*api.Meter{with(joined(1, 3), &api.Meter{ReadingBytes: 31}), joined(1, 4)}, "gas-2 31 1"},
		{[]*api.Meter{with(joined(1, 4), &api.Meter{Profile: api.Profile_PROFILE_SPREAD, Type: new("")})}, " 31 0"},
	} {
		mustPut(t, g, step.meters...)
		all := sessionsOf(t, g, 1)
		s := all[len(all)-1]
		if got := fmt.Sprintf("%s %d %d", s.Type, s.ReadingBytes, len(s.OtherFormats)); got != step.want || len(s.OtherFormats) > 0 && !proto.Equal(s.OtherFormats[0], daily[0]) {
			t.Fatalf("step %d: got %v, want %s", i, s, step.want)
		}
	}
}

func TestBadSettingsAreRefused(t *testing.T) {
	_, g := newCluster(1)
	lean := api.Profile_PROFILE_LEAN
	for _, settings := range []*api.Meter{
		{Type: new(strings.Repeat("x", 65))},
		{Type: new("two\nlines")},
		{ReadingBytes: 232},
		{OtherFormats: []*api.UplinkFormat{{ReadingBytes: 20}}},
		{Profile: lean, OtherFormats: []*api.UplinkFormat{{}}},
		{Profile: lean, OtherFormats: []*api.UplinkFormat{{ReadingBytes: 20, Fport: 256}}},
		{Profile: lean, ReadingBytes: 20, OtherFormats: []*api.UplinkFormat{{ReadingBytes: 20}}},
		{Profile: lean, OtherFormats: []*api.UplinkFormat{{ReadingBytes: 1}, {ReadingBytes: 2}, {ReadingBytes: 3}, {ReadingBytes: 4}}},
	} {
		if _, err := put(t, g, with(joined(1, 1), settings)); status.Code(err) != codes.InvalidArgument {
			t.Errorf("%v: got %v", settings, err)
		}
	}
}
