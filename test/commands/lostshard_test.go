package commands_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/provision"
)

// holdersOfFirstShard returns the nodes that it is placed on, once no other has a replica of it.
func (s *site) holdersOfFirstShard() (holders []uint32) {
	s.Helper()
	await.Until(s, "every replica to be in place", func() bool {
		status := must(s.admin.GetStatus(s.ctx, &api.StatusRequest{}))
		holders = status.Topology.Shards[0].Nodes
		return len(topology.Active(status.Topology)) == len(status.Nodes) && !slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool {
			return !n.Ready || slices.Contains(holders, n.Id) != slices.ContainsFunc(n.Replicas, func(r *api.ReplicaStatus) bool { return r.Group == 0 })
		})
	})
	s.check(provision.Operator{Admin: s.admin}.Wait(s.ctx))
	return holders
}

func (s *site) loseShard() []uint32 {
	s.Helper()
	lost := s.holdersOfFirstShard()
	for _, id := range lost {
		s.Node(id).Kill()
	}
	await.Until(s, "the others to give up on the lost leaders", func() bool {
		status, err := s.admin.GetStatus(s.ctx, &api.StatusRequest{})
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool {
			return slices.ContainsFunc(n.Replicas, func(r *api.ReplicaStatus) bool {
				left := slices.DeleteFunc(slices.Clone(r.Voters), func(id uint32) bool { return slices.Contains(lost, id) })
				return r.Leader != 0 && len(left) < 2
			})
		})
	})
	return lost
}

func TestAShardThatLosesEveryReplicaAgainBeginsInALaterEra(t *testing.T) {
	s := newSiteOf(t, 6, "--dead-after", "5s")
	var cursor uint64
	var place client.Place
	loseAndBeginAgain := func() []uint32 {
		lost := s.loseShard()
		var end uint64
		await.Until(s, "the shard to begin again", func() bool {
			if said, _ := s.command("cluster accept-loss --yes").CombinedOutput(); !strings.Contains(string(said), "No group is waiting") {
				return false
			}
			end = s.endOfFirstShard(&place)
			return end>>api.EraShift > 0
		})
		if !api.Jumps(cursor, end) {
			t.Fatalf("the shard's offsets went from %d to %d", cursor, end)
		}
		cursor = end
		return lost
	}
	s.readmit(loseAndBeginAgain()...)
	holders := s.holdersOfFirstShard()
	for _, n := range s.Nodes() {
		if !slices.Contains(holders, n.ID) { // a former member would remember the era
			s.check(n.Stop(s.ctx))
			s.check(os.RemoveAll(n.Data))
			s.check(n.Start())
			s.check(s.WaitReady(s.ctx))
		}
	}
	loseAndBeginAgain()
}

// endOfFirstShard reads on from a place.
func (s *site) endOfFirstShard(place *client.Place) uint64 {
	s.Helper()
	s.check(s.admin.ReadReadings(s.ctx, client.ReadOptions{Cursors: place.Cursors, Eras: place.Eras, Shards: []uint32{0}, ToEnd: true}, func(b *api.ReadingBatch) error {
		place.Move(0, b.NextOffset, b.History)
		return nil
	}))
	return place.Cursors[0]
}

func TestALoneSurvivorIsToldTheTruthOfAShardThatItLacks(t *testing.T) {
	s := newSiteOf(t, 4, "--dead-after", "5s")
	lost := s.loseShard()
	for i, id := range lost[:2] {
		s.run("cluster accept-loss --yes", "need new nodes first")
		s.run(fmt.Sprint("cluster replace --no-wait ", id))
		newcomer := uint32(5 + i)
		s.check(must(s.Adopt(newcomer, localcluster.NodeSpec{Address: s.Node(id).Address})).Start())
		s.check(provision.Operator{Admin: s.admin, Newcomer: newcomer}.Wait(s.ctx))
	}
	s.run("cluster accept-loss --yes")
	s.run("cluster accept-loss", "No group is waiting")
}
