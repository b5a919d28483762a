package admin

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/server/peers"
)

// readState runs read on the goroutine that owns a current replica's state.
func readState[T any](ctx context.Context, p PeerService, number uint32, read func(*shard.State) *T) (*T, error) {
	const patience = 2 * time.Second
	s, err := p.Replicas.Current(number)
	if err != nil {
		return nil, err
	}
	var result *T
	done := make(chan struct{})
	if !s.Visit(func(state *shard.State) { result = read(state); close(done) }) || !p.Process.Wait(ctx, done, patience) {
		return nil, status.Errorf(codes.Unavailable, "shard %d is busy on node %d", number, p.ID)
	}
	return result, nil
}

// GetAccounts implements api.AdminServer.
func (s Service) GetAccounts(ctx context.Context, r *api.AccountsRequest) (*api.Accounts, error) {
	all, err := s.sumAccounts(ctx, r.SinceDay, r.UntilDay)
	if err != nil {
		return nil, err
	}
	all.UntilDay = r.UntilDay
	// Shards merge their days at different times, and all must start at one.
	if r.SplitsMerged(all.DaysFrom) {
		later, err := s.sumAccounts(ctx, all.DaysFrom, r.UntilDay)
		if err != nil {
			return nil, err
		}
		all.Days, all.Types = later.Days, later.Types
	}
	if r.SplitsMerged(all.StationsFrom) {
		later, err := s.sumAccounts(ctx, all.StationsFrom, r.UntilDay)
		if err != nil {
			return nil, err
		}
		all.Stations = later.Stations
	}
	return all, nil
}

func (s Service) sumAccounts(ctx context.Context, sinceDay, untilDay uint32) (*api.Accounts, error) {
	const atOnce = 4
	var mu sync.Mutex
	sum := newAccountSum()
	calls, ctx := loop.WithGroup(ctx, s.Process)
	for first := range uint32(atOnce) {
		calls.Try(func() error {
			for number := first; number < uint32(s.Shards); number += atOnce {
				part, err := peers.AskLeader(ctx, s.Peers, number, control.PeerClient.GetShardAccounts, &control.ShardAccountsRequest{Shard: number, SinceDay: sinceDay, UntilDay: untilDay})
				if err != nil {
					return err
				}
				if part.UntilDay != untilDay {
					return status.Error(codes.FailedPrecondition, "a report can have a last day once every node runs this release")
				}
				mu.Lock()
				sum.add(part)
				mu.Unlock()
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return sum.accounts(), nil
}

// GetShardAccounts implements control.PeerServer.
func (p PeerService) GetShardAccounts(ctx context.Context, r *control.ShardAccountsRequest) (*api.Accounts, error) {
	all, err := readState(ctx, p, r.Shard, func(s *shard.State) *api.Accounts {
		return s.Accounts(&api.AccountsRequest{SinceDay: r.SinceDay, UntilDay: r.UntilDay})
	})
	if err != nil {
		return nil, err
	}
	sum := newAccountSum().add(all).accounts()
	sum.UntilDay = all.UntilDay
	return sum, nil
}
