package admin

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/daybook"
)

// KeepDays copies each past day's accounts into the node's day book, before the shards merge that day with the older ones.
func (n *Node) KeepDays(ctx context.Context) {
	const every, soonest = time.Hour, 2 * time.Second
	for pause := soonest; loop.Sleep(ctx, n.Process, pause); {
		if err := errors.Join(n.fetchDays(ctx), n.sumDays(ctx), n.Days.Trim()); err != nil {
			n.Logger.Debug("cannot bring the day book up to date", "error", err)
			pause = min(2*pause, every)
		} else {
			pause = every
		}
	}
}

// fetchDays takes from the other nodes what they summed while this one was away, or before it had its disk.
func (n *Node) fetchDays(ctx context.Context) (failed error) {
	for _, node := range topology.Active(n.Layout.Get()) {
		if node.Id != n.ID {
			failed = errors.Join(failed, n.fetchDaysFrom(ctx, node.Id))
		}
	}
	return failed
}

func (n *Node) fetchDaysFrom(ctx context.Context, node uint32) error {
	ctx, cancel := n.Process.WithTimeout(ctx, time.Minute)
	defer cancel()
	peer, err := n.Peers.Client(node)
	if err != nil {
		return err
	}
	theirs, err := peer.ListDays(ctx, &peerpb.ListDaysRequest{})
	if err != nil {
		return err
	}
	own, err := n.Days.List()
	if err != nil {
		return err
	}
	for _, day := range slices.Sorted(maps.Keys(theirs.AsOfUnixMs)) {
		if own.AsOfUnixMs[day] >= theirs.AsOfUnixMs[day] {
			continue
		}
		d, err := peer.GetDay(ctx, &peerpb.DayRequest{Day: day})
		if err == nil {
			err = n.Days.Put(d)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sumDays sums the past days that every shard still has apart, if they have changed. A station's backlog can change one that is weeks old.
func (n *Node) sumDays(ctx context.Context) error {
	s, today := Service{Node: n}, api.DayOf(n.Process.Wall().UnixMilli())
	recent, err := s.sumAccounts(ctx, &api.AccountsRequest{SinceDay: today - min(today, daybook.KeptDays)})
	if err != nil || len(recent.Days) == 0 {
		return err
	}
	totals := map[uint32]*api.Tally{}
	for _, a := range recent.Days {
		totals[a.Day] = a.Tally
	}
	for day := max(recent.Days[0].Day, recent.DaysFrom, recent.StationsFrom, 1); day < today; day++ {
		if stored, err := n.Days.Get(day); err != nil {
			return err
		} else if stored != nil && proto.Equal(totalOf(stored), totals[day]) {
			continue
		}
		asOf := n.Process.Wall().UnixMilli()
		accounts, err := s.sumAccounts(ctx, &api.AccountsRequest{SinceDay: day, UntilDay: day})
		if err == nil && max(accounts.DaysFrom, accounts.StationsFrom) <= day { // no shard has merged it meanwhile
			err = n.Days.Put(&peerpb.Day{Day: day, AsOfUnixMs: asOf, Accounts: accounts})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// totalOf returns nil for a day with no readings.
func totalOf(d *peerpb.Day) *api.Tally {
	if days := d.Accounts.GetDays(); len(days) > 0 {
		return days[0].Tally
	}
	return nil
}

// sumSince is for a request that starts among the days before from, which shards have merged. It takes those from
// the day book, as far back as that has every one, and returns the first day that it has counted.
func (s Service) sumSince(ctx context.Context, r *api.AccountsRequest, from uint32) (_ *api.Accounts, first uint32, _ error) {
	later, err := s.sumAccounts(ctx, &api.AccountsRequest{SinceDay: from, UntilDay: r.UntilDay})
	if err != nil {
		return nil, 0, err
	}
	sum := newAccountSum()
	if first = from; r.UntilDay > 0 {
		first = min(first, r.UntilDay+1)
	}
	for ; first > max(r.SinceDay, 1); first-- {
		d, err := s.Days.Get(first - 1)
		if err != nil {
			return nil, 0, err
		} else if d == nil {
			break
		}
		for _, station := range d.Accounts.GetStations() {
			station.SilentMeters = 0 // that is of the present
		}
		sum.add(d.Accounts)
	}
	sum.add(later)
	sum.daysFrom = 0 // so that no day of the book is merged
	return sum.accounts(), first, nil
}

// ListDays implements peerpb.PeerServer.
func (p PeerService) ListDays(context.Context, *peerpb.ListDaysRequest) (*peerpb.DayList, error) {
	return p.Days.List()
}

// GetDay implements peerpb.PeerServer.
func (p PeerService) GetDay(_ context.Context, r *peerpb.DayRequest) (*peerpb.Day, error) {
	d, err := p.Days.Get(r.Day)
	if d == nil && err == nil {
		err = status.Errorf(codes.NotFound, "node %d does not have day %d", p.ID, r.Day)
	}
	return d, err
}
