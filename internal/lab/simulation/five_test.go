package simulation

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// tolerance is how many nodes may be in trouble, and how many disks bad, with every promise kept.
func (c *cluster) tolerance() int { return quorum.Tolerance(c.size) }

func (m *machine) listing() *api.Node {
	n := &api.Node{Id: m.id, Address: address(m.id)}
	if m.c.zones > 0 {
		n.Zone = fmt.Sprint("zone", int(m.id)%m.c.zones)
	}
	return n
}

// someMachines draws so many different ones.
func (c *cluster) someMachines(n int) (some []*machine) {
	for len(some) < n {
		if m := c.anyMachine(); !slices.Contains(some, m) {
			some = append(some, m)
		}
	}
	return some
}

// varyAmongFive is vary for a cluster that has five replicas, or will get them.
func (c *cluster) varyAmongFive(size int) (warmUp time.Duration) {
	c.nodes, c.zones, c.size = pick(c, 5, 5, 5, 6, 7), pick(c, 0, 3, 5), size
	c.shards = 1 + c.IntN(2)
	warmUp = c.vary()
	if size == quorum.MaxSize {
		c.level = 0
	}
	return warmUp
}

// resize changes to the other size. Only one disk may be bad until the cluster has settled with five.
func (c *cluster) resize() {
	c.size = quorum.MinSize + quorum.MaxSize - c.size
	c.see(fmt.Sprintf("operator: changes to %d replicas", c.size))
	c.changeTopology(&api.TopologyChange{Change: &api.TopologyChange_Replicas{Replicas: uint32(c.size)}})
}

// twoFaults keeps the conditions of promise 4 throughout. Both faults may spoil a disk.
func twoFaults(c *cluster) error {
	warmUp := c.varyAmongFive(quorum.MaxSize)
	return c.run(func() {
		c.warmUp(warmUp)
		spoiling := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !f.spoils })
		for range pick(c, 1, 2) {
			c.stir(8 * time.Second)
			switch c.IntN(8) {
			case 0:
				c.addNode()
			case 1:
				if len(c.active()) > c.size {
					c.drainNode(c.anyMachine())
				}
			}
			bothDisks := c.chance(0.3)
			for _, m := range c.someMachines(2) {
				c.wait(pick(c, 0, c.spell(2*time.Second), c.spell(16*time.Second)))
				c.maybeSplit()
				if bothDisks {
					c.strike(pick(c, spoiling...), m)
				} else {
					c.strike(c.nextFault(), m)
				}
				if c.chance(0.2) {
					m.start()
				}
			}
			c.wait(c.spell(24 * time.Second))
			c.heal()
			c.settle()
		}
	})
}

// overlappingFaultsAmongFive may take any majority away, and spoils up to two disks.
func overlappingFaultsAmongFive(c *cluster) error {
	c.Uint64() // so that its traffic is not that of twoFaults with the same seed
	warmUp := c.varyAmongFive(quorum.MaxSize)
	return c.run(func() {
		c.warmUp(warmUp)
		c.stir(4 * time.Second)
		c.throughFaults(pick(c, c.pileUp, c.pileUp, c.blackouts, c.relayAmongFive, c.relayAmongFive, c.vouch))
	})
}

// relayAmongFive has three nodes commit what two others miss. Two of the three then forget it, and the third goes away.
func (c *cluster) relayAmongFive() {
	var group []*machine
	for _, id := range c.topology().Shards[pick(c, c.shardMap().Live()...)].Nodes {
		group = append(group, c.machine(id))
	}
	c.Shuffle(len(group), func(i, j int) { group[i], group[j] = group[j], group[i] })
	forgetful, keeper, behind := group[:2], group[2], group[3:]
	backups := []fake.Image{forgetful[0].disk.Copy(), forgetful[1].disk.Copy()}
	c.maybeSplit()
	for _, m := range behind {
		c.putAway(m)
	}
	c.wait(time.Second + c.upTo(4*time.Second))

	clear(c.cut)
	c.putAway(keeper)
	for i, m := range forgetful {
		c.takeDown(m)
		m.spoilt = true
		m.restore(pick(c, backups[i], backups[i], fake.Image{}))
	}
	for _, m := range slices.Concat(forgetful, behind) {
		m.start()
	}
	c.see("episode: two of a majority forget")
	c.wait(time.Second + c.upTo(4*time.Second))
}

// faultsAsTheSizeChanges has one fault at a time, just before or after each change, and so no late verdict.
func faultsAsTheSizeChanges(c *cluster) error {
	c.Int64N(3) // for traffic of its own
	warmUp := c.varyAmongFive(pick(c, quorum.MinSize, quorum.MaxSize))
	return c.run(func() {
		c.warmUp(warmUp)
		c.do("the end of the upgrade", c.finalize)
		for range 2 {
			c.stir(8 * time.Second)
			c.maybeSplit()
			c.resize()
			if c.chance(0.2) { // the operator thinks again
				c.wait(c.spell(2 * time.Second))
				c.resize()
			}
			c.wait(c.spell(2 * time.Second))
			c.strike(c.nextFault(), c.anyMachine())
			c.wait(c.spell(16 * time.Second))
			c.heal()
			c.settle()
		}
		c.await("groups with just their placements' voters", patience, c.votersArePlaced)
	})
}

func (c *cluster) votersArePlaced() bool {
	groups := topology.Groups(c.topology())
	return !slices.ContainsFunc(c.active(), func(m *machine) bool {
		return slices.ContainsFunc(c.statusOf(m).GetReplicas(), func(r *api.ReplicaStatus) bool {
			return r.Leader == m.id && (len(r.Voters) != c.size || !slices.Equal(r.Voters, slices.Sorted(slices.Values(groups[r.Group].Nodes))))
		})
	})
}

func TestFiveReplicas(t *testing.T) {
	t.Parallel()
	n := max(1, *seeds/20)
	flag.Visit(func(f *flag.Flag) {
		if f.Name == "seeds" {
			n = *seeds
		}
	})
	for name, play := range map[string]func(*cluster) error{"two": twoFaults, "overlapping": overlappingFaultsAmongFive, "resized": faultsAsTheSizeChanges} {
		t.Run(name, func(t *testing.T) {
			total := forSeeds(t, n, play)
			t.Logf("what happened:%s", total.table())
		})
	}
}

func TestGroupsGrowOnlyWhereTheyFit(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards = 5, 5 }, func(c *cluster) {
		tight := c.anyMachine()
		tight.memoryUsed = machineMemory * 3 / 4
		c.wait(5 * time.Second)
		for _, m := range c.active() {
			c.do("a change of size", func() {
				_, err := api.NewAdminClient(channel{c.clients, m.id, operator}).ChangeTopology(c.ctx, &api.TopologyChange{Change: &api.TopologyChange_Replicas{Replicas: 5}})
				if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), fmt.Sprintf("[%d] lack the memory", tight.id)) {
					c.fail("node %d answered %v", m.id, err)
				}
			})
		}
		tight.memoryUsed = machineMemory / 4
		c.wait(5 * time.Second)
		c.resize()
		c.await("five voters", patience, c.votersArePlaced)
	})
}
