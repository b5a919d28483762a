package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

const year = 365 * 24 * time.Hour

// fault is something that befalls one node, until the cluster is healed.
type fault struct {
	name  string
	begin func(c *cluster, m *machine)
	// spoils says that its disk loses something, of which a group bears one at a time.
	spoils bool
}

var faults = []fault{
	{name: "killed", begin: func(_ *cluster, m *machine) { m.kill() }},
	{name: "restarted", begin: func(c *cluster, m *machine) { m.kill(); c.wait(c.spell(time.Second)); m.start() }},
	{name: "stopped", begin: func(_ *cluster, m *machine) { m.shutDown() }},
	{name: "without power", begin: func(_ *cluster, m *machine) { m.unplug() }},
	{name: "paused", begin: func(c *cluster, m *machine) {
		if m.life != nil {
			m.life.Pause(c.spell(16 * time.Second))
		}
	}},
	{name: "cut off", begin: func(c *cluster, m *machine) { c.isolate(m, true, true) }},
	{name: "deaf", begin: func(c *cluster, m *machine) { c.isolate(m, true, false) }},
	{name: "mute", begin: func(c *cluster, m *machine) { c.isolate(m, false, true) }},
	{name: "cut from one peer", begin: func(c *cluster, m *machine) { c.sever(m, c.other(m)) }},
	{name: "far", begin: func(c *cluster, m *machine) { c.delay[m.id] = c.upTo(200 * ms) }},
	{name: "short of CPU", begin: func(c *cluster, m *machine) {
		if m.life != nil {
			m.life.StepCost = c.spell(2 * ms)
		}
	}},
	{name: "on a slow disk", begin: func(c *cluster, m *machine) { m.syncTime = 50*ms + c.upTo(time.Second) }},
	{name: "on a disk that hangs", begin: func(c *cluster, m *machine) { m.hungUntil = max(m.hungUntil, c.Now()+c.spell(30*time.Second)) }},
	{name: "on a disk that something else fills", begin: func(c *cluster, m *machine) {
		m.spoilt, c.replicas.harmed = true, true
		m.disk.Taken = max(0, m.disk.Capacity-m.disk.Used()-c.Int64N(m.disk.Capacity/8)*c.Int64N(2))
	}},
	{name: "unable to write its feeds", begin: func(_ *cluster, m *machine) { m.readOnly = dataDir + "/feeds" }},
	{name: "unable to finish a checkpoint, and then restarted", begin: func(c *cluster, m *machine) {
		m.readOnly = dataDir + pick(c, "/tables", "/replicas/checkpoints")
		c.wait(2*time.Second + c.upTo(6*time.Second))
		c.takeDown(m)
		m.readOnly = ""
	}},
	{name: "refused a read or an open as it restarts", begin: func(c *cluster, m *machine) {
		m.kill()
		m.refuseAtStart(dataDir+pick(c, "", "/tables", "/replicas/checkpoints", "/replicas/log", "/feeds", "/tombstones"), c.about(1, 64)-1)
	}},
	{name: "slow to delete", begin: func(c *cluster, m *machine) { m.deleteTime = c.spell(500 * ms) }},
	{name: "unable to delete", begin: func(c *cluster, m *machine) {
		m.undeletable = dataDir + pick(c, "", "", "/tables", "/replicas", "/feeds")
	}},
	{name: "slow to read", begin: func(c *cluster, m *machine) { m.readTime = c.spell(200 * ms) }},
	{name: "refused reads and opens as it runs", begin: func(c *cluster, m *machine) {
		m.unreadable = dataDir + pick(c, "/feeds", "/feeds", "/tables", "/replicas/checkpoints", "/tombstones")
	}},
	{name: "wiped", spoils: true, begin: func(c *cluster, m *machine) { c.takeDown(m); m.restore(fake.Image{}) }},
	{name: "restored from a backup", spoils: true, begin: func(c *cluster, m *machine) {
		backup := m.disk.Copy()
		c.maybeSplit()
		c.wait(c.spell(6 * time.Second))
		c.takeDown(m)
		m.restore(backup)
	}},
	{name: "moved", begin: func(c *cluster, m *machine) {
		if len(m.former) > 0 && c.chance(0.5) {
			m.moveBack(false)
		} else {
			m.move()
		}
	}},
	{name: "moved, and then back to its old disk", spoils: true, begin: func(c *cluster, m *machine) {
		m.move()
		m.start()
		c.wait(c.spell(8 * time.Second))
		c.maybeSplit()
		m.moveBack(true)
	}},
	{name: "wrong about the time of day", begin: func(c *cluster, m *machine) { m.stepClock(c.spell(5*year) * pick(c, -1, time.Duration(1))) }},
	{name: "rotten", spoils: true, begin: func(c *cluster, m *machine) {
		c.takeDown(m)
		for range 1 + c.IntN(4) {
			m.rot(dataDir)
		}
	}},
	{name: "rotten in its feeds", spoils: true, begin: func(_ *cluster, m *machine) { m.rot(dataDir + "/feeds") }},
	// Any number of disks may lose the same old verdict, since no consumer needs it.
	{name: "rotten in its history", begin: func(c *cluster, m *machine) {
		m.rot(fmt.Sprintf("%s/feeds/%d/verdicts", dataDir, pick(c, c.shardMap().All()...)))
	}},
}

func (c *cluster) strike(f fault, m *machine) {
	c.note("node %d is %s", m.id, f.name)
	c.see("fault: " + f.name)
	m.spoilt = m.spoilt || f.spoils
	f.begin(c, m)
}

// takeDown may leave the machine its memory.
func (c *cluster) takeDown(m *machine) { []func(){m.kill, m.unplug}[c.IntN(2)]() }

func (c *cluster) other(than *machine) *machine {
	others := slices.DeleteFunc(c.active(), func(m *machine) bool { return m == than })
	return others[c.IntN(len(others))]
}

// isolate leaves a node's stations and consumers with it.
func (c *cluster) isolate(m *machine, in, out bool) {
	for _, peer := range c.machines {
		c.cut[[2]uint32{peer.id, m.id}] = c.cut[[2]uint32{peer.id, m.id}] || in
		c.cut[[2]uint32{m.id, peer.id}] = c.cut[[2]uint32{m.id, peer.id}] || out
	}
}

func (c *cluster) sever(a, b *machine) {
	c.note("cut the link between nodes %d and %d", a.id, b.id)
	c.cut[[2]uint32{a.id, b.id}], c.cut[[2]uint32{b.id, a.id}] = true, true
}

// heal ends every fault, and waits out those that end by themselves.
func (c *cluster) heal() {
	c.note("heal")
	clear(c.cut)
	clear(c.delay)
	for _, m := range c.active() {
		m.syncTime, m.readOnly, m.disk.Taken = c.usualSync, "", 0
		m.deleteTime, m.readTime, m.refusing, m.undeletable, m.unreadable = 0, 0, "", "", ""
		m.start()
		m.life.StepCost, m.life.Slowness = 0, 0
	}
	for _, m := range c.active() {
		c.await("the end of a pause", patience, func() bool { return !m.life.Paused() && c.Now() >= m.hungUntil })
	}
}

// withoutMajority plays faults that suspend promise 4, and heals them. The deadline stands still meanwhile.
func (c *cluster) withoutMajority(play func()) {
	from := c.wall()
	play()
	c.heal()
	c.history.Excuse(from, c.wall())
	c.settle()
}

func (c *cluster) changeTopology(change *api.TopologyChange) {
	c.note("change the topology: %v", change.Change)
	c.do("a change of topology", func() {
		c.insist("ChangeTopology", func(ctx context.Context, ch channel) error {
			_, err := api.NewAdminClient(ch).ChangeTopology(ctx, change)
			return err
		})
	})
}

func (c *cluster) addNode() {
	m := c.newMachine()
	c.changeTopology(&api.TopologyChange{Change: &api.TopologyChange_Add{Add: m.listing()}})
	m.start()
}

func (c *cluster) drainNode(m *machine) {
	c.changeTopology(&api.TopologyChange{Change: &api.TopologyChange_Drain{Drain: m.id}})
}

// churn has a few meters take new keys, which reach the cluster up to a while later, and others send once as they are imported. The subscription may get a new holder.
func (c *cluster) churn(within time.Duration) {
	if c.chance(c.newHolders) {
		c.subscribe()
	}
	for range 1 + c.IntN(8) {
		c.rejoin(c.meters[c.IntN(len(c.meters))], c.spell(within))
	}
	for range c.IntN(12) { // no later frame makes up for what happens to a newcomer's only one
		c.lastEUI++
		c.rejoin(&meter{eui: c.lastEUI}, c.spell(400*ms))
	}
}
