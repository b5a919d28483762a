package registry

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/record"
)

func TestOneNewKeyIsStoredOnlyWhenItIsConfirmed(t *testing.T) {
	type keys struct{ addr, network, application byte }
	meterOf := func(k keys, paired bool) *api.Meter {
		return &api.Meter{DevEui: 1, DevAddr: uint32(k.addr), KeysChangeTogether: paired,
			NwkSKey: bytes.Repeat([]byte{k.network}, 16), AppSKey: bytes.Repeat([]byte{k.application}, 16)}
	}
	rapid.Check(t, func(t *rapid.T) {
		c, g := newCluster(3)
		var server, stored keys
		var suspended bool
		_, err := g.PutMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{meterOf(server, true)}})
		for range 20 {
			for _, part := range []*byte{&server.addr, &server.network, &server.application} {
				*part += rapid.ByteRange(0, 1).Draw(t, "change")
			}
			paired := rapid.IntRange(0, 3).Draw(t, "unless confirmed") > 0
			c.left = rapid.IntRange(0, 8).Draw(t, "commands before a failure")
			_, _ = g.PutMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{meterOf(server, paired)}})
			c.left = -1
			response, putErr := g.PutMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{meterOf(server, paired)}})
			info, getErr := g.GetMeter(t.Context(), &api.GetMeterRequest{DevEui: 1})
			if err != nil || putErr != nil || getErr != nil {
				t.Fatal(err, putErr, getErr)
			}

			newApplication := server.application != stored.application
			mixed := paired && newApplication != (server.network != stored.network)
			if mixed {
				suspended = suspended || newApplication && server.addr == stored.addr
			} else {
				stored, suspended = server, false
			}
			last, want := info.Sessions[len(info.Sessions)-1], meterOf(stored, false)
			fingerprint := new(frame.Key(want.AppSKey)).Fingerprint()
			if mixed != (len(response.MixedKeys) == 1) || mixed && response.MixedKeys[0].NewAppSKey != newApplication ||
				last.Session != record.SessionID(want) || !bytes.Equal(last.AppSKeyFingerprint, fingerprint[:]) || last.Suspended != suspended {
				t.Fatalf("the server has %v, and the cluster should have %v: %v, %v", server, stored, response, last)
			}
			for _, earlier := range info.Sessions[:len(info.Sessions)-1] {
				if earlier.Suspended {
					t.Fatalf("a replaced session is suspended: %v", earlier)
				}
			}
		}
	})
}
