package fitness

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
)

const ms = time.Millisecond

// cluster runs some nodes' judges, which hear each other's last beacons, on waits that a test draws.
type cluster struct {
	now     time.Duration
	judges  []Judge
	last    []*Assessment
	beacons map[uint32]*peerpb.Beacon
	changes []int // of each node's relief
	speeds  []float64

	// trip gives the round trip between two nodes, the lower first. strain fills in what else a node observes, and says whether it looks at all.
	trip   func(a, b int) time.Duration
	strain func(node int, o *Observations) (looks bool)
}

func newCluster() *cluster { return newClusterOf(3) }

func newClusterOf(nodes int) *cluster {
	c := &cluster{judges: make([]Judge, nodes), last: make([]*Assessment, nodes), changes: make([]int, nodes), beacons: map[uint32]*peerpb.Beacon{}, speeds: slices.Repeat([]float64{1}, nodes), trip: quick}
	c.run(time.Second)
	return c
}

func (c *cluster) relief(node int) Relief { return c.judges[node].pace.Relief }

func (c *cluster) run(d time.Duration) {
	for range d / timing.Watch {
		c.now += timing.Watch
		heard, trips := maps.Clone(c.beacons), map[[2]int]time.Duration{}
		for i := range c.judges {
			for j := range i {
				trips[[2]int{j, i}] = c.trip(j, i)
			}
		}
		for i := range c.judges {
			o := &Observations{ID: uint32(i), Shards: 12, Stations: 100, Weighed: true, Now: c.now, Supply: Supply{c.speeds[i], 3}, Alive: maps.Clone(heard), RoundTrips: map[uint32]time.Duration{}}
			delete(o.Alive, o.ID)
			for j := range c.judges {
				if j != i {
					o.Peers, o.RoundTrips[uint32(j)] = append(o.Peers, uint32(j)), trips[[2]int{min(i, j), max(i, j)}]
				}
			}
			if c.strain != nil && !c.strain(i, o) {
				continue
			}
			was := c.relief(i)
			a := c.judges[i].Assess(o, c.now)
			b := &peerpb.Beacon{Unfit: a.Unfit != "", Open: !a.Relief.Aside(), Stations: uint32(o.Stations), Relief: a.Relief.Proto(), FindsLate: a.FindsLate(), Speed: float32(a.Speed), Room: float32(a.Room), Thronged: a.Thronged}
			a.Wait.Tell(b)
			if c.beacons[o.ID], c.last[i] = b, a; a.Relief.Steps != was.Steps {
				c.changes[i]++
			}
		}
	}
}

// queue has each node's work wait for a core as long as a function says.
func (c *cluster) queue(wait func(node int) time.Duration) {
	c.strain = func(node int, o *Observations) bool { o.Queued = wait(node); return true }
}

func (c *cluster) moved() bool { return slices.Max(c.changes) > 0 }

func quick(int, int) time.Duration { return 2 * ms }

// lossy delays by 100 to 200 ms, and now and then waits for a packet to be sent again.
func lossy(random *rand.Rand) time.Duration {
	delay := 100 + random.IntN(100)
	if random.IntN(4) == 0 {
		delay += random.IntN(1500)
	}
	return time.Duration(delay) * ms
}

func onFirst(slow func() time.Duration) func(a, b int) time.Duration {
	return func(a, b int) time.Duration {
		if a == 0 {
			return slow()
		}
		return quick(a, b)
	}
}

// lateUnder makes the first node late while it has given up fewer than so many steps, and as slow as that implies.
func (c *cluster) lateUnder(steps uint32) {
	c.speeds[0] = [...]float64{1, 0.7, 0.7, 0.7, 0.62, 0.4}[steps]
	c.queue(func(node int) time.Duration {
		if node == 0 && c.relief(0).Steps < steps {
			return 400 * ms
		}
		return 5 * ms
	})
}

func TestANodeShortOfCPUGivesUpEverythingWithinASecond(t *testing.T) {
	c := newCluster()
	c.lateUnder(allSteps)
	c.run(time.Second)
	if a := c.last[0]; !a.Shed || a.MoveStations != 100 || a.Relief.Cause != api.Resource_RESOURCE_CPU || !c.last[1].Peers[0].Relief.Starved() {
		t.Errorf("after a second: %+v", a)
	}
	c.lateUnder(0)
	if c.run(20 * time.Second); c.relief(0).Steps == 0 {
		t.Error("it has taken all back at once")
	}
	if c.run(10 * time.Second); c.relief(0) != (Relief{}) {
		t.Errorf("it still has %+v", c.relief(0))
	}
}

func TestASlowNodeThatKeepsUpKeepsItsWork(t *testing.T) {
	c := newCluster()
	c.speeds[0] = 0.25
	if c.run(time.Minute); c.moved() || c.last[0].Cores.Available > 0.26 {
		t.Errorf("the nodes changed their minds %v times, and it has %+v", c.changes, c.last[0].Cores)
	}
}

func TestAGoodLookDoesNotEndATrouble(t *testing.T) {
	c := newCluster()
	c.speeds[0] = 0.6
	c.queue(func(node int) time.Duration {
		if node > 0 || c.judges[0].pace.atStep > 0 && c.judges[0].pace.late == 0 && c.now%(2*timing.Watch) == 0 {
			return 5 * ms
		}
		return 800 * ms
	})
	if c.run(4 * time.Second); c.relief(0).Steps < allSteps {
		t.Errorf("it has %+v", c.relief(0))
	}
}

func TestANodeWhoseWaitSwingsRoundTheLimitIsLate(t *testing.T) {
	c := newCluster()
	c.speeds[0] = 0.5
	c.queue(func(node int) time.Duration {
		return time.Duration(1-min(node, 1)) * (timing.Late*3/4 + c.now%(2*timing.Watch))
	})
	if c.run(3 * time.Second); c.relief(0).Steps == 0 {
		t.Error("it has given up nothing")
	}
}

func TestASlowProcessorGivesUpWorkThoughItsPeersAreFull(t *testing.T) {
	for speed, weight := range map[float64]int{0.5: 0, 0.65: 1, 0.9: FullWeight} {
		c := newCluster()
		c.speeds[0] = speed
		c.queue(func(int) time.Duration { return 600 * ms })
		if c.run(2500 * ms); c.relief(0).Weight() != weight || c.changes[1]+c.changes[2] > 0 {
			t.Errorf("at %g of their speed, it has %+v", speed, c.relief(0))
		}
	}
}

// After an overload, one node is the last to empty its queue. Its timers and beacons are then late too.
func TestAnEqualNodeIsNeverMovedWhateverItsQueue(t *testing.T) {
	random, c := rand.New(rand.NewPCG(1, 0)), newCluster()
	c.strain = func(node int, o *Observations) bool {
		if o.Supply.Cores = 0.8 + 0.2*random.Float64(); node > 0 {
			return true
		}
		o.Held, o.Queued = 500*ms, 2*time.Second
		return c.now%(600*ms) == 0
	}
	if c.run(10 * time.Minute); c.moved() || c.last[1].Peers[0].Overruled {
		t.Errorf("the nodes changed their minds %v times", c.changes)
	}
}

func TestTheRoundTripsOfAFullNodeAreNotBlamedOnItsLink(t *testing.T) {
	for used, moves := range map[time.Duration]bool{95: false, 50: true} {
		c := newCluster()
		c.trip = onFirst(func() time.Duration { return 200 * ms })
		c.strain = func(node int, o *Observations) bool {
			o.CPU, o.Queued = (c.now-time.Second)*used/100, time.Duration(1-min(node, 1))*time.Second
			return true
		}
		if c.run(time.Minute); c.moved() != moves {
			t.Errorf("using %d%% of its core, it has %+v", used, c.relief(0))
		}
	}
}

func TestANodeKeepsWhatItCanCarryAndTriesMoreLessAndLessOften(t *testing.T) {
	for steps := uint32(3); steps <= allSteps; steps++ {
		c, right := newCluster(), 0
		c.lateUnder(steps)
		c.run(10 * time.Minute)
		before := c.changes[0]
		for range 600 {
			if c.run(time.Second); c.relief(0).Steps == steps {
				right++
			}
		}
		if tries := (c.changes[0] - before) / 2; tries > 4 || right < 590 {
			t.Errorf("in ten minutes it tried %d times, and was at step %d for %d s", tries, steps, right)
		}
	}
}

func TestANodeWhoseWaitShowsNoRoomTriesNothingMore(t *testing.T) {
	c := newCluster()
	c.speeds[0] = 0.7
	c.queue(func(node int) time.Duration {
		if node > 0 {
			return 5 * ms
		}
		return [...]time.Duration{600 * ms, 400 * ms, 250 * ms, 60 * ms, 5 * ms, 5 * ms}[c.relief(0).Steps]
	})
	c.run(time.Minute)
	before := c.changes[0]
	if c.run(10 * time.Minute); c.changes[0] != before || c.relief(0).Steps != 3 {
		t.Errorf("it changed %d times, and has %+v", c.changes[0]-before, c.relief(0))
	}
}

func TestNothingMovesWhenAllAreBusyOrNoisy(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var c *cluster
	for name, wait := range map[string]func(node int) time.Duration{
		"all are busy":             func(node int) time.Duration { return time.Duration(200+200*node) * ms },
		"the queue gathers at one": func(node int) time.Duration { return max(time.Duration(1-node)*time.Second, 80*ms) },
		"two are busy":             func(node int) time.Duration { return time.Duration(min(node, 1)*600) * ms },
		"all are noisy":            func(int) time.Duration { return time.Duration(random.ExpFloat64() * float64(150*ms)) },
		"one has its fits": func(node int) time.Duration {
			return time.Duration(1-min(node, 1)) * max(0, 700*ms-c.now%(3*time.Second)) * 5
		},
	} {
		c = newCluster()
		c.queue(wait)
		if c.run(10 * time.Minute); c.moved() {
			t.Errorf("%s: the nodes changed their minds %v times", name, c.changes)
		}
	}
}

func TestANodeTakesWorkBackSoonerFromPeersThatAreLate(t *testing.T) {
	c := newCluster()
	c.lateUnder(allSteps)
	c.run(4 * time.Second)
	c.speeds[0] = 1
	c.queue(func(node int) time.Duration { return time.Duration(min(node, 1)) * 500 * ms })
	if c.run(7 * time.Second); c.changes[0] < 4 || c.relief(0).Steps > 0 {
		t.Errorf("it changed %d times, and has %+v", c.changes[0], c.relief(0))
	}
}

// Its peers are late because they have just been given its work.
func TestANodeThatIsStillSlowAndBusyTakesNothingBack(t *testing.T) {
	c := newCluster()
	c.lateUnder(allSteps)
	c.run(4 * time.Second)
	c.strain = func(node int, o *Observations) bool {
		o.CPU, o.Queued = c.now*3/10, time.Duration(min(node, 1))*500*ms
		return true
	}
	if c.run(10 * time.Minute); c.changes[0] != 1 {
		t.Errorf("it changed %d times, and has %+v", c.changes[0], c.relief(0))
	}
}

func TestOnePauseMovesNothing(t *testing.T) {
	c := newCluster()
	for _, c.speeds[0] = range []float64{0.001, 1} { // the host has stopped it, and its queue lasts longer
		c.strain = func(node int, o *Observations) bool {
			if node == 0 {
				o.Held, o.Queued = time.Hour, time.Hour
			}
			return true
		}
		c.run(time.Duration(1+9*c.speeds[0]) * timing.Watch)
	}
	c.strain = nil
	if c.run(time.Minute); c.moved() {
		t.Errorf("the nodes changed their minds %v times", c.changes)
	}
}

func TestABusyShardDoesNotDriveOutEachNodeInTurn(t *testing.T) {
	c := newCluster()
	c.speeds = []float64{0.3, 0.6, 1}
	c.queue(func(node int) time.Duration {
		if leader := slices.IndexFunc(c.last, func(a *Assessment) bool { return a.Relief.Weight() > 0 }); node == leader {
			return time.Second
		}
		return 5 * ms
	})
	if c.run(10 * time.Minute); c.changes[1]+c.changes[2] > 0 {
		t.Errorf("the nodes changed their minds %v times", c.changes)
	}
}

func TestPeersOverruleANodeThatIsTooStarvedToJudgeItself(t *testing.T) {
	c := newCluster()
	c.strain = func(node int, _ *Observations) bool { return node > 0 }
	c.run(1700 * ms)
	for _, a := range c.last[1:] {
		if p := a.Peers[0]; p.Fit || !p.Relief.Starved() || !slices.Equal(a.Lost, []uint32{0}) {
			t.Errorf("a peer has %+v", a)
		}
	}
	c.strain = nil
	if c.run(timing.Watch); !c.last[0].Shed {
		t.Error("it does not accept their verdict")
	}
	if c.run(40 * time.Second); c.relief(0).Steps > 0 || c.last[1].Peers[0].Relief.Steps > 0 {
		t.Error("it never gets its work back")
	}
}

// Where other programs take all idle time, a node that is paused seems to have been offered nothing.
func TestANodeThatCatchesUpAfterEachPauseKeepsItsWork(t *testing.T) {
	c := newCluster()
	c.strain = func(node int, o *Observations) bool {
		if node == 0 && c.now%(400*ms) == 0 {
			o.Held, o.Supply.Cores = time.Second, 0.05
		}
		return true
	}
	if c.run(time.Minute); c.moved() {
		t.Errorf("the nodes changed their minds %v times", c.changes)
	}
}

func TestBesideTheLastReleaseANodeLeadsItsShareOrNothing(t *testing.T) {
	c := newCluster()
	for _, c.strain = range []func(int, *Observations) bool{
		func(node int, o *Observations) bool {
			o.Weighed, o.Queued = false, time.Duration(1-min(node, 1))*400*ms
			o.Supply.Cores = min(0.7+float64(node), 1)
			return true
		},
		func(_ int, o *Observations) bool { o.Weighed = false; return true },
	} {
		for range 100 {
			if c.run(timing.Watch); c.relief(0).Weight()%FullWeight != 0 {
				t.Fatalf("it has %+v", c.relief(0))
			}
		}
	}
	if c.changes[0] != 2 || c.relief(0).Steps > 0 {
		t.Errorf("it changed %d times, and has %+v", c.changes[0], c.relief(0))
	}
}

func TestOneNodeOnASlowLinkStepsAsideOnceAndComesBack(t *testing.T) {
	for seed := range uint64(50) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCluster()
		c.trip = onFirst(func() time.Duration { return lossy(random) })
		if c.run(1500 * ms); c.relief(0) != (Relief{allSteps, api.Resource_RESOURCE_LINK}) {
			t.Fatalf("seed %d: the slow node has %+v", seed, c.relief(0))
		}
		c.run(time.Minute)
		c.trip = quick
		if c.run(7 * time.Second); !slices.Equal(c.changes, []int{2, 0, 0}) {
			t.Fatalf("seed %d: the nodes changed their minds %v times", seed, c.changes)
		}
	}
}

func TestNothingMovesUnlessOneNodesNetworkIsAtFault(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for name, trip := range map[string]func(a, b int) time.Duration{
		"all are slow": func(int, int) time.Duration { return lossy(random) },
		"one link is cut": func(a, b int) time.Duration {
			if b == 1 {
				return time.Hour
			}
			return quick(a, b)
		},
		"one is in another region": onFirst(func() time.Duration { return 80 * ms }),
	} {
		c := newCluster()
		c.trip = trip
		if c.run(time.Hour); c.moved() {
			t.Errorf("%s: the nodes changed their minds %v times", name, c.changes)
		}
	}
}

func TestSyncsAndRoundTripsThatWaitForACoreAreBlamedOnTheCPU(t *testing.T) {
	for held, want := range map[time.Duration]api.Resource{300 * ms: api.Resource_RESOURCE_CPU, 20 * ms: api.Resource_RESOURCE_DISK} {
		c := newCluster()
		c.trip = onFirst(func() time.Duration { return 3 * held })
		c.strain = func(node int, o *Observations) bool {
			if node == 0 {
				o.Held, o.Queued, o.Disk.Fsync = held, time.Second, time.Second/3
				o.Supply.Cores = min(float64(30*ms)/float64(held), 1)
			}
			return true
		}
		if c.run(3 * time.Second); c.relief(0) != (Relief{allSteps, want}) || c.last[0].Relief.Aside() == (want == api.Resource_RESOURCE_DISK) {
			t.Errorf("held up for %v, it has %+v", held, c.relief(0))
		}
	}
}

func TestANodeThatIsSlowOnlyWithItsWorkTriesLessAndLessOften(t *testing.T) {
	c := newCluster()
	c.trip = onFirst(func() time.Duration {
		if c.relief(0).Steps > 0 {
			return quick(0, 1)
		}
		return 300 * ms
	})
	c.run(10 * time.Minute)
	if returns := c.changes[0] / 2; returns < 3 || returns > 8 {
		t.Errorf("it came back %d times in ten minutes", returns)
	}
}

func TestOldNewsOfAPeerDoesNotMakeANodeSlow(t *testing.T) {
	r := newRig()
	for stalled := timing.Watch; stalled < 2*time.Second; stalled += timing.Watch {
		if r.RoundTrips = map[uint32]time.Duration{2: stalled, 3: stalled}; r.look().Relief.Steps > 0 {
			t.Fatalf("slow, after %v in which nothing came back", stalled)
		}
	}
}

func TestANodeBehindABacklogStepsAsideThoughAllAreSlow(t *testing.T) {
	c, long := newCluster(), func(int, int) time.Duration { return 300 * ms }
	c.trip = long
	c.run(5 * time.Second)
	c.trip = func(a, b int) time.Duration {
		if a == 0 {
			return 2 * time.Second
		}
		return long(a, b)
	}
	if c.run(5 * time.Second); !slices.Equal(c.changes, []int{1, 0, 0}) {
		t.Errorf("the nodes changed their minds %v times", c.changes)
	}
}

func TestANodeThatLooksOnceASecondJudgesItselfAtItsSecondLook(t *testing.T) {
	r := newRig()
	r.Supply, r.Alive = Supply{0.1, 1}, map[uint32]*peerpb.Beacon{2: {Speed: 1}, 3: {Speed: 1}}
	r.look()
	r.Held, r.RoundTrips = time.Second, map[uint32]time.Duration{2: 2 * time.Second, 3: 2 * time.Second}
	if a := r.after(2 * timing.Watch); !a.Relief.Starved() {
		t.Errorf("it has %+v", a.Relief)
	}
}
