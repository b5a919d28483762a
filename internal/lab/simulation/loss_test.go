package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

const groupForced, givenUpExits = "operator: forces a group", "node: exits, since it was given up"

// startEmpty does what a node that was given up asks for.
func (m *machine) startEmpty() {
	m.restore(fake.Image{})
	m.start()
}

// lossRequest gives up the nodes that do not run, and names every group. Those that have a leader ignore it.
func (c *cluster) lossRequest() *api.AcceptLossRequest {
	request := &api.AcceptLossRequest{}
	for group := range uint32(len(topology.Groups(c.topology()))) {
		request.Groups = append(request.Groups, group)
	}
	for _, m := range c.machines {
		if m.life == nil {
			request.LostNodes = append(request.LostNodes, m.id)
		}
	}
	c.note("accept loss")
	c.history.LossAccepted()
	if !c.replicas.forked {
		c.clients.Go(c.finishRecoveries)
	}
	c.replicas.forked = true
	return request
}

// finishRecoveries is an operator who has nothing to tell the cluster, and opens it as soon as it can be.
func (c *cluster) finishRecoveries() {
	for loop.Sleep(c.ctx, c.clients, 200*ms) {
		if r := topology.Recovering(c.topology()); r != nil {
			ctx, cancel := c.clients.WithTimeout(c.ctx, time.Second)
			step := &api.RecoveryStep{Name: r.Name, Finish: true}
			_, _ = api.NewAdminClient(c.anyChannel()).ChangeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_Recover{Recover: step}}) // or else the next try
			cancel()
		}
	}
}

func (c *cluster) acceptLoss() {
	request := c.lossRequest()
	c.do("accept-loss", func() {
		c.insist("AcceptLoss", func(ctx context.Context, ch channel) error {
			response, err := api.NewAdminClient(ch).AcceptLoss(ctx, request)
			c.seen[groupForced] += len(response.GetForced())
			return err
		})
	})
}

// acceptedLoss forces groups whose survivor was one of two voters. It holds every
// commit, so no promise is excused: offsets jump, and nothing else may change.
func acceptedLoss(c *cluster) error {
	c.nodes, c.shards = 3, 1+c.IntN(2)
	warmUp := c.vary()
	c.keepVote = timing.DemoteSilent
	return c.run(func() {
		c.archive.stalled = c.chance(0.6)
		c.wait(warmUp)
		c.maybeSplit()
		first := c.anyMachine()
		second := c.other(first)
		survivor := c.machine(6 - first.id - second.id)
		first.unplug()
		c.wait(timing.DemoteSilent)
		c.await("the demotion", patience, func() bool {
			replicas := c.statusOf(survivor).GetReplicas()
			return len(replicas) > 0 && !slices.ContainsFunc(replicas, func(r *api.ReplicaStatus) bool { return len(r.Voters) != 2 })
		})
		c.churn(4 * time.Second)
		c.withoutMajority(func() {
			c.takeDown(second)
			if c.chance(0.3) {
				c.takeDown(survivor)
				survivor.start()
			}
			if c.chance(0.5) {
				first.disk.Restore(fake.Image{})
			}
			first.start()
			c.wait(2*time.Second + c.spell(4*time.Second))
			c.acceptLoss()
			c.wait(3*time.Second + c.spell(8*time.Second))
		})
		c.strike(c.nextFault(), c.anyMachine())
		c.wait(c.spell(12 * time.Second))
	})
}

func TestAcceptedLoss(t *testing.T) {
	long.Skip(t)
	total := forSeeds(t, *seeds/5, acceptedLoss)
	// A run may stay below level 5, so the race detector's single seed need not give up a node.
	if total.seen[groupForced] == 0 || *seeds >= 50 && len(total.unseen(givenUpExits, refused(api.RefusalReason_REFUSAL_REASON_RECOVERING))) > 0 {
		t.Errorf("no group was forced or shut, or no node given up: %+v", total)
	}
}
