package node

import (
	"testing"

	"fernmoor.example/reweave/api"
)

// Each of three replicas is whole, damaged, catching up or gone.
func TestOneDamagedReplicaIsErasedAtATimeAndOnlyBesideAWholeOne(t *testing.T) {
	const whole, damaged, behind, gone, states = 0, 1, 2, 3, 4
	for combination := range states * states * states {
		var count [states]int
		cluster := &api.ClusterStatus{}
		for id := range uint32(3) {
			state, node := combination>>(2*id)%states, &api.NodeStatus{Id: id + 1}
			if count[state]++; state != gone {
				node.Replicas = []*api.ReplicaStatus{{Group: 5, Voters: []uint32{1, 2, 3}, Ready: state != behind, Damaged: state == damaged}}
			}
			cluster.Nodes = append(cluster.Nodes, node)
		}
		erased, want := 0, 0
		for _, node := range cluster.Nodes {
			if len(node.Replicas) > 0 && node.Replicas[0].Damaged {
				if source, turn := mayRebuild(cluster, node.Id, node.Replicas[0]); source && turn {
					erased++
				}
			}
		}
		if count[whole] > 0 && count[damaged] > 0 && count[behind]+count[gone] == 0 {
			want = 1
		}
		if erased != want {
			t.Errorf("%d are erased, want %d: %v", erased, want, cluster)
		}
	}
}
