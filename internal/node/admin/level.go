package admin

import (
	"context"

	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// reached says whether the cluster has taken up a level of formats. This node's topology may be old, as after a
// restore, so only the metadata group can say no.
func (s Service) reached(ctx context.Context, level uint32) (bool, error) {
	if s.Layout.Level() < level {
		if err := s.refreshTopology(ctx); err != nil {
			return false, err
		}
	}
	return s.Layout.Level() >= level, nil
}

// refreshTopology adopts the metadata group's. Every release answers a change of nothing with that.
func (n *Node) refreshTopology(ctx context.Context) error {
	return n.commandMetadata(ctx, &commandpb.Command{Op: &commandpb.Command_AddLengths{AddLengths: &commandpb.Lengths{}}})
}

func (n *Node) commandMetadata(ctx context.Context, command *commandpb.Command) error {
	result, err := n.Router.Execute(ctx, topology.MetadataGroup(n.Layout.Get()), command)
	if err == nil {
		n.Layout.Adopt(result.Topology)
	}
	return err
}
