// Package peers calls the control service of any node, this one included.
package peers

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/node/routing"
)

// Peers is a node's way to call the others.
type Peers struct {
	Self    uint32
	Process loop.Process
	Mesh    *mesh.Mesh
	Router  *routing.Router
	// Connect returns a peer's service. epoch changes when the mesh has had to connect again.
	Connect func(peer, epoch uint32) (peerpb.PeerClient, error)
	// Own is this node's service.
	Own peerpb.PeerServer
}

// Client returns a node's service, which may be this node's own.
func (p *Peers) Client(id uint32) (peerpb.PeerClient, error) {
	if id == p.Self {
		return peerpb.NewPeerClient(direct{server: p.Own}), nil
	}
	if !p.Mesh.Alive(id) {
		return nil, p.unheard()
	}
	return p.Connect(id, p.Mesh.Epoch(id))
}

func (p *Peers) unheard() error {
	return status.Errorf(codes.Unavailable, "node %d gets no answer from it", p.Self)
}

// Method is one of peerpb.PeerClient's.
type Method[Request, Reply any] = func(peerpb.PeerClient, context.Context, Request, ...grpc.CallOption) (*Reply, error)

// Ask calls a node, for a bounded time.
func Ask[Request, Reply any](ctx context.Context, p *Peers, id uint32, method Method[Request, Reply], request Request) (*Reply, error) {
	const patience = 5 * time.Second
	peer, err := p.Client(id)
	if err != nil {
		return nil, err
	}
	ctx, cancel := p.Process.WithTimeout(ctx, patience)
	defer cancel()
	return method(peer, ctx, request)
}

// CheckShard returns a gRPC status unless this node knows of a shard. A caller may have heard of a
// child before this node has, so only the metadata group's leader can say that there is no such shard.
func (p *Peers) CheckShard(ctx context.Context, number uint32) error {
	known := p.Router.Shards().Map
	if known.Has(int(number)) {
		return nil
	}
	newest, err := Ask(ctx, p, p.Router.Leader(known.First()).Node, peerpb.PeerClient.GetTopology, &api.GetTopologyRequest{})
	if shards := shardmap.Of(newest); err == nil && !shards.Has(int(number)) {
		return status.Errorf(codes.InvalidArgument, "there is no shard %d: the cluster has %d", number, len(shards.All()))
	}
	return status.Errorf(codes.Unavailable, "node %d has not heard of shard %d", p.Self, number)
}

// AskLeader calls the leader of a shard.
func AskLeader[Request, Reply any](ctx context.Context, p *Peers, number uint32, method Method[Request, Reply], request Request) (*Reply, error) {
	if err := p.CheckShard(ctx, number); err != nil {
		return nil, err
	}
	leader := p.Router.Leader(int(number)).Node
	if leader == 0 {
		return nil, status.Errorf(codes.Unavailable, "shard %d has no leader", number)
	}
	peer, err := p.Client(leader)
	if err != nil {
		return nil, err
	}
	return method(peer, ctx, request)
}

// FullestModels returns the fullest models that a peer has.
func (p *Peers) FullestModels(ctx context.Context) (fullest []byte, err error) {
	const ask = 2
	ctx, cancel := p.Process.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	answers := 0
	for _, id := range slices.Sorted(maps.Keys(p.Router.Alive())) {
		peer, err := p.Client(id)
		if err != nil || answers == ask {
			continue
		}
		if models, err := peer.GetModels(ctx, &peerpb.GetModelsRequest{}); err == nil {
			answers++
			if len(models.Saved) > len(fullest) {
				fullest = models.Saved
			}
		}
	}
	if answers == 0 {
		return nil, errors.New("no peer has given its models")
	}
	return fullest, nil
}
