package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// withPairs runs a script on three nodes that all lead shards. hear gives each frame two copies, of which one has a damaged address.
func withPairs(t *testing.T, script func(k *secondChance, hear func(secondWaits time.Duration))) {
	scenario(t, 100, func(s *shape) { quietUndamagedFleet(s); s.nodes, s.shards, s.deadAfter = 3, 6, time.Hour }, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.importKeys()
		c.wait(15 * time.Second) // for the keys' own pass and sweep
		k.awaitReadings(0)
		script(k, func(secondWaits time.Duration) {
			for _, tx := range k.sent {
				early, late := k.halves(tx, lacksEarlyAddress)
				k.hear(0, tx, early, 0)
				k.hear(1, tx, late, secondWaits)
			}
		})
		c.heal()
		c.settle()
		k.awaitReadings(len(k.sent))
	})
}

func (c *cluster) severAny() {
	end := c.anyMachine()
	c.sever(end, c.other(end))
}

func TestCopiesMeetAcrossACutLink(t *testing.T) {
	withPairs(t, func(k *secondChance, hear func(time.Duration)) {
		k.severAny()
		k.wait(3 * time.Second)
		hear(0)
		if k.wait(timing.HoldAtMost + 2*time.Second); k.rebuilt() != len(k.sent) {
			k.fail("%d of %d frames were repaired while the link was cut", k.rebuilt(), len(k.sent))
		}
	})
}

func TestCopiesMeetThoughALinkIsCutAsTheyCome(t *testing.T) {
	withPairs(t, func(k *secondChance, hear func(time.Duration)) {
		hear(0)
		k.wait(k.upTo(200 * ms))
		k.severAny()
		k.wait(timing.HoldAtMost + 2*time.Second)
	})
}

func TestASecondPassOutlastsACutLink(t *testing.T) {
	withPairs(t, func(k *secondChance, hear func(time.Duration)) {
		hear(40 * time.Second)
		k.wait(37*time.Second + k.upTo(10*time.Second))
		k.severAny()
		k.wait(30 * time.Second)
	})
}

func TestAnEndOfACutLinkSendsConsumersElsewhereAtOnce(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards = 3, 6 }, func(c *cluster) {
		c.wait(5 * time.Second) // for the leaders to be balanced
		c.sever(c.machine(1), c.machine(2))
		c.wait(timing.Cut + time.Second)
		c.do("calls on a name", func() {
			for i := range 3 {
				feed, ticket := api.NewFeedClient(channel{c.clients, uint32(i + 1), operator}), new(commandpb.Ticket)
				if given, err := feed.GetConsumerTicket(c.ctx, &api.GetConsumerTicketRequest{}); ticket.UnmarshalVT(given.GetTicket()) != nil || len(ticket.Clocks) != 3 {
					c.fail("asked for a ticket, node %d gives the clocks %v: %v", i+1, ticket.Clocks, err)
				}
				began := c.Now()
				_, err := feed.GetConsumer(c.ctx, &api.ConsumerRequest{Name: "nobody"})
				if took := c.Now() - began; took > timing.Execute/2 {
					c.fail("node %d answers %v only after %v", i+1, err, took)
				}
			}
		})
	})
}
