package registry

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
)

const fortnight = 14 * 24 * time.Hour

func TestARemovedMeterReturnsWithAPendingSession(t *testing.T) {
	first, second := onPort(joined(1, 1), 1), onPort(offered(2), 1)
	for _, level := range []levels.Level{levels.Oldest, levels.Newest} {
		for _, before := range [][]*api.Meter{{first}, {first, second}} {
			for i, calls := range [][][]*api.Meter{{{first, second}}, {{first}, {second}}, {{second}, {first}}} {
				c, g := newClusterAt(level, 3)
				mustPut(t, g, before...)
				c.hear(t, g, first, 1, 0)
				mustRemove(t, g, false, 1)
				c.pass(t, fortnight)
				for _, call := range calls {
					if r := mustPut(t, g, call...); r.Superseded > 0 {
						t.Errorf("level %d, case %d: %v", level, i, r)
					}
				}
				if a, b := c.hear(t, g, first, 15, 0, 1), c.hear(t, g, second, 15, 0); a != 1 || b != 1 || len(states(t, g)) != 2 {
					t.Errorf("level %d, case %d: %d and %d readings of %v", level, i, a, b, states(t, g))
				}
			}
		}
	}
}

func TestAStaleRowWithAPendingSessionBringsNothingBack(t *testing.T) {
	for commands := range 16 { // before a first try fails
		c, g := newCluster(3)
		refuse := func(want uint32, live int, stale ...*api.Meter) {
			c.pass(t, fortnight)
			c.pass(t, fortnight)
			c.left = commands
			_, _ = put(t, g, stale...)
			c.left = -1
			if r, all := mustPut(t, g, stale...), states(t, g); r.Superseded != want || len(all) != live || all[3] != current {
				t.Fatalf("after a try of %d commands it gave %v and %v", commands, r, all)
			}
		}
		mustPut(t, g, joined(1, 1), offered(2))
		mustPut(t, g, joined(1, 2))
		mustPut(t, g, onPort(joined(1, 3), 1))
		c.hear(t, g, joined(1, 3), 1, 0) // or it may be the stale one
		refuse(2, 1, joined(1, 1), offered(2))
		refuse(2, 1, joined(1, 1), offered(2)) // which are now unlisted
		mustPut(t, g, offered(4))
		mustPut(t, g, offered(5))
		refuse(1, 2, joined(1, 3), offered(4))
		refuse(1, 2, joined(1, 3), offered(4))
	}
}

func TestAPendingSessionThatAnEnablingLeftOutIsOfferedAgain(t *testing.T) {
	for _, days := range []time.Duration{1, 9, 28} { // in its grace, ended, and freed
		c, g := newCluster(3)
		mustPut(t, g, onPort(joined(1, 1), 1), offered(2))
		mustRemove(t, g, true, 1)
		mustPut(t, g, onPort(joined(1, 1), 1))
		c.pass(t, days*24*time.Hour)
		r := mustPut(t, g, joined(1, 1), offered(2))
		if c.pass(t, fortnight); r.Known != 1 || r.Pending != 1 || c.hear(t, g, offered(2), 50, 0) != 1 {
			t.Errorf("after %d days it gave %v and %v", days, r, states(t, g))
		}
	}
}

func TestAMeterMayUseAPendingSessionThatItsReturnLeftOut(t *testing.T) {
	for i := range 8 * 8 {
		disabled, away, later, commands := i&1 > 0, time.Duration(i>>1&1)*fortnight, time.Duration(i>>2&1)*fortnight, i/8
		c, g := newCluster(3)
		mustPut(t, g, joined(1, 1), offered(2))
		c.left = commands
		_, _ = g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}, KeepSettings: disabled})
		c.left = -1
		mustRemove(t, g, disabled, 1)
		c.pass(t, away)
		mustPut(t, g, joined(1, 1))
		c.pass(t, later)
		if r := mustPut(t, g, joined(1, 2)); r.Rekeyed != 1 || states(t, g)[2] != current {
			t.Errorf("case %d: its put gave %v", i, r)
		}
	}
}

func TestAStaleListNeverLetsARemovedSessionDisplaceALiveOne(t *testing.T) {
	lists := []struct {
		rows       []*api.Meter
		superseded uint32
	}{
		{[]*api.Meter{joined(1, 1)}, 1}, {[]*api.Meter{joined(1, 2)}, 1}, {[]*api.Meter{offered(1)}, 1}, {[]*api.Meter{offered(2)}, 1},
		{[]*api.Meter{joined(1, 1), offered(2)}, 2}, {[]*api.Meter{joined(1, 1), joined(1, 3)}, 1},
	}
	for i := range 8 * len(lists) * 12 {
		later, erased, rightListBetween, list, commands := time.Duration(i&1)*fortnight, i&2 > 0, i&4 > 0, lists[i/8%len(lists)], i/8/len(lists)
		c, g := newCluster(3)
		mustPut(t, g, onPort(joined(1, 1), 1), offered(2))
		remove := g.RemoveMeters // for a leak
		if erased {
			remove = g.EraseMeters
		}
		if _, err := remove(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
			t.Fatal(err)
		}
		mustPut(t, g, onPort(joined(1, 3), 1))
		c.pass(t, later)
		c.left = commands
		_, _ = put(t, g, list.rows...)
		if c.left = -1; rightListBetween {
			mustPut(t, g, joined(1, 3))
			mustPut(t, g, list.rows...)
			mustPut(t, g, joined(1, 3))
		}
		for range 2 {
			if r := mustPut(t, g, list.rows...); r.Superseded < list.superseded || states(t, g)[3] != current || c.hear(t, g, joined(1, 1), 1, 0)+c.hear(t, g, joined(1, 2), 1, 0) > 0 {
				t.Fatalf("case %d: it gave %v and %v", i, r, states(t, g))
			}
		}
	}
}

func TestAMetersPresentSessionsDeliverAfterAnyHistory(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playHistory(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

// playHistory lets a meter join, be removed and be disabled over weeks. Some of its states are imported, and others missed.
func playHistory(t *testing.T, random *rand.Rand) {
	c, g := newCluster(2)
	for _, l := range c.leaders {
		l.Sweeping.ArchiveAt = 1 + random.Uint32N(3)
	}
	var joins, confirmed, offer uint32 = 1, 1, 0
	disabled := false
	next := map[uint32]uint32{} // by join
	importIt := func() {
		var present []*api.Meter
		synced, counted := random.IntN(2) == 0, random.Uint32N(2)
		for _, join := range []uint32{confirmed, offer} {
			if join != 0 {
				present = append(present, with(onPort(joined(1, join), 1), &api.Meter{Pending: join == offer, InUse: synced, NextFcnt: counted * next[join]}))
			}
		}
		t.Log("import", confirmed, offer, synced)
		rest := present[1:]
		if disabled { // then only a whole row tells its pending session from a replaced one
			rest, disabled = present, false
		}
		for _, call := range [][][]*api.Meter{{present}, {present[:1], rest}, {present[1:], present[:1]}}[random.IntN(3)] {
			c.left = random.IntN(16) * random.IntN(2)
			_, _ = put(t, g, call...)
			c.left = -1
			mustPut(t, g, call...)
		}
		if random.IntN(2) == 0 { // in which a mere grace would end
			t.Log("a fortnight")
			c.pass(t, fortnight)
		}
		for join := uint32(1); join <= joins; join++ {
			m, day := joined(1, join), 1+int64(c.now/(24*time.Hour))
			for fcnt := range next[join] {
				if c.hear(t, g, m, day, fcnt) != 0 {
					t.Fatalf("session %d has delivered counter %d twice", join, fcnt)
				}
			}
			if join == confirmed || join == offer {
				if all := states(t, g); c.hear(t, g, m, day, next[join]) != 1 || all[confirmed] != current || all[join] == 0 {
					t.Fatalf("session %d gives no reading, or is not listed rightly: %v", join, all)
				}
				next[join]++
			}
		}
	}
	for range 24 {
		switch step := random.IntN(10); step {
		case 0:
			joins++
			confirmed, offer = joins, 0
		case 1:
			joins++
			offer = joins
		case 2:
			if offer != 0 {
				confirmed, offer = offer, 0
			}
		case 3, 4:
			t.Log("removal, or disabling:", step == 4)
			mustRemove(t, g, step == 4, 1)
			disabled = disabled || step == 4
		case 5, 6:
			days := 1 + random.IntN(12)
			t.Log(days, "days")
			c.pass(t, time.Duration(days)*24*time.Hour)
			if step == 6 {
				if err := g.Forget(t.Context(), c.states[g.homeOf(1)].Struck(0, 1)); err != nil {
					t.Fatal(err)
				}
			}
		default:
			importIt()
		}
	}
	importIt()
}

func TestATombstoneRefusesTheLastSessionOfItsKeysWhicheverRowIsFreedLast(t *testing.T) {
	c, g := newCluster(3)
	mistyped := with(lean(1, 1, 1), &api.Meter{DevEui: 9})
	mustPut(t, g, mistyped)
	c.hear(t, g, mistyped, 0, 1) // its row stays for a week, since a counter is open
	mustRemove(t, g, false, 9)
	mustPut(t, g, lean(1, 1, 1))
	c.hear(t, g, lean(1, 1, 1), 0, 0)
	mustRemove(t, g, false, 1)
	mustPut(t, g, lean(2, 2, 2))
	c.pass(t, fortnight)
	if r := mustPut(t, g, lean(1, 1, 1)); r.Superseded != 1 {
		t.Errorf("a stale list gave %v", r)
	}
}

func TestAReplacedPendingSessionDoesNotKeepItsMetersConfirmedOneOut(t *testing.T) {
	_, g := newCluster(3)
	mustPut(t, g, joined(1, 1), offered(2))
	mustRemove(t, g, true, 1)
	mustPut(t, g, offered(2))
	if r := mustPut(t, g, joined(1, 1), offered(3)); states(t, g)[1] != current {
		t.Errorf("its return gave %v", r)
	}
}
