package fitness

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// rig is node 1 of three, all well until the test changes what it observes.
type rig struct {
	Observations
	judge Judge
	now   time.Duration
}

func newRig() *rig {
	return &rig{Observations: Observations{Shards: 6, Peers: []uint32{2, 3}, Alive: map[uint32]*peerpb.Beacon{2: {}, 3: {}}}}
}

func (r *rig) look() *Assessment {
	r.now += timing.Watch
	return r.judge.Assess(&r.Observations, r.now)
}

func (r *rig) after(d time.Duration) (last *Assessment) {
	for range d / timing.Watch {
		last = r.look()
	}
	return last
}

func TestTheDoorAsksStationsToMoveBeforeItRefusesThem(t *testing.T) {
	r := newRig()
	one, both := map[uint32]*peerpb.Beacon{2: {}}, r.Alive
	for _, step := range []struct {
		what        string
		alive       map[uint32]*peerpb.Beacon
		unreachable uint32
		detour      bool
		held        time.Duration
		looks       int
		want        Door
	}{
		{what: "one link is still to come up", alive: one, unreachable: 3, looks: 1, want: Shut},
		{what: "all links are up", alive: both, looks: 1, want: Open},
		{what: "leaders are moving", alive: both, unreachable: 2, looks: 20, want: Open},
		{what: "this process was held up", unreachable: 6, held: time.Second, looks: 1, want: Open},
		{what: "and has yet to hear its peers", unreachable: 6, looks: 2, want: Open},
		{what: "a restarted peer is not heard yet", alive: one, unreachable: 5, looks: 4, want: Open},
		{what: "and its groups elect anew", alive: one, unreachable: 3, looks: 4, want: Open},
		{what: "a cut link has a way round", alive: one, unreachable: 2, detour: true, looks: 20, want: Open},
		{what: "it has just lost that", alive: one, unreachable: 2, looks: 5, want: Open},
		{what: "it finds no other", alive: one, unreachable: 2, looks: 6, want: Leaving},
		{what: "nor later", alive: one, unreachable: 2, looks: 1, want: Shut},
		{what: "the leaders have left that peer", alive: one, looks: 1, want: Open},
		{what: "alone", unreachable: 6, looks: 6, want: Leaving},
		{what: "alone for long", unreachable: 6, looks: 1, want: Shut},
	} {
		r.Alive, r.Unreachable, r.Detour, r.Held = step.alive, step.unreachable, step.detour, step.held
		for range step.looks {
			if got := r.look().Door; got != step.want {
				t.Fatalf("%s: the door is %v, want %v", step.what, got, step.want)
			}
		}
	}
}

func TestANodeThatStartsTakesNoStationsWhileItsShardsComeUp(t *testing.T) {
	type stretch struct {
		unreachable uint32
		lasts       time.Duration
	}
	const almost = timing.Lull - timing.Watch
	for name, c := range map[string]struct {
		shut []stretch
		then uint32
		want Door
	}{
		"all come":        {[]stretch{{6, 2 * timing.Lull}, {5, almost}, {1, almost}}, 0, Open},
		"one never comes": {[]stretch{{1, timing.Lull}}, 1, Open},
		"one flickers":    {[]stretch{{1, timing.Watch}, {2, almost}}, 1, Open},
		"they come late":  {[]stretch{{6, timing.Deadline - timing.Watch}}, 5, Open},
		"none comes":      {[]stretch{{6, timing.Deadline - timing.Watch}}, 6, Shut},
	} {
		r := newRig()
		for _, s := range c.shut {
			r.Unreachable = s.unreachable
			if a := r.after(s.lasts); a.Door != Shut || !a.Mustering {
				t.Errorf("%s, after %+v: %+v", name, s, a)
			}
		}
		for _, r.Unreachable = range []uint32{c.then, 6} { // it musters only once
			if a := r.look(); a.Door != c.want || a.Mustering {
				t.Errorf("%s, at last: %+v", name, a)
			}
		}
	}
}

func TestOnlyALastingSlownessShedsLeaders(t *testing.T) {
	for _, c := range []struct {
		fsync, slowFor time.Duration
		busy, sheds    bool
	}{
		{time.Second / 3, time.Second, false, false}, {time.Second / 3, 3 * time.Second, false, true},
		{time.Second / 3, time.Minute, true, false}, {2 * time.Second, 3 * time.Second, true, true},
	} {
		r, shed := newRig(), false
		if r.Alive = map[uint32]*peerpb.Beacon{2: {FsyncUs: 2000}}; c.busy {
			r.Alive[2].CpuWaitUs = new(uint32(500_000))
		}
		for range 5 {
			r.Disk.Fsync = 0
			r.after(c.slowFor)
			r.Disk.Fsync = c.fsync
			for range c.slowFor / timing.Watch {
				shed = r.look().Shed || shed
			}
		}
		if shed != c.sheds {
			t.Errorf("%+v: shed is %v", c, shed)
		}
	}
}

func TestANodeHandsOverOnlyOnceStartedAndToAFitPeer(t *testing.T) {
	r := newRig()
	r.Replicas = []Replica{{}}
	if a := r.look(); a.Unfit != "starting" || a.Shed || a.Ready {
		t.Errorf("starting: %+v", a)
	}
	r.Replicas, r.Disk.Full = []Replica{{Current: true, Ready: true}}, true
	if a := r.look(); a.Unfit != "full disk" || !a.Shed {
		t.Errorf("with a full disk: %+v", a)
	}
	r.Alive = map[uint32]*peerpb.Beacon{2: {Unfit: true}}
	if a := r.look(); a.Shed {
		t.Errorf("with no fit peer: %+v", a)
	}
}

func TestReadinessOutlastsAChangeOfLeaderButNotItsLoss(t *testing.T) {
	r := newRig()
	r.Unreachable = 1
	if r.look().Ready {
		t.Error("ready before it has reached every shard")
	}
	r.Unreachable = 0
	r.look()
	r.Unreachable = 1
	if !r.after(timing.ChangeOfLeader-timing.Watch).Ready || r.look().Ready {
		t.Error("readiness does not last for just a change of leader")
	}
}

func TestAPeersFitnessChangesSlowlyUnlessItSaysSo(t *testing.T) {
	r := newRig()
	if r.after(timing.PeerFit - timing.Watch).Peers[2].Fit || !r.look().Peers[2].Fit {
		t.Error("a peer that looks well is not fit after just PeerFit")
	}
	r.Alive = map[uint32]*peerpb.Beacon{3: {Unfit: true}}
	r.now += time.Hour // one late look
	if peers := r.after(timing.PeerUnfit - 2*timing.Watch).Peers; !peers[2].Fit || peers[3].Fit {
		t.Errorf("one is briefly silent and one says that it is unfit: %+v", peers)
	}
	if p := r.after(2 * timing.Watch).Peers[2]; p.Fit || !p.Lost() {
		t.Errorf("long silent: %+v", p)
	}
}

func TestACrowdedNodeSendsAwayAFewStationsAtATime(t *testing.T) {
	r := newRig()
	r.Stations, r.Alive = 900, map[uint32]*peerpb.Beacon{2: {Open: true}, 3: {Open: true}}
	for range 300 {
		moved := r.look().MoveStations
		if moved > 0 && r.now < 3*time.Second || moved > 150 {
			t.Fatalf("after %v it moved %d", r.now, moved)
		}
		r.Stations -= moved
		r.Alive[2].Stations += uint32(moved / 2)
		r.Alive[3].Stations += uint32(moved - moved/2)
	}
	if r.Stations < 300 || r.Stations > 334 {
		t.Errorf("it has %d of 900", r.Stations)
	}
}

func TestASlowDiskIsNotExcusedByTheLoadThatItCauses(t *testing.T) {
	r := newRig()
	r.Disk.Fsync, r.Alive = time.Second/3, map[uint32]*peerpb.Beacon{2: {FsyncUs: 2000}}
	r.after(3 * time.Second)
	r.Alive[2].CpuWaitUs = new(uint32(300_000))
	if !r.after(time.Minute).Shed {
		t.Error("it takes its groups back")
	}
}

func TestADiskThatHoversAtFullStaysUnfit(t *testing.T) {
	r := newRig()
	for range 5 {
		r.Disk.Full = true
		r.look()
		r.Disk.Full = false
		if r.after(2*time.Second).Unfit == "" {
			t.Fatal("it is fit between two moments of being full")
		}
	}
	if unfit := r.after(fullRemembered).Unfit; unfit != "" {
		t.Fatalf("with room it stays unfit: %s", unfit)
	}
}

func TestOnlyANodeThatHearsAMajorityTellsStationsWhoIsLost(t *testing.T) {
	r := newRig()
	delete(r.Alive, 3)
	if lost := r.look().Lost; len(lost) != 1 || lost[0] != 3 {
		t.Errorf("with node 3 silent it names %v", lost)
	}
	delete(r.Alive, 2)
	if lost := r.look().Lost; len(lost) > 0 {
		t.Errorf("cut off itself, it names %v", lost)
	}
}

func TestANodeThatIsSlowToStartHandsOverToOneThatIsReady(t *testing.T) {
	r := newRig()
	r.Replicas = []Replica{{}}
	if r.after(timing.Lull / 2).Shed {
		t.Error("it sheds in a usual start")
	}
	r.Alive[2].Unfit, r.Alive[3].Unfit = true, true
	if r.after(timing.Lull).Shed {
		t.Error("it sheds while the others are starting too")
	}
	r.Alive[2].Unfit = false
	if !r.look().Shed {
		t.Error("it keeps its groups")
	}
}

func TestStationsThatCannotReachANewNodeAreSoonLeftInPeace(t *testing.T) {
	r := newRig()
	r.Stations, r.Alive = 450, map[uint32]*peerpb.Beacon{2: {Open: true, Stations: 450}, 3: {Open: true}}
	moves := func(d time.Duration) (count int) {
		for end := r.now + d; r.now < end; {
			count += min(r.look().MoveStations, 1) // and the other old node sends as many back
		}
		return count
	}
	if first, second := moves(time.Hour), moves(time.Hour); first > 15 || second > 1 {
		t.Errorf("it moved stations %d times in the first hour, and %d in the second", first, second)
	}
	r.Alive[3].Stations = 30
	if moves(time.Second) == 0 {
		t.Error("it moves none, although the new node now gets some")
	}
}

func TestASiteThatIsCutOffSendsItsStationsAway(t *testing.T) {
	for name, c := range map[string]struct {
		peers       []uint32
		unreachable uint32
		first, then Door
	}{
		"two of five":                      {[]uint32{2, 3, 4, 5}, 6, Leaving, Shut},
		"two of five that serve one shard": {[]uint32{2, 3, 4, 5}, 5, Leaving, Open},
		"two of three that are electing":   {[]uint32{2, 3}, 6, Open, Open},
	} {
		r := newRig()
		r.after(time.Second)
		r.Peers, r.Unreachable, r.Alive = c.peers, c.unreachable, map[uint32]*peerpb.Beacon{2: {Unreachable: c.unreachable}}
		if first, then := r.look().Door, r.after(timing.Patience).Door; first != c.first || then != c.then {
			t.Errorf("%s: the door is %v, and then %v", name, first, then)
		}
	}
}

func TestANodeServesWhileItGainsReplicasButNotWhileItCatchesUp(t *testing.T) {
	const active, dead = api.NodeState_NODE_STATE_ACTIVE, api.NodeState_NODE_STATE_DEAD
	behind := func(group int) Replica { return Replica{Group: group} }
	current := func(group int) Replica { return Replica{Group: group, Current: true} }
	ready := func(group int) Replica { return Replica{Group: group, Current: true, Ready: true} }
	r := newRig()
	for _, step := range []struct {
		what           string
		state          api.NodeState
		replicas       []Replica
		serving, ready bool
	}{
		{"it has restarted", active, []Replica{ready(0), behind(1)}, false, false},
		{"it has yet to get a vote back", active, []Replica{ready(0), current(1)}, false, false},
		{"it learns that it was marked dead", dead, nil, true, true},
		{"it gets its share back", active, []Replica{ready(0), behind(1)}, false, false},
		{"it has caught up", active, []Replica{ready(0), ready(1)}, true, true},
		{"it gains a replica", active, []Replica{ready(0), ready(1), behind(2)}, true, false},
		{"another node joins one of its groups", active, []Replica{current(0), ready(1), ready(2)}, true, false},
		{"the gained replica falls behind", active, []Replica{ready(0), ready(1), behind(2)}, false, false},
		{"that one moves away", active, []Replica{ready(0), ready(1)}, true, true},
		{"and comes back", active, []Replica{ready(0), ready(1), behind(2)}, true, false},
	} {
		r.State, r.Replicas = step.state, step.replicas
		if a := r.look(); a.Serving != step.serving || a.Ready != step.ready {
			t.Errorf("%s: serving is %v, and ready is %v", step.what, a.Serving, a.Ready)
		}
	}
}

func TestANodeServesBesideAShardThatHasNoLeaderAnywhere(t *testing.T) {
	for name, c := range map[string]struct {
		peers       []uint32
		own, theirs uint32
		serving     bool
	}{
		"no node reaches it":       {[]uint32{2, 3}, 1, 1, true},
		"a peer reaches it":        {[]uint32{2, 3}, 1, 0, false},
		"no shard has a leader":    {[]uint32{2, 3}, 6, 6, false},
		"it hears only a minority": {[]uint32{2, 3, 4, 5}, 1, 1, false},
	} {
		r := newRig()
		r.Replicas = []Replica{{Current: true, Ready: true}}
		r.after(time.Second)
		r.Replicas = []Replica{{Leaderless: true}}
		r.Peers, r.Unreachable, r.Alive = c.peers, c.own, map[uint32]*peerpb.Beacon{2: {Unreachable: c.theirs}}
		if a := r.after(time.Minute); a.Serving != c.serving || a.Ready {
			t.Errorf("%s: serving is %v, and ready is %v", name, a.Serving, a.Ready)
		}
	}
}

func TestANodeThatReturnsLeavesStationsToOthersWhileItCatchesUp(t *testing.T) {
	for name, open := range map[string]func(*rig){
		"it has caught up":  func(r *rig) { r.Replicas[0].Ready = true },
		"no other node can": func(r *rig) { r.Alive[2].Unfit, r.Alive[3].Unfit = true, true },
		"that takes long":   func(r *rig) { r.after(timing.Lull / 2) },
	} {
		r := newRig()
		r.Replicas = []Replica{{}}
		if a := r.after(timing.Lull / 2); a.Door != Shut {
			t.Errorf("its door is %v", a.Door)
		}
		if open(r); r.look().Door != Open {
			t.Errorf("it takes no stations, though %s", name)
		}
	}
}
