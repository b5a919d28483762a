package registry

import (
	"context"
	"maps"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func onPort(m *api.Meter, port uint32) *api.Meter {
	return with(m, &api.Meter{Profile: api.Profile_PROFILE_LEAN, Fport: port})
}

// ports gives the usual port of each of meter 1's sessions, by its join.
func ports(t *testing.T, g Registry) map[uint32]uint32 {
	all := map[uint32]uint32{}
	for _, s := range sessionsOf(t, g, 1) {
		all[s.DevAddr&0xfff] = s.Fport
	}
	return all
}

func TestANewSessionTakesTheCurrentOnesSettings(t *testing.T) {
	_, g := newCluster(3)
	mustPut(t, g, onPort(joined(1, 1), 1), onPort(offered(2), 9))
	mustPut(t, g, joined(1, 3))
	mustPut(t, g, offered(4), joined(1, 5))
	if got := ports(t, g); !maps.Equal(got, map[uint32]uint32{1: 1, 2: 9, 3: 1, 4: 1, 5: 1}) {
		t.Errorf("the ports are %v", got)
	}
}

func TestAReplacedSessionCanBeMendedAndStaysReplaced(t *testing.T) {
	_, g := newCluster(3)
	mustPut(t, g, onPort(joined(1, 1), 1))
	mustPut(t, g, joined(1, 2))
	if r := mustPut(t, g, joined(1, 1)); r.Superseded != 1 {
		t.Errorf("with nothing new it gave %v", r)
	}
	if r := mustPut(t, g, onPort(joined(1, 1), 2)); r.Known != 1 || !maps.Equal(ports(t, g), map[uint32]uint32{1: 2, 2: 1}) {
		t.Errorf("another port gave %v, and the ports %v", r, ports(t, g))
	}
	rightKey := joined(1, 1)
	rightKey.AppSKey[0] = 1
	if r := mustPut(t, g, rightKey); r.AppKeysChanged != 1 || r.Superseded != 0 || !hasAppKey(sessionsOf(t, g, 1)[0], rightKey) {
		t.Errorf("another AppSKey gave %v", r)
	}
	if got := states(t, g); !maps.Equal(got, map[uint32]api.SessionState{1: superseded, 2: current}) {
		t.Errorf("the sessions are %v", got)
	}
}

func TestOfTwoSessionsThatArePutAtOnceOneIsReplaced(t *testing.T) {
	for _, known := range []bool{false, true} {
		c, g := newCluster(3)
		if known {
			mustPut(t, g, joined(1, 1))
		}
		slow := g
		slow.Shards.Execute = func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
			if command.GetPut() != nil { // it has been listed, and is not stored yet
				mustPut(t, g, joined(1, 2))
			}
			return c.execute(ctx, number, command)
		}
		mustPut(t, slow, joined(1, 1))
		if got := states(t, g); !maps.Equal(got, map[uint32]api.SessionState{1: superseded, 2: current}) {
			t.Errorf("the sessions are %v", got)
		}
	}
}

func TestAPendingSessionKeepsAHeaderThatIsItsOwnOrHasBeenHeard(t *testing.T) {
	for _, port := range []uint32{1, 7} {
		c, g := newCluster(3)
		mustPut(t, g, onPort(offered(2), 1), onPort(joined(1, 1), port))
		if port == 1 {
			c.hear(t, g, offered(2), 1, 0)
		}
		mustPut(t, g, with(onPort(joined(1, 1), 9), &api.Meter{Type: new("new")}))
		if s := sessionsOf(t, g, 1)[1]; c.hear(t, g, offered(2), 1, 1) != 1 || s.Type != "new" {
			t.Errorf("beside port %d, it has become %v", port, s)
		}
	}
}
