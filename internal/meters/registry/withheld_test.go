package registry

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/derived"
)

func keyless(m *api.Meter) *api.Meter {
	m.AppSKey, m.NoAppSKey = nil, true
	return m
}

func TestAMeterGoesWithoutItsAppSKeyOnlyIfTheCallSaysSo(t *testing.T) {
	_, g := newCluster(1)
	for why, m := range map[string]*api.Meter{
		"no key":                        {DevEui: 1, NwkSKey: make([]byte, 16)},
		"a key and none":                with(joined(1, 1), &api.Meter{NoAppSKey: true}),
		"a key and a fingerprint":       with(joined(1, 1), &api.Meter{AppSKeyFingerprint: []byte("abc")}),
		"the stand-in":                  with(joined(1, 1), &api.Meter{AppSKey: new(frame.Withheld(nil))[:]}),
		"a short fingerprint":           with(keyless(joined(1, 1)), &api.Meter{AppSKeyFingerprint: []byte("ab")}),
		"version 2 with no fingerprint": with(keyless(joined(1, 1)), &api.Meter{FrameVersion: 2}),
	} {
		if _, err := put(t, g, m); status.Code(err) != codes.InvalidArgument {
			t.Errorf("%s: %v", why, err)
		}
	}
}

func TestAMeterWithNoAppSKeyJoinsAgainUnderSyncAndHasNoTrace(t *testing.T) {
	c, g := newCluster(1)
	session := func(join uint32) *api.Meter {
		return with(onPort(joined(1, join), 1), &api.Meter{NwkSKey: bytes.Repeat([]byte{byte(join)}, 16), InUse: true, KeysChangeTogether: true})
	}
	for join, m := range []*api.Meter{session(0), keyless(session(1)), keyless(session(2))} {
		if r := mustPut(t, g, m); r.Added+r.Rekeyed != 1 || c.hear(t, g, session(uint32(join)), 1, 0, 1) != 2 {
			t.Fatalf("join %d: %v", join, r)
		}
		if traces, _ := derived.Of(c.states[0]).Traces(); traces != 1 { // that of the first session, which had its key
			t.Errorf("after join %d there are %d traces", join, traces)
		}
	}
}
