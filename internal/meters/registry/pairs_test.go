package registry

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/record"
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
		doubted := map[byte]bool{}          // the other AppSKeys that the stored session has been offered
		staysSuspended := map[uint64]bool{} // by replaced session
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
			if !mixed {
				explained := len(doubted) == 1 && doubted[server.application]
				staysSuspended[record.SessionID(meterOf(stored, false))] = len(doubted) > 0 && !explained
				stored, doubted = server, map[byte]bool{}
			} else if newApplication && server.addr == stored.addr {
				doubted[server.application] = true
			}
			last, want := info.Sessions[len(info.Sessions)-1], meterOf(stored, false)
			fingerprint := new(frame.Key(want.AppSKey)).Fingerprint()
			if mixed != (len(response.MixedKeys) == 1) || mixed && response.MixedKeys[0].NewAppSKey != newApplication ||
				last.Session != record.SessionID(want) || !bytes.Equal(last.AppSKeyFingerprint, fingerprint[:]) || last.Suspended != (len(doubted) > 0) {
				t.Fatalf("the server has %v, and the cluster should have %v: %v, %v", server, stored, response, last)
			}
			for _, earlier := range info.Sessions[:len(info.Sessions)-1] {
				if want := staysSuspended[earlier.Session] && isLive(earlier); earlier.Suspended != want {
					t.Fatalf("a replaced session should have suspended %t: %v", want, earlier)
				}
			}
		}
	})
}

// paired returns meter 1 as sync gives it.
func paired(addr uint32, network, application byte) *api.Meter {
	return &api.Meter{DevEui: 1, DevAddr: addr, KeysChangeTogether: true, NwkSKey: bytes.Repeat([]byte{network}, 16), AppSKey: bytes.Repeat([]byte{application}, 16)}
}

func TestAJoinDoesNotSayWhichAppSKeyASuspendedSessionHad(t *testing.T) {
	for i := range 4 {
		right := byte(1 + i%2)
		_, g := newClusterAt([]levels.Level{levels.Oldest, levels.Newest}[i/2], 3)
		mustPut(t, g, paired(1, 1, 1))
		mustPut(t, g, paired(1, 1, 2))
		mustPut(t, g, paired(2, 3, 3))
		mustPut(t, g, paired(1, 1, 2)) // sync's word settles nothing
		if old := sessionsOf(t, g, 1)[0]; !old.Suspended {
			t.Fatalf("its kept frames go out under the doubted key: %v", old)
		}
		confirmed := paired(1, 1, right)
		confirmed.KeysChangeTogether = false
		mustPut(t, g, confirmed)
		if all := sessionsOf(t, g, 1); all[0].Suspended || !hasAppKey(all[0], confirmed) || all[0].State != superseded || all[1].State != current {
			t.Errorf("once the operator has named key %d: %v", right, all)
		}
	}
}

func TestARemovedMetersKeysAreStillCompared(t *testing.T) {
	for name, test := range map[string]struct {
		again         *api.Meter
		erased, mixed bool
	}{
		"the doubted AppSKey": {again: paired(1, 1, 2), mixed: true},
		"another NwkSKey":     {again: paired(1, 2, 1), mixed: true},
		"the change undone":   {again: paired(1, 1, 1)},
		"both keys":           {again: paired(1, 2, 2)},
		"an erased meter":     {again: paired(1, 1, 2), erased: true},
		"its earlier session": {again: paired(7, 7, 7)},
		"that with a new key": {again: paired(7, 7, 8), mixed: true},
	} {
		for _, disabled := range []bool{false, true} {
			c, g := newCluster(1)
			for _, m := range []*api.Meter{paired(7, 7, 7), paired(1, 1, 1), paired(1, 1, 2)} {
				mustPut(t, g, m)
			}
			remove := g.RemoveMeters
			if test.erased {
				remove = g.EraseMeters
			}
			for range 2 {
				if _, err := remove(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}, KeepSettings: disabled}); err != nil {
					t.Fatal(err)
				}
			}
			if err := c.states[0].Check(); err != nil || len(sessionsOf(t, g, 1)[1].AppSKeyFingerprint) > 0 {
				t.Errorf("%s: once it is removed: %v, %v", name, sessionsOf(t, g, 1), err)
			}
			r := mustPut(t, g, test.again)
			if live := states(t, g); (len(r.MixedKeys) == 1) != test.mixed || (len(live) == 0) != test.mixed {
				t.Errorf("%s, disabled %t: it gave %v, and the sessions %v", name, disabled, r, live)
			}
		}
	}
}

func TestTheSecondKeyOfAChangeEndsTheSuspension(t *testing.T) {
	for commands := range 12 { // before a first try fails
		c, g := newCluster(3)
		mustPut(t, g, paired(1, 1, 1))
		mustPut(t, g, paired(1, 1, 2))
		c.left = commands
		_, _ = put(t, g, paired(1, 2, 2))
		c.left = -1
		mustPut(t, g, paired(1, 2, 2))
		if old := sessionsOf(t, g, 1)[0]; old.Suspended || old.State != superseded || !hasAppKey(old, paired(1, 1, 1)) {
			t.Errorf("the old session is %v", old)
		}
	}
}

func TestAPairIsComparedWithEverySessionOfItsMeter(t *testing.T) {
	for _, test := range []struct {
		again *api.Meter
		mixed bool
	}{
		{paired(1, 2, 1), true}, {paired(1, 1, 2), true}, {paired(5, 6, 5), true}, {paired(5, 5, 6), true},
		{paired(1, 1, 1), false}, {paired(5, 5, 5), false}, {paired(3, 1, 1), false}, {paired(1, 2, 2), false},
	} {
		for _, state := range []string{"live", "removed", "disabled", "offered again"} {
			_, g := newCluster(3)
			pending := func() *api.Meter { return with(paired(5, 5, 5), &api.Meter{Pending: true}) }
			mustPut(t, g, paired(1, 1, 1), pending())
			if state != "live" {
				if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}, KeepSettings: state != "removed"}); err != nil {
					t.Fatal(err)
				}
			}
			if state == "offered again" {
				mustPut(t, g, pending())
			}
			if r := mustPut(t, g, test.again); (len(r.MixedKeys) == 1) != test.mixed {
				t.Errorf("%s: the keys %d and %d gave %v", state, test.again.NwkSKey[0], test.again.AppSKey[0], r)
			}
		}
	}
}

func TestAPendingOrDisplacedSessionWaitsForItsSecondKey(t *testing.T) {
	for _, pending := range []bool{false, true} {
		for next, readings := range map[*api.Meter]uint64{lean(1, 2, 2): 1, lean(1, 1, 1): 1, lean(3, 3, 3): 0} {
			c, g := newCluster(1)
			mustPut(t, g, with(lean(1, 1, 1), &api.Meter{Pending: pending}))
			mustPut(t, g, lean(5, 5, 5))
			for range 2 {
				mustPut(t, g, lean(1, 1, 2))
				mustPut(t, g, lean(5, 5, 5))
			}
			if err := c.states[0].Check(); c.hear(t, g, lean(1, 1, 2), 1, 0) != 0 || err != nil {
				t.Errorf("pending %t: it delivers under a doubted key: %v", pending, err)
			}
			if mustPut(t, g, next); c.hear(t, g, lean(1, 1, 1), 1, 1) != readings {
				t.Errorf("pending %t: after the keys %d, the sessions are %v", pending, next.NwkSKey[0], sessionsOf(t, g, 1))
			}
		}
	}
}
