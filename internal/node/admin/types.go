package admin

import (
	"context"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/record"
)

// TypesOf returns the type that each of some sessions has, in whichever shard it is now.
func (n *Node) TypesOf(ctx context.Context, origins []record.Origin) ([]string, error) {
	shards, requests, places := n.Router.Shards().Map, map[int]*peerpb.TypesRequest{}, map[uint32][]int{}
	for i, o := range origins {
		live := shards.OfAddr(o.Addr.NwkAddr())
		if requests[live] == nil {
			requests[live] = &peerpb.TypesRequest{Shard: uint32(live)}
		}
		requests[live].Origins = append(requests[live].Origins, &peerpb.Origin{DevEui: o.EUI, Session: o.Session, DevAddr: uint32(o.Addr)})
		places[uint32(live)] = append(places[uint32(live)], i)
	}
	all := make([]string, len(origins))
	for _, request := range inOrderOfKeys(requests) {
		found, err := PeerService{Node: n}.GetTypes(ctx, request)
		if err != nil { // most often because this node lacks the shard
			found, err = peers.AskLeader(ctx, n.Peers, request.Shard, peerpb.PeerClient.GetTypes, request)
		}
		if err != nil {
			return nil, err
		}
		for i, name := range found.Types {
			all[places[request.Shard][i]] = name
		}
	}
	return all, nil
}

// GetTypes implements peerpb.PeerServer.
func (p PeerService) GetTypes(ctx context.Context, r *peerpb.TypesRequest) (*peerpb.Types, error) {
	origins := make([]record.Origin, len(r.Origins))
	for i, o := range r.Origins {
		origins[i] = record.Origin{EUI: o.GetDevEui(), Session: o.GetSession(), Addr: frame.DevAddr(o.GetDevAddr())}
	}
	return readLive(ctx, p, r.Shard, func(s *shard.State) *peerpb.Types { return &peerpb.Types{Types: s.TypesOf(origins)} })
}

// readLive is readState for what only a shard with its meters can answer.
func readLive[T any](ctx context.Context, p PeerService, number uint32, read func(*shard.State) *T) (*T, error) {
	result, err := readState(ctx, p, number, func(s *shard.State) *T {
		if s.Children() != nil {
			return nil
		}
		return read(s)
	})
	if err == nil && result == nil {
		err = errJustSplit(codes.Unavailable, number)
	}
	return result, err
}
