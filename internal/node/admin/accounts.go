package admin

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/stats"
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
	all, err := s.sumAccounts(ctx, r)
	if err != nil {
		return nil, err
	}
	all.UntilDay = r.UntilDay
	// Shards merge their days at different times, and all must start at one.
	if r.SplitsMerged(all.DaysFrom) {
		known, first, err := s.sumSince(ctx, r, all.DaysFrom)
		if err != nil {
			return nil, err
		}
		all.Days, all.Types, all.DaysFrom, all.DaysSince = known.Days, known.Types, first, laterThanAsked(r, first)
	}
	if r.SplitsMerged(all.StationsFrom) {
		known, first, err := s.sumSince(ctx, r, all.StationsFrom)
		if err != nil {
			return nil, err
		}
		all.Stations, all.StationsFrom, all.StationsSince = known.Stations, first, laterThanAsked(r, first)
	}
	return all, nil
}

func laterThanAsked(r *api.AccountsRequest, first uint32) uint32 {
	if first > r.SinceDay {
		return first
	}
	return 0
}

func (s Service) sumAccounts(ctx context.Context, r *api.AccountsRequest) (*api.Accounts, error) {
	const atOnce = 4
	var mu sync.Mutex
	var silent uint64
	sum := newAccountSum()
	calls, ctx := loop.WithGroup(ctx, s.Process)
	shards := s.Router.Shards().Map // a sealed one keeps its accounts, from which its children's may take something back
	for first := range atOnce {
		calls.Try(func() error {
			for i := first; i < len(shards.All()); i += atOnce {
				number := uint32(shards.All()[i])
				part, err := peers.AskLeader(ctx, s.Peers, number, peerpb.PeerClient.GetShardAccounts,
					&peerpb.ShardAccountsRequest{Shard: number, SinceDay: r.SinceDay, UntilDay: r.UntilDay, SilentSinceDay: r.SilentSinceDay, Sealed: shards.Sealed(int(number))})
				if err != nil {
					return err
				}
				mu.Lock()
				sum.add(part)
				silent += part.GetSilentMeters()
				mu.Unlock()
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	all := sum.accounts()
	if r.SilentSinceDay > 0 {
		all.SilentMeters = &silent
	}
	return all, nil
}

// GetShardAccounts implements peerpb.PeerServer.
func (p PeerService) GetShardAccounts(ctx context.Context, r *peerpb.ShardAccountsRequest) (*api.Accounts, error) {
	request := &api.AccountsRequest{SinceDay: r.SinceDay, UntilDay: r.UntilDay, SilentSinceDay: r.SilentSinceDay}
	// What silent meters owe is worked out a stretch at a time, so as not to hold up the shard.
	overdue := stats.NewOverdue(request, p.Process.Wall().UnixMilli())
	var all *api.Accounts
	sealed := false
	for all == nil {
		var err error
		all, err = readState(ctx, p, r.Shard, func(s *shard.State) *api.Accounts {
			if !s.SurveyOverdue(overdue) {
				return nil
			}
			sealed = s.Children() != nil
			return s.Accounts(request)
		})
		if err != nil {
			return nil, err
		}
	}
	if sealed && !r.Sealed {
		return nil, errJustSplit(codes.Unavailable, r.Shard)
	}
	owed := overdue.Accounts()
	sum := newAccountSum().add(all).add(owed).accounts()
	sum.UntilDay, sum.SilentMeters = all.UntilDay, owed.SilentMeters
	return sum, nil
}
