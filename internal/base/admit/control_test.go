package admit

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
)

const (
	ms    = time.Millisecond
	pulse = 20 * ms
)

// node is a queue of reports and one of searches, which share a CPU as a controller decides.
type node struct {
	Controller
	Decision
	Signals
	capacity   float64 // reports a second, with no search
	searchCost float64 // of a report's searches, in reports
	queue      float64
	searches   float64    // in reports
	refused    float64    // at the limit, copy by copy
	withheld   float64    // for their lots
	closed     [15]uint32 // lots, on their way to the stations
	levels     []Level
}

// play offers reports for a time, and returns how many a second were acknowledged.
func (n *node) play(offered float64, lasts time.Duration) (acked float64) {
	for end := n.Now + lasts; n.Now < end; {
		n.Now, n.CPU = n.Now+pulse, n.CPU+pulse // one core
		n.Waiting = int(n.queue)
		n.Heard += uint64(offered * pulse.Seconds())
		copy(n.closed[1:], n.closed[:])
		n.closed[0] = AgreeOnLots([]uint32{n.CloseLots})
		closed := n.closed[len(n.closed)-1]
		sent := offered * pulse.Seconds() * (1 - float64(closed)/api.Lots)
		taken := min(sent, max(0, float64(max(n.Limit, lowestLimit))-n.queue))
		n.queue, n.refused, n.withheld = n.queue+taken, n.refused+sent-taken, n.withheld+offered*pulse.Seconds()-sent
		n.Refused, n.LotsClosed = taken < sent, closed > 0
		n.InFlight = int(n.queue)
		n.Controller, n.Decision = n.Next(n.Signals)
		n.levels = slices.Compact(append(n.levels, n.Level))

		cpu := n.capacity * pulse.Seconds()
		searched := min(n.searches, cpu*n.SearchShare)
		done := min(n.queue, cpu-searched)
		if n.SearchSpare {
			searched += min(n.searches-searched, cpu-searched-done)
		}
		n.queue, n.searches = n.queue-done, n.searches-searched+done*n.searchCost
		n.Acked, acked = n.Acked+uint64(done), acked+done/lasts.Seconds()
		n.SearchWait = 0
		if n.searches > done*n.searchCost {
			n.SearchWait = time.Duration(n.searches / (max(n.rate, 1) * n.searchCost) * float64(time.Second))
		}
	}
	return acked
}

func TestAFailoverRefusesNothingAndTheSearchTakesNoMoreThanItsShare(t *testing.T) {
	n := &node{capacity: 250_000, searchCost: 0.25}
	n.play(120_000, 20*time.Second)
	n.refused, n.levels, n.capacity = 0, nil, 0
	n.play(180_000, 700*ms) // with a lost node's stations, and no leader
	n.capacity = 250_000
	if acked := n.play(180_000, 400*ms); acked < 0.99*(1-mostShare)*n.capacity {
		t.Errorf("the queue drained at only %.0f a second", acked)
	}
	n.play(180_000, 15*time.Second)
	if want := []Level{Calm, Batch, Defer, Refuse, Defer, Batch, Calm}; n.refused > 0 || !slices.Equal(n.levels, want) {
		t.Errorf("%.0f reports were refused, and the levels were %v", n.refused, n.levels)
	}
}

func TestLastingOverloadSettlesWithAShortQueueAndASearchThatKeepsUp(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		n := &node{capacity: 10_000 + 400_000*dice.Float64(), searchCost: 0.24 * dice.Float64()}
		n.play(n.capacity*dice.Float64(), 10*time.Second)
		offered, want := n.capacity*(1.5+3*dice.Float64()), n.capacity/(1+n.searchCost)
		n.play(offered, 30*time.Second)
		for range 10 {
			acked := n.play(offered, time.Second)
			if acked < 0.95*want || acked > 1.05*want || n.queue > 1.1*acked*queueFor.Seconds() || n.SearchWait > 2*time.Second {
				t.Fatalf("seed %d: %.0f a second of %.0f, with %.0f queued and the search %v late", seed, acked, want, n.queue, n.SearchWait)
			}
		}
		n.play(want/2, 10*time.Second)
		if n.Level != Calm || n.Limit < burstLimit {
			t.Fatalf("seed %d: after the overload, %+v", seed, n.Decision)
		}
	}
}

func TestASearchThatCannotKeepUpRefusesNoReport(t *testing.T) {
	n := &node{capacity: 100_000, searchCost: 5} // a flood of noise
	n.play(75_000, time.Minute)
	if n.refused > 0 || n.Level != Defer || math.Abs(n.SearchShare-mostShare) > 1e-9 || !n.SearchSpare || !n.SearchLate {
		t.Errorf("%.0f refused, with %+v", n.refused, n.Decision)
	}
}

func TestACalmNodeOfManyCoresRefusesNoneOfASuddenLoadThatItCanCarry(t *testing.T) {
	n := &node{Signals: Signals{Cores: 4}}
	n.play(0, 10*time.Second)
	n.play(300_000, 200*ms) // before the first answers
	n.capacity = 400_000
	if n.play(300_000, 5*time.Second); n.refused > 0 {
		t.Errorf("%.0f reports were refused", n.refused)
	}
}

func TestARushAfterACalmIsTakenOnceButAStandingQueueIsNot(t *testing.T) {
	n := &node{}
	var limits []int
	for _, offered := range []float64{0, 50_000} {
		n.play(offered, burstFor+time.Second)
		limits = append(limits, n.Limit)
	}
	n.queue = 0
	for n.offered > n.best && n.Level == Refuse {
		n.play(0, pulse)
	}
	n.play(0, burstFor)
	limits = append(limits, n.Limit)
	n.play(0, burstFor)
	limits = append(limits, n.Limit)
	if want := []int{burstLimit, headroom * lowestLimit, lowestLimit, burstLimit}; !slices.Equal(limits, want) {
		t.Errorf("the limits of a node that acknowledges nothing are %v, want %v", limits, want)
	}
}

// steadily returns the decision after some seconds of pulses that see the same.
func steadily(c Controller, s Signals, every time.Duration, rate, searchUse float64) (_ Controller, d Decision) {
	end := c.at + 5*time.Second
	for s.Now = c.at + every; s.Now < end; s.Now += every {
		s.Acked, s.Searched = uint64(rate*s.Now.Seconds()), c.searched+time.Duration(searchUse*float64(s.Now-c.sampledAt))
		c, d = c.Next(s)
	}
	return c, d
}

func TestTheLimitAllowsForTheNetworkButNotForTheNodesOwnLateness(t *testing.T) {
	const rate = 20_000
	for _, c := range []struct{ trip, pulse, want time.Duration }{
		{2 * ms, pulse, queueFor}, {nearTrip, pulse, queueFor}, {150 * ms, pulse, queueFor + 800*ms}, {time.Minute, pulse, timing.Store}, {250 * ms, 250 * ms, queueFor},
	} {
		_, d := steadily(Controller{}, Signals{RoundTrip: c.trip}, c.pulse, rate, 0)
		if got := 2 * time.Duration(d.BacklogLimit) * time.Second / rate; (got - c.want).Abs() > 10*ms {
			t.Errorf("with round trips of %v and pulses of %v, reports may wait %v, want %v", c.trip, c.pulse, got, c.want)
		}
	}
	if _, d := steadily(Controller{}, Signals{RoundTrip: 400 * ms, InFlight: rate, Waiting: rate}, pulse, rate, 0); d.Level != Calm {
		t.Errorf("reports that only travel made the level %v", d.Level)
	}
}

func TestASearchThatFillsItsWorkersAsksForBatchUntilThatIsPlainlyNeedless(t *testing.T) {
	var c Controller
	var d Decision
	for _, step := range []struct {
		use  float64
		want Level
	}{{0.6, Calm}, {0.9, Batch}, {0.6, Batch}, {0.3, Calm}} {
		if c, d = steadily(c, Signals{}, pulse, 1000, step.use); d.Level != step.want {
			t.Errorf("with workers busy for %v of the time, the level is %v, want %v", step.use, d.Level, step.want)
		}
	}
}

func TestTheSearchsShareIsOfTheCPUThatTheNodeGets(t *testing.T) {
	for _, cores := range []float64{1.0 / 3, 4} {
		var c Controller
		var d Decision
		for now := pulse; now < 5*time.Second; now += pulse {
			c, d = c.Next(Signals{Now: now, CPU: time.Duration(cores * float64(now)), SearchWait: time.Minute})
		}
		if math.Abs(d.SearchShare-mostShare*cores) > 0.001 {
			t.Errorf("a node that gets %.2f cores gives the search %.2f", cores, d.SearchShare)
		}
	}
}

func TestTheSearchHasOnlyItsShareWhileStationsHoldBack(t *testing.T) {
	var g Gauge
	g.Update(Signals{InFlight: 2 * burstLimit})
	if g.Allows(1, 1, false) {
		t.Fatal("a report was taken at twice the limit")
	}
	for now := pulse; now < 2500*ms; now += pulse { // the refusal has emptied the queue
		g.Update(Signals{Now: now})
		if spare := g.Decision().SearchSpare; now < 1400*ms && spare || now > 2100*ms && !spare {
			t.Fatalf("%v after a refusal, that the search may use spare time is %v", now, spare)
		}
	}
}

func TestAHiccupPassesQuickly(t *testing.T) {
	n := &node{capacity: 300_000}
	n.play(30_000, 10*time.Second)
	n.capacity, n.levels = 0, nil
	n.play(30_000, 250*ms)
	n.capacity = 300_000
	n.play(30_000, 600*ms)
	if !slices.Equal(n.levels, []Level{Calm, Batch, Calm}) {
		t.Errorf("the levels were %v", n.levels)
	}
}

func TestALastingOverloadIsRefusedByLotsAlone(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 1))
		n := &node{capacity: 10_000 + 200_000*dice.Float64(), searchCost: 0.24 * dice.Float64()}
		n.play(n.capacity*dice.Float64()/2, 10*time.Second)
		offered, want := n.capacity*(1.5+8*dice.Float64()), n.capacity/(1+n.searchCost)
		n.play(offered, 12*time.Second)
		n.refused = 0
		for range 20 {
			acked, taken := n.play(offered, time.Second), offered*(1-float64(n.CloseLots)/api.Lots)
			if math.Abs(acked/want-1) > 0.05 || math.Abs(taken/want-1) > 0.1 || n.refused > 0 {
				t.Fatalf("seed %d: %.0f a second taken and %.0f acknowledged, of %.0f, and %.0f refused at the limit", seed, taken, acked, want, n.refused)
			}
		}
		n.play(want/2, 3*time.Second)
		n.withheld = 0
		if n.play(want/2, time.Second); n.withheld > 0 {
			t.Fatalf("seed %d: lots were still closed 3 s after the overload", seed)
		}
	}
}

func TestAFailoverThatReachesTheLimitClosesNoLot(t *testing.T) {
	n := &node{capacity: 300_000, searchCost: 0.25}
	n.play(120_000, 20*time.Second)
	n.capacity = 0
	n.play(180_000, 1200*ms)
	n.capacity = 300_000
	if n.play(180_000, 10*time.Second); n.refused == 0 || n.withheld > 0 {
		t.Errorf("%.0f reports were refused at the limit, and %.0f for their lots", n.refused, n.withheld)
	}
}

func TestOnlyHalfOfTheNodesCanCloseLots(t *testing.T) {
	for _, c := range []struct {
		wishes []uint32
		want   uint32
	}{
		{[]uint32{200, 0, 0}, 0}, {[]uint32{200, 0, 150}, 150}, {[]uint32{100, 0}, 100}, {[]uint32{math.MaxUint32}, api.Lots - leastOpenLots},
	} {
		if got := AgreeOnLots(slices.Clone(c.wishes)); got != c.want {
			t.Errorf("wishes of %v close %d lots, want %d", c.wishes, got, c.want)
		}
	}
}

func TestAGreedyFewCloseNoLot(t *testing.T) {
	const streams, load = 600, 60_000
	var g Gauge
	g.Update(Signals{InFlight: load})
	g.Hear(10, 3*load/streams, streams)
	g.Hear(5000, load/20, streams)
	if heard := g.heard.Load(); heard != 10 {
		t.Errorf("%d reports count, want only the 10 of a busy station", heard)
	}
}

func TestPuttingOffThePackingDoesNotEndFullnessByItself(t *testing.T) {
	var c Controller
	var d Decision
	s := Signals{Cores: 4}
	for _, step := range []struct {
		share float64
		full  bool
	}{{0.85, false}, {0.9, true}, {0.9 * 0.87, true}, {0.7, false}, {0.7 / 0.87, false}} {
		for range 150 {
			s.Now, s.CPU = s.Now+pulse, s.CPU+time.Duration(4*step.share*float64(pulse))
			c, d = c.Next(s)
		}
		if d.ShortOfCPU != step.full || step.full && d.Level != Batch {
			t.Fatalf("at a share of %.2f, full is not %v", step.share, step.full)
		}
	}
}
