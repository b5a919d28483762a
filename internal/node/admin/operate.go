package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// ChangeTopology implements api.AdminServer.
func (s Service) ChangeTopology(ctx context.Context, change *api.TopologyChange) (*api.Topology, error) {
	if change.GetSetBackups().GetPlace() != 0 || change.GetBackedUp() != nil {
		return nil, status.Error(codes.PermissionDenied, "an admin may only end the scheduled backups: 'reweave backups setup' needs the authority")
	}
	return s.changeTopology(ctx, change)
}

func (s Service) changeTopology(ctx context.Context, change *api.TopologyChange) (*api.Topology, error) {
	if _, err := proto.Marshal(change); err != nil { // unlike the API's codec, this refuses text that is not UTF-8
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if change.GetAlarms() != nil && !topology.Has(s.Layout.Get(), levels.AlarmSettings) {
		return nil, status.Error(codes.FailedPrecondition, "alarms can be set and acknowledged once the upgrade is final: run 'reweave cluster finalize'")
	}
	if err := s.checkSplit(ctx, change); err != nil {
		return nil, err
	}
	if err := s.checkGrowth(ctx, change); err != nil {
		return nil, err
	}
	if err := s.checkSpare(ctx, cmp.Or(change.GetRemove(), change.GetReplace().GetOld())); err != nil {
		return nil, err
	}
	command := &commandpb.Command{Op: &commandpb.Command_Change{Change: change}}
	if level := change.GetFinalize(); level > s.Layout.Get().GetLevel() {
		if err := topology.CheckRaise(s.clusterStatus(ctx, &api.StatusRequest{}), level); err != nil {
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		}
		command.Op = &commandpb.Command_Raise{Raise: level}
	} else if level != 0 {
		return s.Layout.Get(), nil
	}
	// An Add of a known node changes nothing, and only asks for the latest topology.
	if (change.GetReplace() != nil || change.GetRevoke() != nil || change.GetRecover() != nil || topology.Find(s.Layout.Get(), change.GetAdd().GetId()) != nil) && s.survivesAlone() {
		return s.changeAlone(command)
	}
	s.holdBack(change)
	result, err := s.Router.Execute(ctx, topology.MetadataGroup(s.Layout.Get()), command)
	if err != nil {
		return nil, err
	}
	s.Layout.Adopt(result.Topology)
	if change.GetRecover() != nil || change.GetSetBackups() != nil || change.GetAlarms() != nil { // the caller's next step relies on these, on any node
		s.awaitSpread(ctx, result.Topology)
	}
	return result.Topology, nil
}

// awaitSpread gives the nodes that this one hears a moment to learn of a topology.
func (s Service) awaitSpread(ctx context.Context, top *api.Topology) {
	ctx, cancel := s.Process.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for _, id := range topology.Peers(top, s.ID) {
		for s.hears(id) {
			theirs, err := peers.Ask(ctx, s.Peers, id, peerpb.PeerClient.GetTopology, &api.GetTopologyRequest{})
			if err != nil || theirs.Version >= top.Version || !loop.Sleep(ctx, s.Process, 20*time.Millisecond) {
				break
			}
		}
	}
}

// checkSpare refuses to bar a node, if one is named, whose disk some group may need. The code has clients wait out an election.
func (s Service) checkSpare(ctx context.Context, id uint32) error {
	if id == 0 {
		return nil
	}
	if groups := topology.GroupsNeeding(s.clusterStatus(ctx, &api.StatusRequest{}), id); len(groups) > 0 {
		return status.Errorf(codes.Unavailable, "nothing was changed, since the groups %v may need node %d's disk", groups, id)
	}
	return nil
}

// survivesAlone reports whether accepting loss has left this node the metadata
// group's only voter, with no other node of its placement in reach.
func (s Service) survivesAlone() bool {
	h := s.Replicas.Get(topology.MetadataGroup(s.Layout.Get()))
	if h == nil || slices.ContainsFunc(s.Layout.Get().Metadata.Nodes, func(id uint32) bool { return id != s.ID && s.Mesh.Alive(id) }) {
		return false
	}
	g, self := h.Replica.Status(), replica.NodeID(s.ID)
	return g.Leader == self && !g.Leading && slices.Equal(g.Voters, []replica.NodeID{self})
}

// changeAlone changes the topology outside the log. A lone voter commits nothing
// until it has a second, and could otherwise never name one. No other node can
// be changing the topology, and the next entry carries this change with it.
func (s Service) changeAlone(command *commandpb.Command) (*api.Topology, error) {
	code := codes.Unavailable
	next, err := s.Layout.Rewrite(func(now *api.Topology) (*api.Topology, error) {
		next, err := topology.Next(now, commandpb.Encode(command))
		if err != nil {
			code = codes.FailedPrecondition
		} else if newcomer := command.GetChange().GetReplace().GetNew(); newcomer != nil && next != now && !slices.Contains(next.Metadata.Nodes, newcomer.Id) {
			// Whichever node it replaces, it must be the second voter.
			size := topology.SizeOf(next.Metadata)
			others := slices.DeleteFunc(next.Metadata.Nodes, func(id uint32) bool { return id == s.ID })
			next.Metadata.Nodes = append([]uint32{s.ID, newcomer.Id}, others[:min(len(others), size-2)]...)
		}
		return next, err
	})
	if err != nil {
		return nil, status.Error(code, err.Error())
	}
	return next, nil
}

// Vouch passes the operator's word to each node that it is about, once all of them answer.
func (s Service) Vouch(ctx context.Context, r *api.VouchRequest) (*api.VouchResponse, error) {
	clients := map[uint32]peerpb.PeerClient{}
	for _, id := range r.Nodes {
		if topology.Find(s.Layout.Get(), id) == nil {
			return nil, status.Errorf(codes.InvalidArgument, "there is no node %d", id)
		}
		peer, err := s.Peers.Client(id)
		if err != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "node %d: %s", id, status.Convert(err).Message())
		}
		clients[id] = peer
	}
	for _, id := range r.Nodes {
		if _, err := clients[id].Vouch(ctx, &api.VouchRequest{}); err != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "node %d: %s", id, status.Convert(err).Message())
		}
	}
	return &api.VouchResponse{}, nil
}

// Vouch implements peerpb.PeerServer.
func (p PeerService) Vouch(context.Context, *api.VouchRequest) (*api.VouchResponse, error) {
	p.Logger.Warn("an operator says that this node's disk has lost nothing")
	for h := range p.Replicas.All() {
		h.Replica.Vouch()
	}
	return &api.VouchResponse{}, nil
}
