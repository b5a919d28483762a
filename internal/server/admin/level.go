package admin

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/loop"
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
	return n.commandMetadata(ctx, &control.Command{Op: &control.Command_AddLengths{AddLengths: &control.Lengths{}}})
}

func (n *Node) commandMetadata(ctx context.Context, command *control.Command) error {
	result, err := n.Router.Execute(ctx, topology.MetadataGroup(n.Layout.Get()), command)
	if err == nil {
		n.Layout.Adopt(result.Topology)
	}
	return err
}

// LeaveOldLevels returns once the cluster is at a level that takes reports. The last release knows that level,
// so the way back stays open. Every node tries, since any of them may be the first to reach the metadata group.
func (s Service) LeaveOldLevels(ctx context.Context) {
	for !topology.TakesReports(s.Layout.Level()) && loop.Sleep(ctx, s.Process, timing.Place) {
		leader := s.Router.Leader(topology.MetadataGroup(s.Layout.Get())).Node
		if leader == 0 || !s.Replicas.Host().Replayed() { // data that it cannot read must stay open to the program that wrote it
			continue
		}
		cluster, _ := s.GetStatus(ctx, &api.StatusRequest{}) // it cannot fail
		// To a node that has only just started, all others seem to be down.
		informed := slices.ContainsFunc(cluster.Nodes, func(n *api.NodeStatus) bool { return n.Id == leader && n.Error == "" })
		if informed && len(topology.Outdated(cluster.Nodes)) == 0 {
			err := s.commandMetadata(ctx, &control.Command{Op: &control.Command_Raise{Raise: levels.Lowest}})
			s.Logger.Info("taking up the lowest formats that take reports", "formats", levels.Lowest, "error", err)
		}
	}
}
