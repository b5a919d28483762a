package absence

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// carries has the first node give up two steps of its other work for each replica that it holds over some number.
func (c *cluster) carries(replicas int) {
	c.relief = func(node uint32) fitness.Relief {
		if node != 1 {
			return fitness.Relief{}
		}
		return fitness.Relief{Steps: uint32(min(2*max(c.shardsOn(1)-replicas, 0), 5))}
	}
}

func TestANodeThatStaysSlowLosesReplicasAndTheCopyingEnds(t *testing.T) {
	for _, zones := range []string{"      ", "aabbcc"} {
		c := newCluster(t, 3, zones)
		c.pass(time.Hour)
		whole := c.shardsOn(1)
		c.carries(whole * 2 / 3)
		c.speeds = map[uint32]float64{1: 0.5}
		if c.pass(50 * time.Second); c.shardsOn(1) != whole {
			t.Errorf("%q: replicas moved within a minute", zones)
		}
		if c.pass(20 * time.Second); c.shardsOn(1) > whole*2/3 || c.shardsOn(1) == 0 {
			t.Errorf("%q: it holds %d of its %d", zones, c.shardsOn(1), whole)
		}
		c.pass(time.Hour)
		settled := c.top
		if c.pass(24 * time.Hour); c.top != settled || len(topology.Crowded(c.top)) > 0 {
			t.Errorf("%q: the topology changed %d more times, and is now %v", zones, c.top.Version-settled.Version, c.top)
		}
		c.carries(whole)
		if c.pass(24 * time.Hour); c.top != settled {
			t.Errorf("%q: a light load gave it replicas that it has no speed for", zones)
		}
		clear(c.speeds)
		if c.pass(11 * time.Minute); c.shardsOn(1) != whole {
			t.Errorf("%q: well again, it holds %d of its %d", zones, c.shardsOn(1), whole)
		}
	}
}

func TestANodeThatCanLeadSomethingKeepsItsReplicas(t *testing.T) {
	c := newCluster(t, 3, "      ")
	c.relief = func(node uint32) fitness.Relief {
		return fitness.Relief{Steps: fitness.FullWeight * (2 - min(node, 2))}
	}
	c.speeds = map[uint32]float64{1: 0.65}
	if c.pass(time.Hour); c.top.Version != 1 {
		t.Errorf("it holds %d replicas", c.shardsOn(1))
	}
}

// Its speed does not show why it is slow, so only trying tells how much it can hold.
func TestANodeThatRelapsesIsGivenReplicasLessAndLessOften(t *testing.T) {
	c := newCluster(t, 3, "      ")
	whole := c.shardsOn(1)
	c.carries(whole - 3)
	if c.pass(70 * time.Second); c.shardsOn(1) >= whole || c.shardsOn(1) < whole*2/3 {
		t.Errorf("it holds %d of its %d", c.shardsOn(1), whole)
	}
	c.relief = func(node uint32) fitness.Relief {
		if node == 1 && c.shardsOn(1) == whole {
			return fitness.Relief{Steps: fitness.FullWeight + 1}
		}
		return fitness.Relief{}
	}
	c.pass(24 * time.Hour)
	before := c.top.Version
	if c.pass(24 * time.Hour); c.top.Version == before || c.top.Version > before+4 {
		t.Errorf("on the second day, the topology changed %d times", c.top.Version-before)
	}
}

func TestOtherChangesDoNotPutOffANodesReplicas(t *testing.T) {
	c := newCluster(t, 3, "      ")
	whole := c.shardsOn(1)
	c.top = topology.Spare(c.top, 1, 1)
	if c.pass(4 * time.Minute); c.shardsOn(1) == whole {
		t.Error("a pause of four minutes in its trouble brought them back")
	}
	for range 3 {
		c.top = proto.CloneOf(c.top)
		c.pass(30 * time.Second)
	}
	if c.shardsOn(1) != whole {
		t.Errorf("it holds %d of its %d", c.shardsOn(1), whole)
	}
}

func TestASlowNodeKeepsItsReplicasIfNoneCanTakeThem(t *testing.T) {
	for name, spoil := range map[string]func(*cluster){
		"there are only three":       func(c *cluster) { *c = *newCluster(t, 3, "   ") },
		"the others' memory is full": func(c *cluster) { c.room = uint32(c.shardsOn(2)) },
		"the upgrade is not final":   func(c *cluster) { c.top.Level = levels.Previous },
		"another node is away":       func(c *cluster) { c.lose(2); c.room = uint32(c.shardsOn(2)) },
	} {
		c := newCluster(t, 3, "      ")
		spoil(c)
		before := c.top
		c.carries(0)
		if c.pass(time.Hour); c.top != before {
			t.Errorf("the topology changed, though %s", name)
		}
	}
}
