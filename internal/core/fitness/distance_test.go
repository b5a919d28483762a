package fitness

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/timing"
)

// network runs three nodes' judges on round trips that a test draws.
type network struct {
	judges  [3]distance
	beacons [3]*control.Beacon
	changes [3]int
}

// run lets time pass. trip gives the round trip between two nodes, the lower first.
func (n *network) run(d, held time.Duration, trip func(a, b int) time.Duration) {
	for range d / timing.Watch {
		links := [3]time.Duration{trip(1, 2), trip(0, 2), trip(0, 1)} // by the node that is not on it
		var next [3]*control.Beacon
		for i := range n.judges {
			j, k, alive := (i+1)%3, (i+2)%3, map[uint32]*control.Beacon{}
			if n.beacons[j] != nil {
				alive[uint32(j)], alive[uint32(k)] = n.beacons[j], n.beacons[k]
			}
			judge := &n.judges[i]
			was := judge.far()
			next[i] = &control.Beacon{RoundTripUs: uint32(judge.judge(map[uint32]time.Duration{uint32(j): links[k], uint32(k): links[j]}, held, alive).Microseconds()), Unfit: judge.far(), Open: !judge.far()}
			if judge.far() != was {
				n.changes[i]++
			}
		}
		n.beacons = next
	}
}

func quick(int, int) time.Duration { return 2 * time.Millisecond }

// lossy delays by 100 to 200 ms, and now and then waits for a packet to be sent again.
func lossy(random *rand.Rand) time.Duration {
	ms := 100 + random.IntN(100)
	if random.IntN(4) == 0 {
		ms += random.IntN(1500)
	}
	return time.Duration(ms) * time.Millisecond
}

func onFirst(slow func() time.Duration) func(a, b int) time.Duration {
	return func(a, b int) time.Duration {
		if a == 0 {
			return slow()
		}
		return quick(a, b)
	}
}

func TestOneSlowNodeStepsAsideOnceAndComesBack(t *testing.T) {
	for seed := range uint64(50) {
		random, n := rand.New(rand.NewPCG(seed, 0)), &network{}
		slow := onFirst(func() time.Duration { return lossy(random) })
		n.run(time.Second, 0, quick)
		n.run(1500*time.Millisecond, 0, slow)
		if !n.judges[0].far() {
			t.Fatalf("seed %d: the slow node has not noticed", seed)
		}
		n.run(time.Minute, 0, slow)
		n.run(7*time.Second, 0, quick)
		if n.changes != [3]int{2, 0, 0} {
			t.Fatalf("seed %d: the nodes changed their minds %v times", seed, n.changes)
		}
	}
}

func TestNothingMovesUnlessOneNodesNetworkIsAtFault(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for name, c := range map[string]struct {
		held time.Duration
		trip func(a, b int) time.Duration
	}{
		"all are slow": {0, func(int, int) time.Duration { return lossy(random) }},
		"one link is cut": {0, func(a, b int) time.Duration {
			if b == 1 {
				return time.Hour
			}
			return quick(a, b)
		}},
		"one is in another region": {0, onFirst(func() time.Duration { return 60 * time.Millisecond })},
		"one is short of CPU":      {40 * time.Millisecond, onFirst(func() time.Duration { return 200 * time.Millisecond })},
	} {
		n := &network{}
		n.run(time.Second, 0, quick)
		n.run(time.Hour, c.held, c.trip)
		if n.changes != [3]int{} {
			t.Errorf("%s: the nodes changed their minds %v times", name, n.changes)
		}
	}
}

func TestANodeThatIsSlowOnlyWithItsWorkTriesLessAndLessOften(t *testing.T) {
	n := &network{}
	n.run(10*time.Minute, 0, onFirst(func() time.Duration {
		if n.judges[0].far() {
			return quick(0, 1)
		}
		return 300 * time.Millisecond
	}))
	if returns := n.changes[0] / 2; returns < 3 || returns > 8 {
		t.Errorf("it came back %d times in ten minutes", returns)
	}
}

func TestOldNewsOfAPeerDoesNotMakeANodeFar(t *testing.T) {
	var d distance
	stale := map[uint32]*control.Beacon{2: {Open: true, RoundTripUs: 1000}}
	for stalled := timing.Watch; stalled < 2*time.Second; stalled += timing.Watch {
		d.judge(map[uint32]time.Duration{2: stalled, 3: stalled}, 0, stale)
		if d.far() {
			t.Fatalf("far, after %v in which nothing came back", stalled)
		}
	}
}

func TestANodeBehindABacklogStepsAsideThoughAllAreSlow(t *testing.T) {
	n, long := &network{}, func(int, int) time.Duration { return 300 * time.Millisecond }
	n.run(5*time.Second, 0, long)
	n.run(5*time.Second, 0, func(a, b int) time.Duration {
		if a == 0 {
			return 2 * time.Second
		}
		return long(a, b)
	})
	if n.changes != [3]int{1, 0, 0} {
		t.Errorf("the nodes changed their minds %v times", n.changes)
	}
}
