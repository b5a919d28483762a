package fitness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// crowd gives each node some stations, which take a fifth of a core for each thousand, beside its other work. Those that are moved go to any other.
type crowd struct {
	*cluster
	other    []float64
	stations []int
	moves    int
}

func newCrowd(other ...float64) *crowd {
	c, random := &crowd{cluster: newClusterOf(len(other)), other: other, stations: slices.Repeat([]int{1000}, len(other))}, rand.New(rand.NewPCG(1, 0))
	c.use(func(node int) (float64, time.Duration) {
		used := min(c.load(node)+0.04*(random.Float64()-0.5), 1)
		return used, time.Duration(float64(ms) / (1.02 - used))
	})
	loaded := c.strain
	c.strain = func(node int, o *Observations) bool {
		for range min(c.last[node].MoveStations, c.stations[node]) {
			c.stations[node]--
			c.stations[(node+1+random.IntN(len(other)-1))%len(other)]++
			c.moves++
		}
		o.Stations = c.stations[node]
		return loaded(node, o)
	}
	return c
}

func (c *crowd) load(node int) float64 { return c.other[node] + 0.2*float64(c.stations[node])/1000 }

func TestStationsLeaveFullNodesForThoseWithRoomAndStayThere(t *testing.T) {
	for _, other := range [][]float64{
		{0.7, 0.48, 0.72, 0.73, 0.74, 0.6, 0.62, 0.82, 0.62, 0.7, 0.58, 0.53, 0.44, 0.47, 0.8}, // as on sixteen rented machines
		{0.8, 0.6, 0.6},
	} {
		c := newCrowd(other...)
		c.run(15 * time.Second)
		for node := range other {
			if c.load(node) > 0.94 {
				t.Errorf("node %d of %d needs %.2f cores, with %d stations", node, len(other), c.load(node), c.stations[node])
			}
		}
		c.run(time.Minute)
		before := c.moves
		if c.run(10 * time.Minute); c.moves > before+20*len(other) || c.moved() {
			t.Errorf("%d more stations moved among %d nodes, which changed their minds %v times", c.moves-before, len(other), c.changes)
		}
	}
}

func TestNoStationMovesUnlessANodeIsFullerThanTheRest(t *testing.T) {
	for _, other := range [][]float64{{0.5, 0.1, 0.1}, {0.8, 0.75, 0.72}, {1, 1, 1}} {
		c := newCrowd(other...)
		if c.run(10 * time.Minute); c.moves > 0 {
			t.Errorf("beside other work of %v, the nodes came to have %v", other, c.stations)
		}
	}
}

func TestStationsComeBackOnceTheLoadHasPassed(t *testing.T) {
	c := newCrowd(0.85, 0.5, 0.5)
	c.run(time.Minute)
	fewest := c.stations[0]
	c.other[0] = 0.5
	if c.run(time.Minute); fewest > 500 || c.stations[0] < 750 {
		t.Errorf("it had %d, and then %d", fewest, c.stations[0])
	}
}

// Where all share their processors, each is as full as the others, however little it does.
func TestAFullNodeThatHasJustStartedGetsItsShareOfTheStations(t *testing.T) {
	c := newCrowd(1, 1, 1)
	c.stations = []int{0, 1500, 1500}
	if c.run(time.Minute); c.stations[0] < 750 {
		t.Errorf("the nodes have %v", c.stations)
	}
}
