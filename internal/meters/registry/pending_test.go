package registry

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
)

const (
	current    = api.SessionState_SESSION_STATE_CURRENT
	pending    = api.SessionState_SESSION_STATE_PENDING
	superseded = api.SessionState_SESSION_STATE_SUPERSEDED
)

func offered(join uint32) *api.Meter {
	return with(joined(1, join), &api.Meter{Pending: true})
}

// states gives the state of each of meter 1's sessions that has not ended, by its join.
func states(t *testing.T, g Registry) map[uint32]api.SessionState {
	all := map[uint32]api.SessionState{}
	for _, s := range sessionsOf(t, g, 1) {
		if s.State != api.SessionState_SESSION_STATE_ENDED {
			all[s.DevAddr&0xfff] = s.State
		}
	}
	return all
}

func TestAPendingSessionAndTheCurrentOneLeaveEachOtherAlone(t *testing.T) {
	type want = map[uint32]api.SessionState
	_, g := newCluster(3)
	for i, step := range []struct {
		put  *api.Meter
		want want
	}{
		{with(offered(2), &api.Meter{Profile: api.Profile_PROFILE_LEAN, Fport: 7}), want{2: pending}},
		{joined(1, 1), want{1: current, 2: pending}},
		{joined(1, 1), want{1: current, 2: pending}},
		{offered(3), want{1: current, 2: superseded, 3: pending}},
		{offered(2), want{1: current, 2: superseded, 3: pending}},
		{joined(1, 3), want{1: superseded, 2: superseded, 3: current}},
		{offered(3), want{1: superseded, 2: superseded, 3: current}},
		{offered(4), want{1: superseded, 2: superseded, 3: current, 4: pending}},
		{offered(5), want{1: superseded, 2: superseded, 3: current, 4: superseded, 5: pending}},
		{joined(1, 4), want{1: superseded, 2: superseded, 3: superseded, 4: current, 5: pending}},
	} {
		mustPut(t, g, step.put)
		if got := states(t, g); !maps.Equal(got, step.want) {
			t.Fatalf("step %d: %v", i, got)
		}
	}
	for _, s := range sessionsOf(t, g, 1) {
		if s.Profile != api.Profile_PROFILE_LEAN || s.Fport != 7 {
			t.Errorf("the settings were not passed on to %v", s)
		}
	}
	if r, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil || r.Removed != 1 || len(states(t, g)) > 0 {
		t.Fatal(r, err, states(t, g))
	}
	if r := mustPut(t, g, joined(1, 4), offered(5)); r.Added != 1 || r.Pending != 1 || !maps.Equal(states(t, g), want{4: current, 5: pending}) {
		t.Fatal(r, states(t, g))
	}
}

func TestARefusedPendingSessionReplacesNothing(t *testing.T) {
	_, g := newCluster(3)
	mustPut(t, g, joined(1, 1), offered(2), joined(2, 1))
	twin := offered(3)
	twin.DevAddr = joined(2, 1).DevAddr
	if _, err := put(t, g, twin); err == nil || !maps.Equal(states(t, g), map[uint32]api.SessionState{1: current, 2: pending}) {
		t.Fatal(err, states(t, g))
	}
}

// A server's meter joins and sends. Some of the server's states are put, each
// after a try that failed halfway, and old ones are put again.
func TestTheRegistryFollowsAServerWithPendingSessions(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		c, g := newCluster(3)
		type view struct{ current, pending uint32 }
		var (
			server view
			joins  uint32
			seen   []view
		)
		putView := func(r *rapid.T, v view) {
			var meters []*api.Meter
			if v.current > 0 {
				meters = append(meters, joined(1, v.current))
			}
			if v.pending > 0 {
				meters = append(meters, offered(v.pending))
			}
			c.left = rapid.IntRange(0, 8).Draw(r, "commands before the failure")
			_, _ = put(t, g, meters...)
			c.left = -1
			mustPut(t, g, meters...)
		}
		r.Repeat(map[string]func(*rapid.T){
			"join": func(*rapid.T) { joins++; server.pending = joins },
			"send": func(*rapid.T) {
				if server.pending > 0 {
					server = view{current: server.pending}
				}
			},
			"put": func(r *rapid.T) {
				putView(r, server)
				seen = append(seen, server)
				putView(r, rapid.SampledFrom(seen).Draw(r, "an old view"))
				got, accepted := states(t, g), 0
				for _, state := range got {
					if state != superseded {
						accepted++
					}
				}
				if server.current > 0 && got[server.current] != current || server.pending > 0 && got[server.pending] != pending || accepted > 2 {
					r.Fatalf("the server has %+v, and the registry %v", server, got)
				}
			},
		})
	})
}
