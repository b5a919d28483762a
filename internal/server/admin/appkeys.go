package admin

import (
	"context"
	"encoding/hex"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/server/peers"
)

func (s Service) logAppKeyChange(c *control.AppKeyChange) {
	s.Logger.Warn("a meter's AppSKey was changed: if the old one was wrong, 'reweave meters correct' decrypts its readings again",
		"dev_eui", frame.EUI64(c.Ref.GetDevEui()), "session", frame.EUI64(c.Session),
		"old_fingerprint", hex.EncodeToString(c.OldFingerprint), "new_fingerprint", hex.EncodeToString(c.NewFingerprint))
}

// CorrectReadings implements api.AdminServer.
func (s Service) CorrectReadings(ctx context.Context, r *api.CorrectReadingsRequest) (*api.Corrections, error) {
	elsewhere := func(reading *api.Reading) bool {
		return shard.OfAddr(frame.DevAddr(reading.GetDevAddr()).NwkAddr(), s.Shards) != int(r.Shard)
	}
	switch {
	case len(r.Readings) > api.MaxCorrected:
		return nil, status.Errorf(codes.InvalidArgument, "a call may bring at most %d readings", api.MaxCorrected)
	case uint64(r.Shard) >= uint64(s.Shards) || slices.ContainsFunc(r.Readings, elsewhere):
		return nil, status.Errorf(codes.InvalidArgument, "the readings are not all of shard %d", r.Shard)
	}
	return peers.AskLeader(ctx, s.Peers, r.Shard, control.PeerClient.DecryptAgain, r)
}

// DecryptAgain implements control.PeerServer. The shard is held up only while the keys are looked up.
func (p PeerService) DecryptAgain(ctx context.Context, r *api.CorrectReadingsRequest) (*api.Corrections, error) {
	keys, err := readState(ctx, p, r.Shard, func(s *shard.State) *shard.AppKeys { return new(s.AppKeysFor(r.Readings)) })
	if err != nil {
		return nil, err
	}
	return keys.Correct(r.Readings), nil
}
