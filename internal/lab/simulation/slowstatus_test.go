package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/health"
)

// delayStatus makes a node take so much longer over its status, while it does all its other work.
func (m *machine) delayStatus(by time.Duration) {
	l := m.life
	answer := l.handlers[peerpb.Peer_GetStatus_FullMethodName]
	l.handlers[peerpb.Peer_GetStatus_FullMethodName] = func(c *call) error {
		loop.Sleep(c.ctx, l, by)
		return answer(c)
	}
}

// judgedBy returns what the status command would say if it asked one node, and the state that it gives another.
func (c *cluster) judgedBy(asked, other *machine) (report health.Report, state string) {
	c.do("a status", func() {
		cluster, err := api.NewAdminClient(channel{c.clients, asked.id, operator}).GetStatus(c.ctx, &api.StatusRequest{})
		c.check(err)
		report = health.Assess(cluster, c.wall()).OfNodes()
		state = report.Nodes[other.id-1].State
		if runs := topology.Runs(cluster, other.id); runs == (state == "down") {
			c.fail("node %d is %s, and a removal would drain it: %v", other.id, state, runs)
		}
	})
	return report, state
}

func TestStatusTellsABusyNodeFromOneThatIsDown(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards = 3, 3 }, func(c *cluster) {
		busy := c.leader()
		asked := c.other(busy)
		c.wait(10 * time.Second)

		busy.delayStatus(3 * time.Second)
		if report, state := c.judgedBy(asked, busy); state != "up" {
			c.fail("a status of 3 s gave:\n%v", report)
		}

		busy.delayStatus(time.Minute)
		report, state := c.judgedBy(asked, busy)
		kinds := []string{}
		for _, p := range report.Problems {
			if p.Kind != "node_alert" { // some runs have tiny limits
				kinds = append(kinds, p.Kind)
			}
		}
		if state != "slow" || report.State != health.Degraded || !slices.Equal(kinds, []string{"node_slow"}) {
			c.fail("a status that never came gave:\n%v", report)
		}

		c.sever(asked, busy)
		c.wait(3 * time.Second)
		if report, state := c.judgedBy(asked, busy); state != "slow" {
			c.fail("a go-between gave:\n%v", report)
		}
		c.heal()
		c.settle()

		busy.unplug()
		began := c.Now()
		if report, state := c.judgedBy(asked, busy); state != "down" || c.Now()-began > 3*time.Second {
			c.fail("a node without power gave, after %v:\n%v", c.Now()-began, report)
		}
		busy.start()
	})
}
