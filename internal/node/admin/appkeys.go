package admin

import (
	"context"
	"encoding/hex"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func (s Service) logAppKeyChange(c *commandpb.AppKeyChange) {
	s.Logger.Warn("a meter's AppSKey was changed: if the old one was wrong, 'reweave meters correct' decrypts its readings again",
		"dev_eui", frame.EUI64(c.Ref.GetDevEui()), "session", frame.EUI64(c.Session),
		"old_fingerprint", hex.EncodeToString(c.OldFingerprint), "new_fingerprint", hex.EncodeToString(c.NewFingerprint))
}

// CorrectReadings implements api.AdminServer.
func (s Service) CorrectReadings(ctx context.Context, r *api.CorrectReadingsRequest) (*api.Corrections, error) {
	if len(r.Readings) > api.MaxCorrected {
		return nil, status.Errorf(codes.InvalidArgument, "a call may bring at most %d readings", api.MaxCorrected)
	}
	if err := s.Peers.CheckShard(ctx, r.Shard); err != nil {
		return nil, err
	}
	// The keys for a sealed shard's readings are with its descendants.
	shards, byShard := s.Router.Shards().Map, map[int]*api.CorrectReadingsRequest{}
	for _, reading := range r.Readings {
		live := shards.OfAddr(frame.DevAddr(reading.GetDevAddr()).NwkAddr())
		switch {
		case slices.Contains(shards.Children(live), int(r.Shard)):
			return nil, errJustSplit(codes.Unavailable, uint32(live))
		case !slices.Contains(shards.Lineage(live), int(r.Shard)):
			return nil, status.Errorf(codes.InvalidArgument, "the readings are not all of shard %d", r.Shard)
		case byShard[live] == nil:
			byShard[live] = &api.CorrectReadingsRequest{Shard: uint32(live)}
		}
		byShard[live].Readings = append(byShard[live].Readings, reading)
	}
	all := &api.Corrections{}
	for _, request := range inOrderOfKeys(byShard) {
		// A leader that has just been replaced may have an old key. A command that commits shows who leads now.
		if _, err := s.Router.Execute(ctx, int(request.Shard), &commandpb.Command{Op: &commandpb.Command_Ends{Ends: true}}); err != nil {
			return nil, err
		}
		part, err := peers.AskLeader(ctx, s.Peers, request.Shard, peerpb.PeerClient.DecryptAgain, request)
		if err != nil {
			return nil, err
		}
		all.Readings, all.Keyless = append(all.Readings, part.Readings...), all.Keyless+part.Keyless
	}
	return all, nil
}

// DecryptAgain implements peerpb.PeerServer. The shard is held up only while the keys are looked up.
func (p PeerService) DecryptAgain(ctx context.Context, r *api.CorrectReadingsRequest) (*api.Corrections, error) {
	keys, err := readLive(ctx, p, r.Shard, func(s *shard.State) *shard.AppKeys { return new(s.AppKeysFor(r.Readings)) })
	if err != nil {
		return nil, err
	}
	return keys.Correct(r.Readings, p.FleetKey), nil
}
