package registry

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/sessions"
)

func mustRemove(t *testing.T, g Registry, disable bool, euis ...uint64) {
	t.Helper()
	if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: euis, KeepSettings: disable}); err != nil {
		t.Fatal(err)
	}
}

// onDay returns a registry whose calls are made then.
func onDay(g Registry, day int64) Registry {
	g.Shards = g.Shards.Under(nil, time.UnixMilli(day*api.DayMs))
	return g
}

func lean(addr uint32, network, application byte) *api.Meter {
	return onPort(paired(addr, network, application), 1)
}

func TestTheOldKeysOfADeviceThatWasDisabledDeliverItsBacklog(t *testing.T) {
	for i := range 30 {
		rejoinedFirst, commands := i%2 == 0, i/2 // before a first try fails
		c, g := newCluster(3)
		g = onDay(g, 2)
		if mustPut(t, g, lean(1, 1, 1)); rejoinedFirst {
			mustPut(t, g, lean(2, 2, 2))
		}
		mustRemove(t, g, true, 1)
		mustRemove(t, g, true, 1)
		c.now += time.Minute
		c.left = commands
		_, _ = put(t, g, lean(2, 2, 2))
		c.left = -1
		mustPut(t, g, lean(2, 2, 2))
		if c.hear(t, g, lean(1, 1, 1), 1, 0) != 1 || c.hear(t, g, lean(1, 1, 1), 3, 1) != 0 {
			t.Errorf("case %d: the old keys must deliver just what was heard before the return", i)
		}
		for range 2 {
			c.now += sessions.Grace
			sessionsOf(t, g, 1)
		}
		mustPut(t, g, lean(2, 2, 2))
		if c.hear(t, g, lean(1, 1, 1), 1, 1) != 0 || c.hear(t, g, lean(2, 2, 2), 1, 0) != 1 {
			t.Errorf("case %d: after the grace, the sessions are %v", i, sessionsOf(t, g, 1))
		}
	}
}

func TestWhatBecomesOfADisabledDevicesKeys(t *testing.T) {
	twin := func() *api.Meter { return with(lean(1, 1, 9), &api.Meter{DevEui: 2, InUse: true}) }
	disable := func(g Registry) { mustRemove(t, g, true, 1, 2) }
	remove := func(g Registry) { mustRemove(t, g, false, 1) }
	erase := func(g Registry) {
		if _, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}, KeepSettings: true}); err != nil {
			t.Fatal(err)
		}
	}
	putTwin := func(g Registry) { _, _ = put(t, g, twin()) } // which names the conflict
	appKey := func(key byte) func(Registry) { return func(g Registry) { mustPut(t, g, lean(1, 1, key)) } }
	for name, test := range map[string]struct {
		steps    []func(Registry)
		readings uint64
	}{
		"removed":                          {[]func(Registry){disable, remove, disable}, 0},
		"erased":                           {[]func(Registry){disable, erase}, 0},
		"given to another meter":           {[]func(Registry){disable, putTwin, disable}, 0},
		"shared with a twin":               {[]func(Registry){putTwin, disable}, 0},
		"doubted before":                   {[]func(Registry){appKey(3), disable}, 0},
		"doubted meanwhile":                {[]func(Registry){disable, appKey(3)}, 0},
		"doubted twice":                    {[]func(Registry){appKey(3), disable, appKey(2)}, 0},
		"doubted before, and explained":    {[]func(Registry){appKey(2), disable}, 1},
		"doubted meanwhile, and explained": {[]func(Registry){disable, appKey(2)}, 1},
		"enabled once, and disabled again": {[]func(Registry){disable, appKey(1), disable}, 1},
	} {
		c, g := newCluster(1)
		mustPut(t, g, lean(1, 1, 1))
		for _, step := range test.steps {
			step(g)
		}
		mustPut(t, onDay(g, 2), lean(1, 2, 2))
		if got, err := c.hear(t, g, lean(1, 1, 1), 1, 0), c.states[0].Check(); got != test.readings || err != nil {
			t.Errorf("%s: the old keys gave %d readings: %v", name, got, err)
		}
	}
}

func TestEveryOldSessionOfARemovedMeterCanBePutAgain(t *testing.T) {
	for commands := range 20 { // before a first try fails
		c, g := newCluster(3)
		mustPut(t, g, lean(1, 1, 1), lean(2, 2, 2))
		mustRemove(t, g, false, 1)
		c.left = commands
		_, _ = put(t, g, lean(1, 1, 1), lean(2, 2, 2))
		c.left = -1
		mustPut(t, g, lean(1, 1, 1), lean(2, 2, 2))
		if c.hear(t, g, lean(1, 1, 1), 1, 0)+c.hear(t, g, lean(2, 2, 2), 1, 0) != 2 {
			t.Errorf("after a try of %d commands: %v", commands, sessionsOf(t, g, 1))
		}
	}
}

func TestASessionThatHasWokenCountsAsReplaced(t *testing.T) {
	for commands := range 16 { // before a first try fails
		c, g := newCluster(3)
		mustPut(t, g, lean(1, 1, 1))
		mustRemove(t, g, true, 1)
		c.left = commands
		_, _ = put(t, g, lean(2, 2, 2))
		c.left = -1
		mustPut(t, g, lean(2, 2, 2))
		if r, all := mustPut(t, g, lean(1, 1, 1)), sessionsOf(t, g, 1); r.Superseded != 1 || all[0].State != superseded || all[1].DevAddr != 2 || all[1].State != current {
			t.Errorf("after a try of %d commands, an old export gave %v and %v", commands, r, all)
		}
	}
}

func TestDisablingATwinGivesTheOtherNothing(t *testing.T) {
	c, g := newCluster(1)
	mustPut(t, g, lean(1, 1, 1))
	_, _ = put(t, g, with(lean(1, 1, 9), &api.Meter{DevEui: 2, InUse: true})) // which names the conflict
	mustRemove(t, g, true, 1)
	c.now += 2 * sessions.Grace
	mustRemove(t, g, true, 1)
	if c.hear(t, g, lean(1, 1, 1), 1, 0) != 0 {
		t.Error("the other has got its frame")
	}
	mustRemove(t, g, false, 1)
	if err := c.states[0].Check(); c.hear(t, g, lean(1, 1, 9), 1, 1) != 1 || err != nil {
		t.Errorf("a removal does not free the other: %v", err)
	}
}

func TestADisabledTwinDeliversNothingOnceTheOtherIsRemoved(t *testing.T) {
	c, g := newCluster(1)
	mustPut(t, g, lean(1, 1, 1))
	_, _ = put(t, g, with(lean(1, 1, 9), &api.Meter{DevEui: 2, InUse: true})) // which names the conflict
	mustRemove(t, g, true, 1)
	mustRemove(t, g, false, 2)
	if c.hear(t, g, lean(1, 1, 1), 1, 0) != 0 {
		t.Error("its frame was delivered")
	}
	if mustPut(t, onDay(g, 2), lean(2, 2, 2)); c.hear(t, g, lean(1, 1, 1), 1, 1) != 1 {
		t.Error("its old keys get no grace when it returns")
	}
}

func TestARemovedTwinThatReturnsTakesNothingFromADisabledOne(t *testing.T) {
	for _, kept := range []uint64{1, 2} {
		c, g := newCluster(1)
		twin := func(eui uint64) *api.Meter { return with(lean(1, 1, 1), &api.Meter{DevEui: eui, InUse: true}) }
		mustPut(t, g, twin(1))
		_, _ = put(t, g, twin(2)) // which names the conflict
		mustRemove(t, g, true, 1)
		for range 2 {
			mustRemove(t, g, false, 2)
			if c.hear(t, g, twin(1), 1, 0) != 0 {
				t.Fatal("the disabled one delivers")
			}
			_, conflict := put(t, g, twin(2))
			c.now += 2 * sessions.Grace
			if err := c.states[0].Check(); conflict == nil || c.hear(t, g, twin(1), 1, 0) != 0 || err != nil {
				t.Fatalf("the one that returned is in no conflict, or %v", err)
			}
		}
		if kept == 1 { // it is enabled by the call that brings the other back
			mustRemove(t, g, false, 2)
			_, _ = put(t, g, twin(2), twin(1))
		}
		if mustRemove(t, g, false, 3-kept); c.hear(t, g, twin(kept), 1, 1) != 1 {
			t.Errorf("a removal does not free meter %d", kept)
		}
	}
}

func TestADeviceThatIsEnabledAgainTakesItsSessionBackFromADisabledOne(t *testing.T) {
	c, g := newCluster(1)
	twin := func(eui uint64) *api.Meter { return with(lean(1, 1, 1), &api.Meter{DevEui: eui, InUse: true}) }
	for turn, eui := range []uint64{1, 2, 1, 2} {
		mustPut(t, g, twin(eui))
		mustRemove(t, g, true, 3-eui) // as each round does
		if got, err := c.hear(t, g, twin(eui), 1, 0, uint32(turn)), c.states[0].Check(); got != 1 || len(currentOf(t, g, eui)) != 1 || err != nil {
			t.Fatalf("turn %d gave %d readings: %v", turn, got, err)
		}
		mustRemove(t, g, true, eui)
		c.now += 2 * sessions.Grace
	}
}

func TestATwinThatWasDisabledAndRemovedTakesNothingFromADisabledOne(t *testing.T) {
	c, g := newCluster(1)
	twin := func(eui uint64) *api.Meter { return with(lean(1, 1, 1), &api.Meter{DevEui: eui, InUse: true}) }
	for _, eui := range []uint64{1, 2} {
		mustPut(t, g, twin(eui))
		mustRemove(t, g, true, eui)
	}
	mustRemove(t, g, false, 1)
	mustRemove(t, g, true, 1)
	if _, conflict := put(t, g, twin(1)); conflict == nil || c.hear(t, g, twin(1), 1, 0) != 0 {
		t.Error("it is in no conflict")
	}
}
