package admin

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// AcceptLoss forces each named group that no reachable node knows a leader of. If it fails part way, it can be called again.
func (s Service) AcceptLoss(ctx context.Context, r *api.AcceptLossRequest) (*api.AcceptLossResponse, error) {
	for _, group := range r.Groups {
		if groups := topology.Groups(s.Layout.Get()); uint64(group) >= uint64(len(groups)) || topology.Unused(groups[group]) {
			return nil, status.Errorf(codes.InvalidArgument, "there is no group %d", group)
		}
	}
	cluster, response := s.clusterStatus(ctx, &api.StatusRequest{}), &api.AcceptLossResponse{}
	groups := topology.Restartable(cluster, r.Groups)
	if len(groups) == 0 {
		return response, nil
	}
	if err := topology.CheckSurvivors(cluster, r.LostNodes); err != nil { // the code gives nodes that have just started time to meet
		return nil, status.Errorf(codes.Unavailable, "nothing was done, since %v", err)
	}
	if err := s.beginHistory(ctx, cluster, groups); err != nil {
		return nil, err
	}
	if metadata := topology.MetadataGroup(cluster.Topology); slices.Contains(groups, uint32(metadata)) && topology.Lost(cluster, metadata) {
		var err error
		if cluster, err = s.regrowMetadata(ctx, cluster); err != nil {
			return nil, err
		}
	}
	for _, group := range groups {
		if node := topology.BestSurvivor(cluster, group); node != 0 {
			if _, err := peers.Ask(ctx, s.Peers, node, peerpb.PeerClient.Force, &api.AcceptLossRequest{Groups: []uint32{group}}); err != nil {
				return nil, err
			}
			response.Forced = append(response.Forced, group)
		}
	}
	return response, nil
}

// beginHistory returns once every node that answers has stored a new history, which shuts out the data of all others.
func (s Service) beginHistory(ctx context.Context, cluster *api.ClusterStatus, groups []uint32) error {
	failed := func(node uint32, err error) error {
		return status.Errorf(codes.Unavailable, "node %d cannot begin a new history: %s", node, status.Convert(err).Message())
	}
	for _, n := range cluster.Nodes { // a call that was cut short may have left only some of them in its history
		if n.Error == "" {
			theirs, err := peers.Ask(ctx, s.Peers, n.Id, peerpb.PeerClient.GetTopology, &api.GetTopologyRequest{})
			if err != nil {
				return failed(n.Id, err)
			}
			s.Layout.Adopt(theirs)
		}
	}
	next := topology.Branch(&api.ClusterStatus{Topology: s.Layout.Get(), Nodes: cluster.Nodes}, s.Process.Uint64(), groups)
	history := topology.OwnHistory(next)
	if len(groups) > 0 {
		_, caller, err := pki.Caller(ctx)
		if err != nil {
			return err
		}
		history.Recovery = topology.LossRecovery(history, s.Process.Wall(), pki.Serial(caller))
	}
	for _, n := range cluster.Nodes { // the topology records an era only while the metadata group can commit
		for _, r := range n.Replicas {
			era, _ := consensus.Era(consensus.Lineage(r.Term))
			history.Era = max(history.Era, era+1)
		}
	}
	for _, id := range history.Survivors { // in order, so that the first decides between two calls
		if _, err := peers.Ask(ctx, s.Peers, id, peerpb.PeerClient.EnterHistory, next); err != nil {
			return failed(id, err)
		}
	}
	return nil
}

// EnterHistory implements peerpb.PeerServer.
func (p PeerService) EnterHistory(_ context.Context, top *api.Topology) (*api.AcceptLossResponse, error) {
	if err := p.Layout.Enter(top.Histories); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	p.Logger.Warn("a new history begins, and other nodes can join it only with empty disks", "survivors", topology.OwnHistory(top).GetSurvivors())
	return &api.AcceptLossResponse{}, nil
}

// regrowMetadata gives a metadata group that has lost every replica new, empty ones, and returns a status that has them.
// With no such group to do it, this node changes the topology alone. The others take it up, since its version is higher.
func (s Service) regrowMetadata(ctx context.Context, cluster *api.ClusterStatus) (*api.ClusterStatus, error) {
	const looks = 25
	top, err := s.Layout.Rewrite(func(now *api.Topology) (*api.Topology, error) {
		return topology.RegrowMetadata(now, cluster, s.Process.Wall()), nil
	})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	for range looks {
		loop.Sleep(ctx, s.Process, 200*time.Millisecond)
		cluster = s.clusterStatus(ctx, &api.StatusRequest{})
		begun := 0
		for _, n := range cluster.Nodes {
			if slices.ContainsFunc(n.Replicas, func(r *api.ReplicaStatus) bool { return int(r.Group) == topology.MetadataGroup(top) }) {
				begun++
			}
		}
		if begun >= len(top.Metadata.Nodes) {
			break
		}
	}
	return cluster, nil
}

// Force implements peerpb.PeerServer.
func (p PeerService) Force(_ context.Context, r *api.AcceptLossRequest) (*api.AcceptLossResponse, error) {
	for h := range p.Replicas.All() {
		if slices.Contains(r.Groups, uint32(h.Number())) {
			p.Logger.Warn("an operator accepts the loss of data", "group", h.Number())
			h.Replica.Force()
		}
	}
	return &api.AcceptLossResponse{}, nil
}
