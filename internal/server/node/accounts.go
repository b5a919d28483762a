package node

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/loop"
)

// askLeader calls the leader of a shard.
func askLeader[Request, Reply any](ctx context.Context, n *Node, number uint32,
	method func(control.PeerClient, context.Context, Request, ...grpc.CallOption) (*Reply, error), request Request,
) (*Reply, error) {
	if uint64(number) >= uint64(n.shards) {
		return nil, status.Errorf(codes.InvalidArgument, "there is no shard %d", number)
	}
	leader := n.router.Leader(int(number)).Node
	if leader == 0 {
		return nil, status.Errorf(codes.Unavailable, "shard %d has no leader", number)
	}
	peer, err := n.peer(leader)
	if err != nil {
		return nil, err
	}
	reply, err := method(peer, ctx, request)
	if status.Code(err) == codes.Unimplemented {
		return nil, status.Errorf(codes.FailedPrecondition, "node %d has yet to be upgraded", leader)
	}
	return reply, err
}

// readState runs read on the goroutine that owns a current replica's state.
func readState[T any](ctx context.Context, n *Node, number uint32, read func(*shard.State) *T) (*T, error) {
	const patience = 2 * time.Second
	s, err := n.replicaOf(number)
	if err != nil {
		return nil, err
	}
	var result *T
	done := make(chan struct{})
	if !s.group.Do(func() { result = read(s.state); close(done) }) || !n.Process.Wait(ctx, done, patience) {
		return nil, status.Errorf(codes.Unavailable, "shard %d is busy on node %d", number, n.ID)
	}
	return result, nil
}

// accountSum adds up accounts.
type accountSum struct {
	days                   map[uint32]*api.DayAccount
	types                  map[string]*api.TypeAccount
	stations               map[uint64]*api.StationAccount
	daysFrom, stationsFrom uint32
}

func newAccountSum() *accountSum {
	return &accountSum{days: map[uint32]*api.DayAccount{}, types: map[string]*api.TypeAccount{}, stations: map[uint64]*api.StationAccount{}}
}

// addAccount takes over the first account for each key, and returns that one.
func addAccount[K comparable, A interface{ GetTally() *api.Tally }](sums map[K]A, key K, a A) A {
	sum, known := sums[key]
	if !known {
		sums[key] = a
		return a
	}
	sum.GetTally().Add(a.GetTally())
	return sum
}

func (s *accountSum) add(part *api.Accounts) *accountSum {
	for _, a := range part.Days {
		addAccount(s.days, a.Day, a)
	}
	for _, a := range part.Types {
		addAccount(s.types, a.Type, a)
	}
	for _, a := range part.Stations {
		sum := addAccount(s.stations, a.Station, a)
		sum.LastReadingUnix = max(sum.LastReadingUnix, a.LastReadingUnix)
	}
	s.daysFrom, s.stationsFrom = max(s.daysFrom, part.DaysFrom), max(s.stationsFrom, part.StationsFrom)
	return s
}

func inOrderOfKeys[K cmp.Ordered, V any](m map[K]V) (values []V) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[key])
	}
	return values
}

func (s *accountSum) accounts() *api.Accounts {
	// A day that some shards have merged would be short.
	for _, a := range inOrderOfKeys(s.days) {
		if a.Day != 0 && a.Day < s.daysFrom {
			delete(s.days, a.Day)
			a.Day = 0
			addAccount(s.days, 0, a)
		}
	}
	return &api.Accounts{
		Days: inOrderOfKeys(s.days), Types: inOrderOfKeys(s.types), Stations: inOrderOfKeys(s.stations),
		DaysFrom: s.daysFrom, StationsFrom: s.stationsFrom,
	}
}

func (s adminService) GetAccounts(ctx context.Context, r *api.AccountsRequest) (*api.Accounts, error) {
	if !s.n.raised() {
		return nil, status.Error(codes.FailedPrecondition, "accounts are kept once every node is upgraded")
	}
	all, err := s.n.sumAccounts(ctx, r.SinceDay)
	if err != nil || r.SinceDay == 0 {
		return all, err
	}
	// Shards merge their days at different times, and all must start at one.
	if all.DaysFrom > r.SinceDay {
		later, err := s.n.sumAccounts(ctx, all.DaysFrom)
		if err != nil {
			return nil, err
		}
		all.Days, all.Types = later.Days, later.Types
	}
	if all.StationsFrom > r.SinceDay {
		later, err := s.n.sumAccounts(ctx, all.StationsFrom)
		if err != nil {
			return nil, err
		}
		all.Stations = later.Stations
	}
	return all, nil
}

func (n *Node) sumAccounts(ctx context.Context, sinceDay uint32) (*api.Accounts, error) {
	const atOnce = 4
	var mu sync.Mutex
	sum := newAccountSum()
	calls, ctx := loop.WithGroup(ctx, n.Process)
	for first := range uint32(atOnce) {
		calls.Try(func() error {
			for number := first; number < uint32(n.shards); number += atOnce {
				part, err := askLeader(ctx, n, number, control.PeerClient.GetShardAccounts, &control.ShardAccountsRequest{Shard: number, SinceDay: sinceDay})
				if err != nil {
					return err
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

func (p peerService) GetShardAccounts(ctx context.Context, r *control.ShardAccountsRequest) (*api.Accounts, error) {
	all, err := readState(ctx, p.n, r.Shard, func(s *shard.State) *api.Accounts { return s.Accounts(r.SinceDay) })
	if err != nil {
		return nil, err
	}
	return newAccountSum().add(all).accounts(), nil
}

func (c selfClient) GetShardAccounts(ctx context.Context, r *control.ShardAccountsRequest, _ ...grpc.CallOption) (*api.Accounts, error) {
	return c.service.GetShardAccounts(ctx, r)
}

func (s adminService) ListMeters(ctx context.Context, r *api.ListMetersRequest) (*api.MeterPage, error) {
	return askLeader(ctx, s.n, r.Shard, control.PeerClient.ListSessions, r)
}

func (p peerService) ListSessions(ctx context.Context, r *api.ListMetersRequest) (*api.MeterPage, error) {
	return readState(ctx, p.n, r.Shard, func(s *shard.State) *api.MeterPage { return s.ListSessions(r) })
}

func (c selfClient) ListSessions(ctx context.Context, r *api.ListMetersRequest, _ ...grpc.CallOption) (*api.MeterPage, error) {
	return c.service.ListSessions(ctx, r)
}
