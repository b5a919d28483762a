package hosted

import (
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// withNewestEra returns a topology that records the newest era in which a shard has a leader, or the same one if it does.
// Otherwise only a shard's own replicas would know its era.
func (env *env) withNewestEra(top *api.Topology) *api.Topology {
	newest := top.NewestEra
	for _, number := range env.Router.Map().All() {
		era, _ := consensus.Era(consensus.Lineage(env.Router.Leader(number).Term))
		newest = max(newest, era)
	}
	if newest == top.NewestEra {
		return top
	}
	next := proto.CloneOf(top)
	next.Version, next.NewestEra = top.Version+1, newest
	return next
}
