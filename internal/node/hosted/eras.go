package hosted

import (
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/store/numbering"
)

// baseOf returns the first offset of a shard's era. Survivors that elect a leader after
// an accepted loss stay in their lineage, but may have lost records all the same.
func (env *env) baseOf(shard int, lineage uint64) uint64 {
	era, salt := consensus.Era(lineage)
	if loss := topology.LastLoss(env.Layout.Get(), shard); loss.GetEra() > era {
		era, salt = loss.Era, loss.Name%consensus.Salts
	}
	return numbering.Base(era, salt)
}

// Fork implements replica.Forker. A sealed shard's feeds have ended for good.
func (s *Shard) Fork(lineage uint64) []byte {
	if s.state.Children() != nil {
		return nil
	}
	return entry.Fork(s.env.baseOf(s.number, lineage))
}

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

var _ replica.Forker = (*Shard)(nil)
