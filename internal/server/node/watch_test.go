package node

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/server/intake"
)

func TestTheDoorAsksStationsToMoveBeforeItRefusesThem(t *testing.T) {
	top := &api.Topology{Nodes: []*api.Node{{Id: 1}, {Id: 2}, {Id: 3}}}
	w := &watcher{Node: &Node{id: 1, shards: 6}}
	one, both := map[uint32]*control.Beacon{2: {}}, map[uint32]*control.Beacon{2: {}, 3: {}}
	for _, step := range []struct {
		what           string
		alive          map[uint32]*control.Beacon
		unreachable    uint32
		detour, waking bool
		ticks          int
		want           intake.Door
	}{
		{what: "one link is still to come up", alive: one, unreachable: 3, ticks: 1, want: intake.Shut},
		{what: "all links are up", alive: both, ticks: 1, want: intake.Open},
		{what: "leaders are moving", alive: both, unreachable: 2, ticks: 20, want: intake.Open},
		{what: "this process was held up", unreachable: 6, waking: true, ticks: 3, want: intake.Open},
		{what: "a restarted peer is not heard yet", alive: one, unreachable: 5, ticks: 4, want: intake.Open},
		{what: "and its groups elect anew", alive: one, unreachable: 3, ticks: 4, want: intake.Open},
		{what: "a cut link has a way round", alive: one, unreachable: 2, detour: true, ticks: 20, want: intake.Open},
		{what: "it has just lost that", alive: one, unreachable: 2, ticks: 5, want: intake.Open},
		{what: "it finds no other", alive: one, unreachable: 2, ticks: 6, want: intake.Leaving},
		{what: "nor later", alive: one, unreachable: 2, ticks: 1, want: intake.Shut},
		{what: "the leaders have left that peer", alive: one, ticks: 1, want: intake.Open},
		{what: "alone", unreachable: 6, ticks: 6, want: intake.Leaving},
		{what: "alone for long", unreachable: 6, ticks: 1, want: intake.Shut},
	} {
		if w.waking = 0; step.waking {
			w.waking = 1
		}
		for range step.ticks {
			if w.beacon.Unreachable = step.unreachable; w.door(top, step.alive, step.detour) != step.want {
				t.Fatalf("%s: the door is not %v", step.what, step.want)
			}
		}
	}
}

func TestOnlyALastingSlownessShedsLeaders(t *testing.T) {
	peers := map[uint32]*control.Beacon{2: {FsyncUs: 2000}}
	for _, c := range []struct {
		fsync, slowFor time.Duration
		busy, sheds    bool
	}{
		{time.Second / 3, time.Second, false, false}, {time.Second / 3, 3 * time.Second, false, true},
		{time.Second / 3, time.Minute, true, false}, {2 * time.Second, 3 * time.Second, true, true},
	} {
		w, shed := &watcher{}, false
		for range 5 {
			var health replica.Health
			w.slowDisk(health, c.busy, peers)
			health.FsyncLatency = c.fsync
			for range c.slowFor / watchEvery {
				shed = w.slowDisk(health, c.busy, peers) || shed
			}
		}
		if shed != c.sheds {
			t.Errorf("%+v: shed is %v", c, shed)
		}
	}
}
