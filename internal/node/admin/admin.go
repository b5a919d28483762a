// Package admin has a node's services for operators, and those by which the nodes help one another answer.
package admin

import (
	"context"
	"log/slog"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/daybook"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/node/layout"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/node/predictor"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/node/secondpass"
)

// Node is the parts of a node that its services use.
type Node struct {
	ID      uint32
	Format  *frame.Format
	Process loop.Process
	Logger  *slog.Logger
	// FleetKey, unless it is nil, checks the tags of conformant meters.
	FleetKey *frame.FleetKey

	Layout     *layout.Layout
	Mesh       *mesh.Mesh
	Router     *routing.Router
	Peers      *peers.Peers
	Intake     *intake.Intake
	Predictor  *predictor.Predictor
	Replicas   *hosted.Set
	Days       *daybook.Book
	SecondPass *secondpass.Worker
	// Assessment returns the node's latest judgement of itself.
	Assessment func() *fitness.Assessment
	// PlacementAlerts says why silent nodes keep their replicas.
	PlacementAlerts func() []string
	// ReadersMissingSplits names those that a split would stop.
	ReadersMissingSplits func() []string
	// Forwarders returns those that the node hears.
	Forwarders func() []*api.Forwarder
	// Memory is all that the machine has, or 0.
	Memory uint64
	// SpareMemory returns how much more the node could keep in memory, or nil if that is unknown.
	SpareMemory func() *uint64
	// MostReplicas returns how many its memory has room for, or 0 if that is unknown.
	MostReplicas func() uint32
	// Describe adds what there is to say of credentials, and of the node's earlier runs, to its status.
	Describe func(*api.StatusRequest, *api.NodeStatus)

	unrecorded unrecordedErasures
}

// Service answers operators, for the whole cluster.
type Service struct {
	api.UnimplementedAdminServer
	*Node
}

// PeerService answers the other nodes, for this one.
type PeerService struct {
	peerpb.UnimplementedPeerServer
	*Node
}

// BackupService gives out whole shards, keys and all.
type BackupService struct {
	backuppb.UnimplementedBackupServer
	*Node
}

// GetBlocks implements peerpb.PeerServer.
func (p PeerService) GetBlocks(_ context.Context, r *peerpb.BlocksRequest) (*peerpb.Blocks, error) {
	return hosted.Blocks(p.Replicas, r)
}

// GetTombstones implements peerpb.PeerServer.
func (p PeerService) GetTombstones(_ context.Context, r *peerpb.TombstonesRequest) (*peerpb.Blocks, error) {
	return hosted.Tombstones(p.Replicas, r)
}

// GetNeeded implements peerpb.PeerServer.
func (p PeerService) GetNeeded(_ context.Context, r *peerpb.Replica) (*peerpb.Needed, error) {
	return hosted.Needed(p.Replicas, r)
}

// GetModels implements peerpb.PeerServer.
func (p PeerService) GetModels(context.Context, *peerpb.GetModelsRequest) (*peerpb.Models, error) {
	saved, err := p.Predictor.Models.MarshalBinary()
	return &peerpb.Models{Saved: saved}, err
}

// GetTopology implements peerpb.PeerServer.
func (p PeerService) GetTopology(context.Context, *api.GetTopologyRequest) (*api.Topology, error) {
	return p.Layout.Get(), nil
}
