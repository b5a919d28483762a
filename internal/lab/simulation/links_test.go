package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/ops/health"
)

func fourNodes(s *shape) { s.nodes, s.shards = 4, 8 }

// terms adds up those of all of a node's replicas.
func (c *cluster) terms(m *machine) (sum uint64) {
	for _, r := range c.statusOf(m).GetReplicas() {
		sum += r.LastTerm
	}
	return sum
}

func TestOneCutLinkMovesNoReplicaAndNoLeader(t *testing.T) {
	scenario(t, 25, fourNodes, func(c *cluster) {
		c.wait(5 * time.Second) // for the leaders to be balanced
		end := c.machine(c.topology().Metadata.Nodes[0])
		c.sever(end, c.other(end))
		c.wait(5 * time.Second)
		version, terms := c.topology().Version, c.terms(end)
		c.wait(c.deadAfter)
		if c.topology().Version != version || c.terms(end) != terms {
			c.fail("the topology has changed %d times, and %d terms have begun", c.topology().Version-version, c.terms(end)-terms)
		}
	})
}

func TestAnEndOfACutLinkGivesNoTicket(t *testing.T) {
	scenario(t, 50, fourNodes, func(c *cluster) {
		c.sever(c.machine(1), c.machine(2))
		c.wait(3 * time.Second)
		c.do("tickets", func() {
			for i, want := range []codes.Code{codes.Unavailable, codes.Unavailable, codes.OK, codes.OK} {
				_, err := api.NewAdminClient(channel{c.clients, uint32(i + 1), operator}).GetTicket(c.ctx, &api.GetTicketRequest{})
				if status.Code(err) != want {
					c.fail("node %d answers %v", i+1, err)
				}
			}
		})
	})
}

// The link into a follower delivers all in order and without a pause, but ever later.
func TestANodeBehindAChokedLinkServesNoConsumer(t *testing.T) {
	scenario(t, 50, threeNodes, func(c *cluster) {
		slow := c.other(c.leader())
		for range 150 {
			c.delay[slow.id] += 10 * ms
			c.wait(100 * ms)
		}
		c.do("a read", func() {
			ctx, cancel := c.clients.WithTimeout(c.ctx, 20*time.Second)
			defer cancel()
			stream, err := api.NewFeedClient(channel{c.clients, slow.id, operator}).ReadReadings(ctx, &api.ReadRequest{Cursors: []*api.Cursor{{}}})
			if err == nil {
				_, err = stream.Recv()
			}
			if status.Code(err) != codes.Unavailable {
				c.fail("node %d is 1.5 s behind, and answers %v", slow.id, err)
			}
		})
	})
}

func TestANodeWhosePeersHaveAllLeftRejoins(t *testing.T) {
	scenario(t, 50, threeNodes, func(c *cluster) {
		c.machine(1).kill()
		for range 3 {
			c.addNode()
		}
		for _, m := range c.machines[1:3] {
			c.drainNode(m)
			c.await("the drain", 2*patience, func() bool { s := c.statusOf(m); return s != nil && len(s.Replicas) == 0 })
			c.changeTopology(&api.TopologyChange{Change: &api.TopologyChange_Remove{Remove: m.id}})
			m.kill()
		}
		if len(topology.Peers(c.topology(), 1)) != 3 {
			c.fail("node 1 has the peers %v", topology.Peers(c.topology(), 1))
		}
	})
}

func TestTwoNodesWhoseOtherPeersHaveAllLeftRejoin(t *testing.T) {
	scenario(t, 100, threeNodes, func(c *cluster) {
		drain := func(m *machine) {
			c.drainNode(m)
			c.await("the drain", 2*patience, func() bool { s := c.statusOf(m); return s != nil && len(s.Replicas) == 0 })
		}
		for range 2 {
			c.addNode()
		}
		away := c.machines[3:5]
		for _, m := range away {
			drain(m)
		}
		for _, m := range away {
			m.kill()
		}
		for range 3 {
			c.addNode()
		}
		for _, m := range c.machines[:3] {
			drain(m)
			c.changeTopology(&api.TopologyChange{Change: &api.TopologyChange_Remove{Remove: m.id}})
			m.kill()
		}
		for _, m := range away {
			m.start()
		}
		c.await("both to hear the newcomers", patience, func() bool { s := c.statusOf(c.machine(6)); return s != nil && len(s.Unheard) == 0 })
	})
}

func TestStatusCountsAChokedLinkAsCut(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards = 3, 3 }, func(c *cluster) {
		slow := c.anyMachine()
		for range 150 {
			c.delay[slow.id] += 10 * ms
			c.wait(100 * ms)
		}
		if unheard := c.statusOf(c.other(slow)).GetUnheard(); len(unheard) != 1 {
			c.fail("node %d is 1.5 s away, and its peer lists %v as unheard", slow.id, unheard)
		}
	})
}

// No node hears all the others, and every shard has a majority.
func TestReportsGoRoundTwoCutLinksAmongFour(t *testing.T) {
	scenario(t, 50, func(s *shape) { fourNodes(s); s.deadAfter = 20 * time.Second }, func(c *cluster) {
		c.wait(5 * time.Second) // for the leaders to be balanced
		c.sever(c.machine(1), c.machine(2))
		c.sever(c.machine(3), c.machine(4))
		requireCalm := func() {
			refusals := func() int { return c.seen[refused(api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE)] }
			before, terms, version := refusals(), c.terms(c.machine(1)), c.topology().Version
			c.wait(10 * time.Second)
			if refusals() != before || c.terms(c.machine(1)) > terms || c.topology().Version != version {
				c.fail("%d reports were refused, %d terms began, and the topology changed %d times", refusals()-before, c.terms(c.machine(1))-terms, c.topology().Version-version)
			}
		}
		c.wait(6 * time.Second)
		requireCalm()
		c.wait(c.deadAfter)
		requireCalm()
		c.do("an import", func() { c.register(&meter{eui: 1 << 32, session: c.newSession()}) })
	})
}

func TestALastingCutLinkPutsNoDataAtRisk(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards = 3, 3 }, func(c *cluster) {
		c.sever(c.machine(1), c.machine(2))
		c.wait(c.deadAfter + 3*time.Second)
		if r := c.healthAt(c.machine(3)); slices.ContainsFunc(r.Problems, func(p health.Problem) bool { return p.Risk != health.Safe }) {
			c.fail("status says:\n%s", r)
		}
	})
}

// The audit still holds every verdict to its deadline. Two runs in five change a leader.
func TestLeadersOutlastLossOnLongRoundTrips(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	knownbug.Expect(t, "T9", func() error {
		for seed := range uint64(40) {
			c, began := newCluster(seed), uint64(0)
			c.nodes, c.shards = 3, 3
			if err := c.run(func() {
				c.wait(3 * time.Second) // for the leaders to be balanced
				for _, m := range c.machines {
					c.delay[m.id] = 75 * ms // four times in a round trip
				}
				c.wait(5 * time.Second)
				terms := c.terms(c.machine(1))
				c.loss = 0.1
				c.wait(time.Minute)
				c.loss = 0
				began = c.terms(c.machine(1)) - terms
			}); err != nil {
				t.Fatal(err)
			}
			if began > 30 { // on three shards and the metadata, where up to 7 are usual
				t.Fatalf("seed %d: %d terms began in a minute, which is more than now and then", seed, began)
			}
			if began > 0 {
				return fmt.Errorf("seed %d: %d terms began", seed, began)
			}
		}
		return nil
	})
}

// The simulated TCP sends fewer packets than a real one, so it takes twice the loss. Most runs show it.
func TestVerdictsOutlastLossBesideADeadNode(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	knownbug.Expect(t, "lossy-link-beside-dead-node", func() error {
		for seed := range uint64(20) {
			c := newCluster(seed)
			c.nodes, c.shards = 3, 3
			err := c.run(func() {
				c.wait(3 * time.Second)
				c.machine(1).kill()
				c.loss = 0.25
				c.wait(100 * time.Second)
				c.loss = 0
			})
			if late := c.someLateVerdicts(t, err); late != nil {
				return fmt.Errorf("seed %d: %w", seed, late)
			}
		}
		return nil
	})
}

// The trouble is at nodes 1 and 4, but every node is an end of a cut link.
func TestCommandsOutlastCutsAtTwoNodesOfFive(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	knownbug.Expect(t, "cut-links-stop-commands", func() (wrong error) {
		c := newCluster(1)
		c.nodes, c.size, c.shards, c.rate = 5, 5, 10, 3
		tryEachNode := func() (tickets, imports int) {
			request := &api.PutMetersRequest{}
			for i := range uint64(50) { // so that it needs every shard's leader
				request.Meters = append(request.Meters, listing(1<<32+i, c.newSession()))
			}
			for _, m := range c.machines {
				c.do("an import", func() {
					admin := api.NewAdminClient(channel{c.clients, m.id, operator})
					if ticket, err := admin.GetTicket(c.ctx, &api.GetTicketRequest{}); err == nil {
						tickets, request.Ticket = tickets+1, ticket.Ticket
						if _, err := admin.PutMeters(c.ctx, request); err == nil {
							imports++
						}
					}
				})
			}
			return tickets, imports
		}
		if err := c.run(func() {
			c.wait(5 * time.Second) // for the leaders to be balanced
			if _, imports := tryEachNode(); imports == 0 {
				c.fail("no import succeeds while all links are sound")
			}
			for _, link := range [][2]uint32{{1, 2}, {1, 3}, {4, 5}} {
				c.sever(c.machine(link[0]), c.machine(link[1]))
			}
			c.wait(5 * time.Second)
			early, _ := tryEachNode()
			c.wait(3 * c.deadAfter)
			if late, imports := tryEachNode(); imports == 0 {
				wrong = fmt.Errorf("%d nodes gave tickets before --dead-after and %d long after it, when every import still failed", early, late)
			}
		}); err != nil {
			t.Fatal(err)
		}
		return wrong
	})
}
