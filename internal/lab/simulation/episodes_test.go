package simulation

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// episode is a series of faults that may take any majority away. No more disks lose anything in it than a group outlives.
type episode struct {
	name   string
	weight float64
	play   func(*cluster)
}

var episodes = []episode{
	{"faults pile up", 2, (*cluster).pileUp},
	{"the power fails again and again", 1.5, (*cluster).blackouts},
	{"one node carries all from one majority to the next", 4, (*cluster).relay},
	{"the operator vouches for the disks that are left", 1, (*cluster).vouch},
}

func (c *cluster) pileUp() {
	spoilable := c.someMachines(c.tolerance())
	for i := range c.tolerance() * (2 + c.IntN(5)) {
		c.stir(4 * time.Second)
		f, m := c.nextFault(), c.anyMachine()
		if f.spoils {
			m = spoilable[i%len(spoilable)]
		}
		c.maybeSplit()
		c.strike(f, m)
		c.wait(c.spell(8 * time.Second))
		if c.chance(0.3) {
			c.anyMachine().start()
		}
	}
	if c.chance(0.3) {
		c.blackout()
	}
}

func (c *cluster) blackout() {
	for _, m := range c.active() {
		m.unplug()
	}
}

// blackouts come just as a station gets an acknowledgement, which is when the most is at stake. Slow disks have the most unsynced.
func (c *cluster) blackouts() {
	slow := c.chance(0.8)
	for range 2 + c.IntN(4) {
		for _, m := range c.active() {
			if m.start(); slow {
				m.syncTime = c.pulse + c.upTo(4*c.pulse)
			}
		}
		for range 2 {
			c.wait(c.upTo(500 * ms))
			acked := c.history.Acknowledged()
			c.Run(5*time.Second, func() bool { return c.history.Acknowledged() > acked })
		}
		c.maybeSplit()
		c.blackout()
	}
}

// relay tests what consensus rests on: that any two majorities share a node which remembers. One node
// goes on with a second, and then with the third, which has fallen behind. It is upset before each.
func (c *cluster) relay() {
	group := slices.Clone(c.topology().Shards[pick(c, c.shardMap().Live()...)].Nodes)
	c.Shuffle(len(group), func(i, j int) { group[i], group[j] = group[j], group[i] })
	shared, first, second := c.machine(group[0]), c.machine(group[1]), c.machine(group[2])
	backups := []fake.Image{{}, shared.disk.Copy()}
	if c.chance(0.85) {
		c.sever(shared, second)
	}
	pick(c, func() {}, shared.kill, shared.unplug, shared.move, shared.move, shared.move, shared.move)()
	shared.start()
	c.wait(time.Second + c.upTo(5*time.Second))

	if c.maybeSplit() {
		backups = append(backups, shared.disk.Copy())
	}
	c.putAway(second)
	for range 2 {
		c.wait(200*ms + c.upTo(1500*ms))
		backups = append(backups, shared.disk.Copy())
	}
	c.wait(c.upTo(time.Second))

	clear(c.cut)
	c.putAway(first)
	if len(shared.former) > 0 && c.chance(0.9) {
		shared.moveBack(c.chance(0.9))
	} else {
		pick(c, shared.kill, shared.kill, shared.unplug)()
		if c.chance(0.7) {
			shared.restore(pick(c, backups...))
		}
	}
	shared.start()
	second.start()
	c.wait(time.Second + c.upTo(4*time.Second))
}

// vouch cuts the power of all machines, perhaps while one is behind, and one stays down. The others must then
// go on with nothing lost. One disk may be wiped: the missing node's, or that of a node which must refuse the operator's word.
func (c *cluster) vouch() {
	behind := c.anyMachine()
	if c.chance(0.7) {
		c.putAway(behind)
		c.wait(time.Second + c.spell(10*time.Second))
	}
	c.blackout()
	clear(c.cut)
	missing, request := pick(c, c.anyMachine(), c.other(behind)), &api.VouchRequest{}
	wiped := pick(c, nil, missing, c.other(behind))
	if wiped != nil {
		wiped.restore(fake.Image{})
	}
	for _, m := range c.active() {
		if m != missing {
			m.start()
			request.Nodes = append(request.Nodes, m.id)
		}
	}
	vouch := func() bool {
		c.wait(time.Second + c.upTo(time.Second))
		if c.allGroupsLead(request.Nodes) {
			return true
		}
		c.do("vouch", func() {
			ctx, cancel := c.clients.WithTimeout(c.ctx, 2*time.Second)
			defer cancel()
			if _, err := api.NewAdminClient(channel{c.clients, pick(c, request.Nodes...), operator}).Vouch(ctx, request); err == nil {
				c.see("operator: vouches")
			}
		})
		return false
	}
	if wiped == nil || wiped == missing {
		c.await("service after the operator has vouched", patience, vouch)
	} else {
		vouch()
	}
	c.wait(time.Second + c.spell(4*time.Second))
}

// allGroupsLead reports whether every replica on some nodes knows of a leader among them.
func (c *cluster) allGroupsLead(nodes []uint32) bool {
	return !slices.ContainsFunc(nodes, func(id uint32) bool {
		s := c.statusOf(c.machine(id))
		return s == nil || slices.ContainsFunc(s.Replicas, func(r *api.ReplicaStatus) bool { return !slices.Contains(nodes, r.Leader) })
	})
}

func (c *cluster) putAway(m *machine) {
	isolate := func() { c.isolate(m, true, true) }
	pick(c, isolate, isolate, m.kill, m.unplug)()
}

// stir does what operators, meters and time do between faults.
func (c *cluster) stir(within time.Duration) {
	c.churn(within)
	if c.predictable && !c.lodgers {
		c.chores.Go(c.overtakeABacklog)
	}
	if c.chance(0.3) {
		c.archive.stalled = !c.archive.stalled // so that old readings are read again in the end
	}
	if c.chance(c.leaps) {
		c.leap(pick(c, c.upTo(9*time.Hour), 24*time.Hour+c.upTo(time.Hour), graceFor+c.upTo(time.Hour), keptFor+c.upTo(time.Hour), 8*24*time.Hour))
	}
	if c.chance(0.25) {
		c.backUp(c.upTo(2 * within))
	}
	if c.chance(0.1) {
		c.note("new storage keys")
		c.rotations++
	}
	if c.topology().Level < levels.Newest && !c.finalizing && c.chance(0.5) {
		c.finalizing = true
		c.chores.Go(c.finalize)
	}
}

// calendar is the time that has passed for the nodes.
func (c *cluster) calendar() time.Duration { return c.Now() + c.leapt }

// leap lets hours or days pass in an instant, as if every machine had been suspended for so long.
// It waits for idle disks, since a node would take a sync that lasted days for a fault of its disk.
func (c *cluster) leap(d time.Duration) {
	if !c.Run(time.Second, func() bool {
		return !slices.ContainsFunc(c.machines, func(m *machine) bool { return m.busyUntil >= c.Now() })
	}) {
		return
	}
	c.note("leap by %v", d)
	c.see("time: leaps")
	from := c.wall()
	c.leapt, c.leaptAt = c.leapt+d, c.Now()
	for _, m := range c.machines {
		m.leap(d)
	}
	// The audit's clock lasts only five days, and needs to see only that every deadline has passed.
	c.auditAhead += audit.Deadline
	c.history.Excuse(from, c.wall().Add(timing.OutOfTouch)) // for so long, a node that has been paused serves no reader
	c.noteLeap()
}

// finalize makes the upgrade final, as soon as every node answers.
func (c *cluster) finalize() {
	c.insist("finalize", func(ctx context.Context, ch channel) error {
		_, err := api.NewAdminClient(ch).ChangeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_Finalize{Finalize: levels.Newest}})
		if status.Code(err) == codes.FailedPrecondition {
			return status.Error(codes.Unavailable, err.Error())
		}
		return err
	})
	c.note("the upgrade is final")
	c.see("operator: makes an upgrade final")
}
