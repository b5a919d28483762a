package commands_test

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/core/shardmap"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// The survivor has no replica of some shard, which so stays in era 0.
func TestAfterALossEvenAnUnharmedShardsChildrenBeginInTheNewestEra(t *testing.T) {
	s := newSiteOf(t, 4)
	rollBack := s.copyDisk(1)
	for _, n := range s.Nodes() {
		n.Kill()
	}
	rollBack()
	s.acceptLoss()
	s.run("credential revoke consumer leaked")
	for _, n := range s.Nodes()[1:] {
		s.check(n.Start())
	}
	await.Until(s, "the era's record, and the splits", func() bool {
		top, err := s.admin.Topology(s.ctx)
		return err == nil && top.NewestEra > 0 && s.command("cluster split 0 1 2 3 4 5").Run() == nil
	})
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, s.register(60)...)
	s.delivered(60)
	cluster := must(s.admin.GetStatus(s.ctx, &api.StatusRequest{}))
	children := map[uint32]bool{}
	for _, n := range cluster.Nodes {
		for _, r := range n.Replicas {
			if era, _ := consensus.Era(consensus.Lineage(r.Term)); era > 0 && int(r.Group) > shardmap.First(cluster.Topology) {
				children[r.Group] = true
			}
		}
	}
	if len(children) != 12 {
		t.Errorf("only the children %v are past era 0", children)
	}
}
