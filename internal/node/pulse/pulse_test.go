package pulse

import (
	"context"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
)

func TestTheNextPhaseIsOnTheGridAndNeverTheSameOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		period := time.Duration(rapid.IntRange(1, 100).Draw(t, "period")) * time.Millisecond
		phase := rapid.SampledFrom([]time.Duration{0, period / 2}).Draw(t, "phase")
		now := time.Unix(0, rapid.Int64Range(1e18, 2e18).Draw(t, "now"))
		next := nextPhase(now, period, phase)
		if wait := next.Sub(now); wait <= 0 || wait > period+period/16 || time.Duration(next.UnixNano())%period != phase {
			t.Fatalf("the phase after %v is %v", now, next)
		}
		if after := nextPhase(next.Add(-time.Microsecond), period, phase); after.Sub(next) != period {
			t.Fatalf("a timer that ends 1 µs early by the wall clock repeats its phase after %v", after.Sub(next))
		}
	})
}

func TestTheRollCallWaitsForEveryLivingNodeOfThisPulse(t *testing.T) {
	var roll rollCall
	opens, living := time.Now(), []uint32{1, 2, 3}
	roll.close(opens)
	if !roll.hear(opens.Add(-time.Millisecond), 3, living) {
		t.Error("node 3 was late for the last pulse, and its reports wait for the next")
	}
	for _, node := range []uint32{1, 2, 2, 9} {
		if roll.hear(opens, node, living) {
			t.Fatal("it is complete after a repeat, an unknown node, and node 3's last pulse")
		}
	}
	if !roll.hear(opens, 3, living) {
		t.Error("it is not complete after all three")
	}
	if roll.close(opens); roll.hear(opens, 1, living[:2]) || !roll.hear(opens, 2, living[:2]) {
		t.Error("with node 3 dead, the next pulse must wait for just the other two")
	}
}

const ms = time.Millisecond

func TestAStrainedPeriodIsAMultipleOfAFixedOne(t *testing.T) {
	for fixed, want := range map[time.Duration]time.Duration{20 * ms: 60 * ms, 25 * ms: 50 * ms, 80 * ms: 80 * ms} {
		p := New(Config{Period: fixed})
		if calm, strained := p.period(top, false), p.period(top, true); calm != fixed || strained != want {
			t.Errorf("a period of %v is %v, and %v under strain", fixed, calm, strained)
		}
	}
}

// testNode has stations whose reports come at a rate, and leaders that answer at once.
type testNode struct {
	*Pulse
	rate, waiting     float64
	wake              func()
	gathers, proposes int
	searchEnds        time.Duration
	wide, prompt      bool
	rebuilds          int // in a pulse
	turnsForAll       int
}

func startNodes(world *virtual.World, count uint32) (nodes []*testNode) {
	var living []uint32
	for id := range count {
		n, process, answered := &testNode{rebuilds: 100}, world.NewProcess(), loop.NewBell()
		living = append(living, id+1)
		n.Pulse = New(Config{
			Process: process, Self: id + 1, Living: func() []uint32 { return living }, Answered: answered,
			Strained: func() bool { return false }, BehindAt: func() time.Duration { return -time.Hour }, Wide: func() bool { return n.wide },
			RoundTrip: func(uint32) (time.Duration, bool) { return 0, true }, Rouse: func(wake func()) { n.wake = wake },
			Gather: func() int {
				reports := int(n.waiting)
				n.gathers, n.waiting = n.gathers+1, n.waiting-float64(reports)
				loop.Signal(answered)
				return reports
			},
			Tell: func(stamp []byte, _ time.Duration, _ bool) {
				for _, peer := range nodes {
					if peer != n && stamp != nil {
						peer.Gathered(id+1, stamp)
					}
				}
			},
			Prompt: func() bool { return n.prompt }, Rebuilt: func() int { return n.rebuilds },
			Propose: func(turn Turn) {
				if n.proposes++; turn == ForAll {
					n.turnsForAll++
				}
			},
			Answer: func() {}, Searching: func() bool { return world.Now() < n.searchEnds },
		})
		nodes = append(nodes, n)
		process.Go(func() { n.Run(context.Background()) })
		process.Go(func() {
			loop.Every(context.Background(), process, ms, func() {
				if n.waiting += n.rate / 1000; n.waiting >= 1 && n.wake != nil {
					n.wake()
					n.wake = nil
				}
			})
		})
	}
	return nodes
}

func TestAllNodesFollowTheLoadOfTheBusiest(t *testing.T) {
	world := virtual.NewWorld(1)
	nodes := startNodes(world, 3)
	never := func() bool { return false }
	for _, c := range []struct {
		rate              float64
		gathers, proposes int // in 4 s
	}{{0, 40, 40}, {30_000, 55, 111}, {2000, 100, 200}, {300, 200, 400}, {0, 40, 40}} {
		nodes[1].rate = c.rate
		world.Run(4*time.Second, never)
		for _, n := range nodes {
			n.gathers, n.proposes = 0, 0
		}
		world.Run(4*time.Second, never)
		for i, n := range nodes {
			if max(n.gathers-c.gathers, c.gathers-n.gathers, n.proposes-c.proposes, c.proposes-n.proposes) > 2 {
				t.Errorf("at %v reports a second, node %d gathered %d times and proposed %d times, want %d and %d", c.rate, i+1, n.gathers, n.proposes, c.gathers, c.proposes)
			}
		}
	}
}

func TestAWideClusterTakesALongerPulseTogetherAndOnlyWhenItIsBusy(t *testing.T) {
	world := virtual.NewWorld(1)
	nodes := startNodes(world, 3)
	for _, c := range []struct {
		wide bool
		rate float64
		want time.Duration
	}{{true, 2000, 40 * ms}, {true, 30_000, 100 * ms}, {false, 30_000, 72 * ms}} {
		nodes[1].wide, nodes[1].rate = c.wide, c.rate // the others have yet to hear of the tenth node
		world.Run(4*time.Second, func() bool { return false })
		for i, n := range nodes {
			if _, period := n.Next(); period != c.want {
				t.Errorf("%+v: node %d has a pulse of %v", c, i+1, period)
			}
		}
	}
}

func TestTheSecondTurnIsOnlyForClientsWhileLittleIsRebuilt(t *testing.T) {
	world := virtual.NewWorld(1)
	n := startNodes(world, 3)[0]
	for _, c := range []struct {
		rate     float64
		rebuilds int
		prompt   bool
		after    time.Duration
		turns    int // in each pulse
	}{
		{30_000, 12, false, 5 * time.Second, 1},
		{30_000, 12, true, 100 * ms, 2},
		{30_000, 200, false, 150 * ms, 2},
		{30_000, 12, false, 5 * time.Second, 1},
		{2000, 0, false, 5 * time.Second, 2},
	} {
		n.rate, n.rebuilds, n.prompt = c.rate, c.rebuilds, c.prompt
		world.Run(c.after, func() bool { return false })
		n.gathers, n.proposes, n.turnsForAll = 0, 0, 0
		world.Run(time.Minute, func() bool { return n.gathers == 20 })
		if want := 20 * c.turns; n.turnsForAll < want-2 || n.turnsForAll > want+2 || n.proposes < 38 {
			t.Errorf("%+v: 20 pulses had %d turns, and %d of them for all", c, n.proposes, n.turnsForAll)
		}
	}
}

func TestAnIdleClusterServesAReportAtOnce(t *testing.T) {
	world := virtual.NewWorld(1)
	nodes := startNodes(world, 3)
	for range 20 {
		world.Run(333*ms, func() bool { return false })
		nodes[0].waiting, nodes[2].proposes = 1, 0
		if !world.Run(2*ms, func() bool { return nodes[0].waiting == 0 && nodes[2].proposes > 0 }) {
			t.Fatal("a report has waited for 2 ms")
		}
	}
}

func TestLeadersWaitAQuarterOfAPulseForTheSlowestTenth(t *testing.T) {
	for _, c := range []struct {
		nodes, silent int
		want          time.Duration
	}{{24, 0, 0}, {24, 2, 18 * ms}, {24, 3, 36 * ms}, {9, 1, 36 * ms}} {
		world := virtual.NewWorld(1)
		nodes := startNodes(world, uint32(c.nodes))
		for _, n := range nodes[c.nodes-c.silent:] {
			n.cfg.Tell = func([]byte, time.Duration, bool) {}
		}
		n := nodes[0]
		n.rate = 30_000
		world.Run(time.Second, func() bool { return false })
		gathers := n.gathers
		world.Run(time.Second, func() bool { return n.gathers > gathers })
		began, proposes := world.Now(), n.proposes
		world.Run(time.Second, func() bool { return n.proposes > proposes })
		if waited := world.Now() - began; c.silent > 0 && (waited-c.want).Abs() > ms {
			t.Errorf("with %d of %d nodes late, the leaders waited %v, want %v", c.silent, c.nodes, waited, c.want)
		}
		proposes = n.proposes
		if world.Run(720*ms, func() bool { return false }); n.proposes-proposes > 21 {
			t.Errorf("with %d of %d nodes late, the leaders had %d turns in ten pulses", c.silent, c.nodes, n.proposes-proposes)
		}
	}
}

func TestTheSecondTurnWaitsALittleForTheSearch(t *testing.T) {
	for searches, want := range map[time.Duration]time.Duration{10 * ms: 36 * ms, 43 * ms: 45 * ms, time.Hour: 54 * ms} {
		world := virtual.NewWorld(1)
		n := startNodes(world, 3)[0]
		n.rate = 30_000
		world.Run(time.Second, func() bool { return false })
		gathers := n.gathers
		world.Run(time.Second, func() bool { return n.gathers > gathers })
		began := world.Now()
		n.searchEnds = began + searches
		world.Run(5*ms, func() bool { return false })
		proposes := n.proposes
		world.Run(time.Second, func() bool { return n.proposes > proposes })
		if at := world.Now() - began; (at - want).Abs() > ms {
			t.Errorf("after a search of %v, the second turn came at %v, want %v", searches, at, want)
		}
	}
}

func TestStationsAreReadOftenWhileLeadersChange(t *testing.T) {
	world := virtual.NewWorld(1)
	n := startNodes(world, 3)[0]
	n.rate = 30_000
	gathersIn := func(d time.Duration) int {
		before := n.gathers
		world.Run(d, func() bool { return false })
		return n.gathers - before
	}
	gathersIn(time.Second)
	n.Rerouted()
	if during, after := gathersIn(unsettledFor), gathersIn(unsettledFor); during < 40 || after > 10 {
		t.Errorf("it read them %d times during a change, and %d times in as long after it", during, after)
	}
}

func TestNextSaysWhenTheStationsWillBeRead(t *testing.T) {
	world := virtual.NewWorld(1)
	n := startNodes(world, 3)[1]
	if world.Run(time.Second, func() bool { return false }); n.gathers == 0 {
		t.Fatal("it has not begun")
	} else if _, period := n.Next(); period != 0 {
		t.Errorf("an idle node has its stations wait for a pulse of %v", period)
	}
	for _, n.rate = range []float64{300, 2000, 30_000} {
		world.Run(1013*ms, func() bool { return false })
		in, _ := n.Next()
		began, gathers := world.Now(), n.gathers
		if world.Run(time.Second, func() bool { return n.gathers > gathers }); (world.Now() - began - in).Abs() > ms/2 {
			t.Errorf("at %v reports a second, it said %v and took %v", n.rate, in, world.Now()-began)
		}
	}
}
