package absence

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// cluster carries out a Judge's verdicts.
type cluster struct {
	judge  *Judge
	top    *api.Topology
	now    time.Duration
	left   map[uint32]time.Duration // when each silent node was last heard
	room   uint32                   // for replicas, on any node that has some
	memory map[uint32]uint64        // of those that differ
	relief func(node uint32) fitness.Relief
	speeds map[uint32]float64 // of those that differ
}

// newCluster has a node for each letter, which names its zone. A space is for none.
func newCluster(t rapid.TB, size int, zones string) *cluster {
	var nodes []*api.Node
	for i, zone := range zones {
		nodes = append(nodes, &api.Node{Id: uint32(i + 1), Address: fmt.Sprintf("n%d:7400", i), Zone: strings.TrimSpace(string(zone))})
	}
	top, err := topology.GenesisOfSize(size, nodes, 0, 40)
	if err != nil {
		t.Fatal(err)
	}
	return &cluster{judge: NewJudge(time.Minute), top: top, left: map[uint32]time.Duration{}, relief: func(uint32) fitness.Relief { return fitness.Relief{} }}
}

func (c *cluster) lose(nodes ...uint32) {
	for _, id := range nodes {
		c.left[id] = c.now
	}
}

func (c *cluster) shardsOn(id uint32) (shards int) {
	for _, shard := range c.top.Shards {
		if slices.Contains(shard.Nodes, id) {
			shards++
		}
	}
	return shards
}

func (c *cluster) decide() Verdict {
	seen := map[uint32]Sighting{}
	for _, n := range c.top.Nodes {
		if at, silent := c.left[n.Id]; silent {
			seen[n.Id] = Sighting{Away: c.now - at}
		} else {
			seen[n.Id] = Sighting{Here: true, Relief: c.relief(n.Id), Speed: cmp.Or(c.speeds[n.Id], 1), Machine: space.Machine{MemoryBytes: cmp.Or(c.memory[n.Id], 8<<30), MostReplicas: c.room * uint32(min(c.shardsOn(n.Id), 1))}}
		}
	}
	c.judge.See(c.top, seen, c.now)
	return c.judge.Decide()
}

const step = 10 * time.Second

func (c *cluster) pass(d time.Duration) {
	for range d / step {
		c.now += step
		for v := c.decide(); v.Mark != nil; v = c.decide() {
			c.top, _ = topology.Next(c.top, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Mark{Mark: v.Mark}})) // no mark is refused
		}
	}
}

func TestOnlyAWholeZoneIsWaitedFor(t *testing.T) {
	for name, want := range map[string]struct {
		size  int
		zones string
		lost  []uint32
		after time.Duration
	}{
		"one of three zones":          {3, "aabbcc", []uint32{1, 2}, 10 * time.Minute},
		"the same with five replicas": {5, "aaabbbccc", []uint32{1, 2, 3}, 10 * time.Minute},
		"one node":                    {3, "aabbcc", []uint32{1}, time.Minute},
		"a part of a zone":            {3, "aaabbcc", []uint32{1, 2}, time.Minute},
		"a zone's only node":          {3, "abbcc", []uint32{1}, time.Minute},
		"nodes with no zone":          {3, "  bbcc", []uint32{1, 2}, time.Minute},
		"one of four zones":           {3, "aabbccdd", []uint32{1, 2}, time.Minute},
		"one of two zones":            {3, "aabbb", []uint32{1, 2}, time.Minute},
		"a zone and another node":     {3, "aabbcc", []uint32{1, 2, 3}, time.Minute},
	} {
		c := newCluster(t, want.size, want.zones)
		c.lose(want.lost...)
		if c.pass(want.after - step); c.top.Version != 1 {
			t.Errorf("%s: replicas moved before %v", name, want.after)
		}
		if c.pass(step); slices.ContainsFunc(want.lost, func(id uint32) bool { return c.shardsOn(id) > 0 }) {
			t.Errorf("%s: replicas were not rebuilt after %v", name, want.after)
		}
	}
}

func TestAZoneWhoseNodesFailInTurnIsNotWaitedFor(t *testing.T) {
	c := newCluster(t, 3, "aabbcc")
	for _, id := range []uint32{1, 2} {
		c.lose(id)
		if c.pass(time.Minute); c.shardsOn(id) > 0 {
			t.Errorf("node %d's replicas were not rebuilt", id)
		}
	}
}

func TestTheNodesOfALostZoneHaveAMinuteToFollowItsFirst(t *testing.T) {
	c := newCluster(t, 3, "aaabbbccc")
	c.lose(1, 2, 3)
	c.pass(5 * time.Minute)
	delete(c.left, 1)
	if c.pass(time.Minute); c.top.Version != 1 {
		t.Error("replicas moved as soon as the first node was back")
	}
	delete(c.left, 2)
	if c.pass(step); c.top.Version != 2 || c.shardsOn(3) > 0 {
		t.Errorf("in version %d, the node that stayed away has %d shards", c.top.Version, c.shardsOn(3))
	}
}

func TestAPartOfAZoneReturnsAfterAWhileIfItHasTheMemory(t *testing.T) {
	c := newCluster(t, 3, "aaabbbccc")
	c.room = 18
	c.lose(1, 2, 3)
	c.pass(time.Hour)
	delete(c.left, 1)
	if c.pass(time.Hour); c.shardsOn(1) > 0 || len(c.decide().Alerts) != 1 {
		t.Fatalf("the first node has %d shards, and the alerts are %q", c.shardsOn(1), c.decide().Alerts)
	}
	c.lose(1)
	c.pass(time.Minute)
	delete(c.left, 1)
	delete(c.left, 2)
	if c.pass(time.Minute); c.shardsOn(1) > 0 {
		t.Error("two nodes did not wait for the third")
	}
	if c.pass(step); c.shardsOn(1) != 18 || c.shardsOn(2) != 18 {
		t.Errorf("they have %d and %d shards", c.shardsOn(1), c.shardsOn(2))
	}
}

func TestAZonesOnlyNodeGetsEveryShardOnlyIfItIsLargeEnough(t *testing.T) {
	for memory, want := range map[uint64]int{8 << 30: 0, 16 << 30: 28} {
		c := newCluster(t, 3, "abbbccc")
		c.room, c.memory = 15, map[uint32]uint64{1: memory}
		c.lose(1)
		c.pass(time.Hour)
		delete(c.left, 1)
		if c.pass(time.Hour); c.shardsOn(1) != want {
			t.Errorf("with %d GiB it has %d shards, and the alerts are %q", memory>>30, c.shardsOn(1), c.decide().Alerts)
		}
	}
}

func TestAMinorityGivesUpNoNode(t *testing.T) {
	c := newCluster(t, 3, "       ")
	c.lose(3, 4, 5, 6, 7)
	if c.pass(time.Hour); c.top.Version != 1 || !c.warnsOf("cut off") {
		t.Fatalf("the nodes are %v, and the alerts %q", c.top.Nodes, c.decide().Alerts)
	}
	delete(c.left, 3)
	delete(c.left, 4)
	if c.pass(time.Minute - step); c.top.Version != 1 {
		t.Fatal("the last links to come back were given no time")
	}
	if c.pass(step); c.shardsOn(5) > 0 {
		t.Error("a majority did not give up the rest")
	}
}

func TestAMinorityGivesUpOnlyTheNodesWhoseLossWasAccepted(t *testing.T) {
	c := newCluster(t, 3, "       ")
	c.lose(4, 5, 6, 7)
	c.pass(time.Hour)
	c.top = topology.WithHistories(c.top, []*api.History{{Name: 1, Survivors: []uint32{1, 2, 3}}})
	if c.pass(step); len(topology.Active(c.top)) != 3 {
		t.Fatalf("after the loss was accepted, the nodes are %v", c.top.Nodes)
	}
	clear(c.left)
	c.pass(step)
	c.lose(4, 5, 6, 7)
	if c.pass(time.Hour); len(topology.Active(c.top)) != 7 {
		t.Errorf("nodes that had returned were given up by a minority: %v", c.top.Nodes)
	}
}

func TestOnlyMemoryOrAMinorityKeepsANodeInTheWrongStateForGood(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCluster(t, 3, rapid.StringMatching("[abc ]{3,9}").Draw(t, "zones"))
		c.room = rapid.SampledFrom([]uint32{0, 14, 20}).Draw(t, "room")
		for range 12 {
			id := rapid.Uint32Range(1, uint32(len(c.top.Nodes))).Draw(t, "node")
			if _, silent := c.left[id]; silent {
				delete(c.left, id)
			} else {
				c.lose(id)
			}
			wait := rapid.SampledFrom([]time.Duration{0, step, time.Minute, ZonePatience * time.Minute}).Draw(t, "wait")
			c.pass(wait)
			excused := c.warnsOfMemory() || c.outnumbered() && c.warnsOf("cut off")
			for _, n := range c.top.Nodes {
				if _, silent := c.left[n.Id]; wait > time.Minute && silent != (n.State == dead) && !excused {
					t.Fatalf("node %d is %v, and these are silent: %v", n.Id, n.State, c.left)
				}
			}
		}
		clear(c.left)
		c.pass(step)
		for _, n := range c.top.Nodes {
			if n.State != active && (!c.tooSmall(n.Zone) || !c.warnsOfMemory()) {
				t.Fatalf("all answer, and their states are %v", c.top.Nodes)
			}
		}
	})
}

// tooSmall says that none of a zone's nodes serves, and that its share would not fit on them.
func (c *cluster) tooSmall(zone string) bool {
	z := c.judge.zone(zone)
	back := cluster{top: topology.MarkAll(c.top, z.back, active)}
	return c.room > 0 && len(z.serving) == 0 && slices.ContainsFunc(z.back, func(id uint32) bool { return back.shardsOn(id) > int(c.room) })
}

// outnumbered says that more active nodes are silent than nodes answer.
func (c *cluster) outnumbered() bool {
	silent := slices.DeleteFunc(topology.Active(c.top), func(n *api.Node) bool { _, left := c.left[n.Id]; return !left })
	return len(silent) > len(c.top.Nodes)-len(c.left)
}

func (c *cluster) warnsOfMemory() bool { return c.warnsOf("lack the memory") }

func (c *cluster) warnsOf(words string) bool {
	return slices.ContainsFunc(c.decide().Alerts, func(a string) bool { return strings.Contains(a, words) })
}

func TestAZoneIsWaitedForThoughTooFewNodesAreLeftToCrowdAnother(t *testing.T) {
	c := newCluster(t, 5, "aabbcc")
	c.lose(1, 2)
	if c.pass(ZonePatience*time.Minute - step); c.top.Version != 1 {
		t.Error("replicas moved at once")
	}
	if c.pass(step); len(topology.Active(c.top)) != 4 {
		t.Error("the zone was never given up")
	}
}
