package admin

import (
	"context"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/topology"
)

// final says whether the cluster's last upgrade is final. This node's topology may be old, as after a
// restore, so only the metadata group can say no. Every release answers a change of nothing with its topology.
func (s Service) final(ctx context.Context) (bool, error) {
	if !s.Layout.Final() {
		nothing := &control.Command{Op: &control.Command_AddLengths{AddLengths: &control.Lengths{}}}
		result, err := s.Router.Execute(ctx, topology.MetadataGroup(s.Layout.Get()), nothing)
		if err != nil {
			return false, err
		}
		s.Layout.Adopt(result.Topology)
	}
	return s.Layout.Final(), nil
}
