package admin

import (
	"context"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/topology"
)

// reached says whether the cluster has taken up a level of formats. This node's topology may be old, as after a
// restore, so only the metadata group can say no. Every release answers a change of nothing with its topology.
func (s Service) reached(ctx context.Context, level uint32) (bool, error) {
	if s.Layout.Level() < level {
		nothing := &control.Command{Op: &control.Command_AddLengths{AddLengths: &control.Lengths{}}}
		result, err := s.Router.Execute(ctx, topology.MetadataGroup(s.Layout.Get()), nothing)
		if err != nil {
			return false, err
		}
		s.Layout.Adopt(result.Topology)
	}
	return s.Layout.Level() >= level, nil
}
