package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/meters/registry"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/envelope"
)

// EraseMeters implements api.AdminServer.
func (s Service) EraseMeters(ctx context.Context, r *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
	sparesLater, err := settleErasure(r, s.Layout.Get(), s.Process.Wall())
	if err != nil {
		return nil, err
	}
	var record *backuppb.ErasureRecord
	erasing := registry.Erasing{SparesLater: sparesLater, OnWithheld: func(applied *backuppb.ErasureRecord) {
		record = applied
		record.UnixMs = cmp.Or(record.UnixMs, s.Process.Wall().UnixMilli())
	}}
	if s.Layout.Get().Backups != nil { // it is recorded again afterwards, since a backup that begins in between may lack some of it
		erasing.BeforeIDsGo = func(goesOn func(context.Context)) error {
			waiting, stop := context.WithCancel(ctx)
			defer stop()
			s.Process.Go(func() {
				for loop.Sleep(waiting, s.Process, registry.GoesOnEvery) {
					goesOn(waiting)
				}
			})
			return s.recordErasure(ctx, record)
		}
	}
	response, err := underTicket(s, r.Ticket, func(g registry.Registry) (*api.RemoveMetersResponse, error) {
		g.Reached, g.Erasing = s.reached, erasing
		return g.EraseMeters(ctx, r)
	})
	if err != nil {
		return nil, err
	}
	cluster, err := s.awaitReplicas(ctx)
	if err != nil {
		return nil, err
	}
	s.askGoBetweens(ctx, &api.StatusRequest{}, cluster.Nodes)
	response.UnreachedNodes, response.SilentNodes = Unerased(cluster)
	return response, s.recordErasure(ctx, record)
}

// recordErasure must follow awaitReplicas, unless the call records it again. A backup that begins after it is taken to have the erasure, from whichever replica it comes.
func (s Service) recordErasure(ctx context.Context, record *backuppb.ErasureRecord) error {
	backups := s.Layout.Get().Backups
	if backups == nil {
		return nil
	}
	sealed, err := envelope.Seal(commandpb.Encode(record), backups.Recipient)
	if err == nil && !s.unrecorded.await(ctx, s.Process, sealed) {
		err = errors.New("'reweave backups run' has not recorded it beside the backups. Start that, or read its log")
	}
	if err != nil {
		return status.Errorf(codes.FailedPrecondition, "the erasure is incomplete, and a restore would undo it: %v. Then erase the meters again", err)
	}
	return nil
}

// Unerased returns the nodes on which an erasure is incomplete, as api.RemoveMetersResponse describes them.
func Unerased(cluster *api.ClusterStatus) (unreached, silent []uint32) {
	// Only a shard's term shows a loss that release 0.5 accepted.
	overruled := topology.FollowsLoss(cluster.Topology) || slices.ContainsFunc(cluster.Nodes, func(n *api.NodeStatus) bool {
		return slices.ContainsFunc(n.Replicas, func(r *api.ReplicaStatus) bool { return consensus.Lineage(r.Term) != 0 })
	})
	for _, node := range cluster.Nodes {
		if node.Error != "" {
			silent = append(silent, node.Id)
		}
		if node.Error != "" && overruled || slices.ContainsFunc(node.Alerts, hosted.EscapesErasure) {
			unreached = append(unreached, node.Id)
		}
	}
	return unreached, silent
}

// DiscardSetAside implements api.AdminServer.
func (s Service) DiscardSetAside(ctx context.Context, r *api.DiscardSetAsideRequest) (*api.DiscardSetAsideResponse, error) {
	if topology.Find(s.Layout.Get(), r.Node) == nil {
		return nil, status.Errorf(codes.InvalidArgument, "there is no node %d", r.Node)
	}
	peer, err := s.Peers.Client(r.Node)
	if err != nil {
		return nil, err
	}
	return peer.DiscardSetAside(ctx, r)
}

// DiscardSetAside implements peerpb.PeerServer. Only a node that is ready knows the children of all its shards.
func (p PeerService) DiscardSetAside(ctx context.Context, _ *api.DiscardSetAsideRequest) (*api.DiscardSetAsideResponse, error) {
	if err := p.refreshTopology(ctx); err != nil {
		return nil, err
	}
	// Until another replica leads, what this node has set aside may be all that is left of a shard.
	if slices.ContainsFunc(p.Router.Map().Live(), func(shard int) bool { return !p.Router.Reachable(shard) }) {
		return nil, status.Errorf(codes.FailedPrecondition, "nothing was deleted, since a shard has no leader, and node %d may have set its last copy aside: "+
			"start the other nodes, and repeat this once `reweave status` shows a leader for each", p.ID)
	}
	discard := hosted.DiscardSetAside
	if !p.Assessment().Ready { // it may need the room before it can be
		discard = hosted.DiscardSnapshots
	}
	p.Logger.Warn("an operator discards what accepted losses have set aside")
	if err := discard(p.Replicas); err != nil {
		return nil, status.Errorf(codes.Unavailable, "node %d: %v", p.ID, err)
	}
	return &api.DiscardSetAsideResponse{}, nil
}

// awaitReplicas returns a status once no replica serves readers without having applied what is committed now.
// One that does not catch up, or cannot be asked, has ended its streams by the time that this stops waiting for it.
func (s Service) awaitReplicas(ctx context.Context) (*api.ClusterStatus, error) {
	const patience = 3 * timing.OutOfTouch
	var committed map[uint32]uint64
	// A replica's status may be a tick old, so the first that is sure to know of the erasure comes after that.
	for began, rest := s.Process.Now(), 2*timing.Tick; loop.Sleep(ctx, s.Process, rest); rest = timing.Tick {
		behind, cluster := false, s.clusterStatus(ctx, &api.StatusRequest{})
		if committed == nil {
			committed = lastIndexes(cluster.Nodes)
		}
		for _, node := range cluster.Nodes {
			behind = behind || node.Error != "" || slices.ContainsFunc(node.Replicas, func(r *api.ReplicaStatus) bool { return r.Applied < committed[r.Group] })
		}
		if !behind || s.Process.Now()-began >= patience {
			return cluster, nil
		}
	}
	return nil, status.FromContextError(ctx.Err()).Err()
}

// lastIndexes returns the end of each group's longest log.
func lastIndexes(nodes []*api.NodeStatus) map[uint32]uint64 {
	last := map[uint32]uint64{}
	for _, node := range nodes {
		for _, r := range node.Replicas {
			last[r.Group] = max(last[r.Group], r.LastIndex)
		}
	}
	return last
}
