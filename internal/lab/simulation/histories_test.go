package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// leaveTwoOfThree ends with two nodes that have every commit, and cannot know it.
func (c *cluster) leaveTwoOfThree() (a, b, lost *machine) {
	for _, m := range c.machines {
		m.unplug()
	}
	a = c.anyMachine()
	b = c.other(a)
	a.start()
	b.start()
	c.wait(3 * time.Second)
	return a, b, c.machine(6 - a.id - b.id)
}

func (c *cluster) acceptLossAt(m *machine, request *api.AcceptLossRequest) error {
	ctx, cancel := c.clients.WithTimeout(c.ctx, 6*time.Second)
	defer cancel()
	_, err := api.NewAdminClient(channel{c.clients, m.id, operator}).AcceptLoss(ctx, request)
	return err
}

func TestAnAcceptedLossThatACrashCutShortCanBeRepeated(t *testing.T) {
	scenario(t, 10, threeNodes, func(c *cluster) {
		c.quietly(func() {
			a, b, lost := c.leaveTwoOfThree()
			request := c.lossRequest()
			c.clients.Go(func() { _ = c.acceptLossAt(a, request) })
			if !c.Run(patience, func() bool { return c.topology().History() != 0 }) {
				c.fail("stuck: no history begins")
			}
			c.wait(pick(c, 0, 0, c.upTo(20*ms), c.upTo(1500*ms)))
			for _, m := range pick(c, []*machine{a}, []*machine{b}, []*machine{a, b}) {
				c.takeDown(m)
				m.start()
			}
			c.wait(3 * time.Second)
			c.acceptLoss()
			c.await("a leader for the survivors", patience, func() bool { return a.ready() && b.ready() })
			if c.seen[givenUpExits] > 0 {
				c.fail("a survivor was given up")
			}
			if c.chance(0.5) {
				lost.disk.Delete(dataDir + "/topology")
			}
			lost.start()
			c.await("the lost node's refusal", patience, func() bool { return c.seen[givenUpExits] == 1 })
		})
	})
}

func TestOnlyASurvivorReturnsOnADiskFromBeforeALoss(t *testing.T) {
	scenario(t, 50, threeNodes, func(c *cluster) {
		c.quietly(func() {
			a, _, lost := c.leaveTwoOfThree()
			survivors, losts := a.disk.Copy(), lost.disk.Copy()
			c.acceptLoss()
			c.wait(3 * time.Second)
			lost.startEmpty()
			c.settle()

			lost.kill()
			lost.disk.Delete(dataDir + "/topology") // its data is of the new history now
			lost.start()
			c.settle()
			a.unplug()
			a.restore(survivors)
			a.start()
			if c.settle(); c.seen[givenUpExits] > 0 {
				c.fail("a node with this history's data was refused")
			}
			lost.unplug()
			lost.restore(losts)
			lost.start()
			c.await("the old disk's refusal", patience, func() bool { return c.seen[givenUpExits] == 1 })
		})
	})
}

func TestNoCallAcceptsALossAcrossACut(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards = 4, 4 }, func(c *cluster) {
		c.withoutMajority(func() {
			for _, m := range c.machines {
				m.unplug()
			}
			c.sever(c.machine(2), c.machine(3))
			for _, m := range c.machines[:3] {
				m.start()
			}
			c.wait(4 * time.Second)
			request := &api.AcceptLossRequest{Groups: []uint32{0, 1, 2, 3, 4}}
			for _, call := range []struct {
				at   uint32
				lost []uint32
				want string
			}{
				{1, []uint32{4}, "node 2 does not hear node 3"},
				{2, []uint32{3, 4}, "node 1 still hears node 3"},
				{3, []uint32{4}, "node 2"},
			} {
				request.LostNodes = call.lost
				c.do("accept-loss", func() {
					if err := c.acceptLossAt(c.machine(call.at), request); err == nil || !strings.Contains(err.Error(), call.want) {
						c.fail("node %d answered %v", call.at, err)
					}
				})
			}
		})
	})
}

// The metadata group has one voter throughout, and so records no era.
func TestNoEraIsBegunTwiceWhileTheMetadataGroupIsDown(t *testing.T) {
	scenario(t, 100, threeNodes, func(c *cluster) {
		c.quietly(func() {
			var eras []uint64
			for range 3 {
				for _, m := range c.machines {
					m.unplug()
				}
				c.machine(1).start()
				c.wait(3 * time.Second)
				c.acceptLoss()
				c.wait(pick(c, 0, 3*time.Second))
				eras = append(eras, topology.TakenEra(c.topology(), 0, true))
			}
			if !slices.Equal(eras, []uint64{0, 1, 2}) {
				c.fail("empty replicas would have begun above the eras %v", eras)
			}
		})
	})
}

// Each survivor has the file that the other lacks, and cannot hand it over before the loss is accepted.
func TestAnAcceptedLossKeepsWhatEitherDamagedSurvivorHas(t *testing.T) {
	scenario(t, 100, fillsFiles(3), func(c *cluster) {
		pair := c.machines[:2]
		c.archive.stalled = true
		c.awaitReadingFiles(pair[0], 8)
		c.quietly(func() {
			for _, m := range pair {
				m.shutDown()
			}
			for _, m := range c.machines {
				m.unplug()
			}
			files := pair[0].segments(readingsDir)
			var mends []func()
			for i, m := range pair {
				m.lose(files[1+2*i:][:1])
				m.start()
			}
			c.sever(pair[0], pair[1])
			c.await("two damaged replicas", patience, func() bool { return c.replicaOn(pair[0], 0).GetDamaged() && c.replicaOn(pair[1], 0).GetDamaged() })
			for i, m := range pair {
				mends = append(mends, m.refuseOpens(files[3-2*i], 1))
			}
			clear(c.cut)
			c.wait(4 * time.Second)
			c.acceptLoss()
			c.wait(15 * time.Second)
			for _, mend := range mends {
				mend()
			}
			for _, m := range pair {
				c.await("the mending", patience, func() bool { r := c.replicaOn(m, 0); return r.GetReady() && !r.Damaged })
			}
		})
		if !api.Jumps(0, c.billing.cursors[0]) {
			c.fail("the offsets have not jumped")
		}
	})
}
