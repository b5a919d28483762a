package report

import (
	"context"
	"slices"
	"unique"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// Describer is a *client.Client.
type Describer interface {
	Registry
	GetMeter(ctx context.Context, devEUI uint64) (*api.MeterInfo, error)
}

// mostAskedSingly meters take a few seconds. For more, it is quicker to go through the whole fleet.
const mostAskedSingly = 10_000

// Types returns the types that some meters are registered with. It leaves out the meters that the cluster
// does not know. The fleet's pages lack the removed ones, so those are left out too if over mostAskedSingly are not live.
func Types(ctx context.Context, from Describer, euis []uint64) (map[uint64]string, error) {
	types := map[uint64]string{}
	euis = slices.Compact(slices.Sorted(slices.Values(euis)))
	if len(euis) > mostAskedSingly {
		if err := noteLiveTypes(ctx, from, euis, types); err != nil {
			return nil, err
		}
		euis = slices.DeleteFunc(euis, func(eui uint64) bool { _, found := types[eui]; return found })
	}
	if len(euis) > mostAskedSingly {
		return types, nil
	}
	const atOnce = 64
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(atOnce)
	infos := make([]*api.MeterInfo, len(euis))
	for i, eui := range euis {
		calls.Go(func() (err error) {
			if infos[i], err = from.GetMeter(ctx, eui); status.Code(err) == codes.NotFound {
				return nil
			}
			return err
		})
	}
	err := calls.Wait()
	for i, info := range infos {
		for _, s := range info.GetSessions() { // oldest first
			if types[euis[i]] = s.Type; s.State == api.SessionState_SESSION_STATE_CURRENT {
				break
			}
		}
	}
	return types, err
}

func noteLiveTypes(ctx context.Context, from Registry, sorted []uint64, types map[uint64]string) error {
	top, err := from.Topology(ctx)
	if err != nil {
		return err
	}
	return EachPage(ctx, from, top, &api.ListMetersRequest{UnlessSuperseded: true}, func(page *api.MeterPage) error {
		for _, s := range page.Sessions {
			if _, wanted := slices.BinarySearch(sorted, s.Trouble.GetDevEui()); wanted {
				types[s.Trouble.GetDevEui()] = unique.Make(s.Info.GetType()).Value() // millions share a few
			}
		}
		return nil
	})
}
