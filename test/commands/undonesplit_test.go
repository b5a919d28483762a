package commands_test

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// Some shard has a majority among the survivors, and so stays in era 0.
func TestAfterALossEvenAnUnharmedShardsChildrenBeginInTheNewestEra(t *testing.T) {
	s := newSiteOf(t, 5)
	top := must(s.admin.Topology(s.ctx))
	lost := top.Metadata.Nodes[:2]
	if !slices.ContainsFunc(top.Shards, func(p *api.Placement) bool { return !slices.Contains(p.Nodes, lost[0]) }) {
		t.Fatal("every shard would be harmed")
	}
	for _, id := range lost {
		s.Node(id).Kill()
	}
	s.acceptLoss()
	s.readmit(lost...)
	await.Until(s, "the era's record, and the splits", func() bool {
		top, err := s.admin.Topology(s.ctx)
		return err == nil && top.NewestEra > 0 && s.command("cluster split 0 1 2 3 4 5").Run() == nil
	})
	s.open()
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
