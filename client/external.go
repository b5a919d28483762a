package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
)

// FindMeters returns the meters that have any of some external ids, without their sessions. Several may have one id.
func (c *Client) FindMeters(ctx context.Context, externalIDs ...string) (found []*api.MeterInfo, _ error) {
	for part := range slices.Chunk(externalIDs, metersPerCall) {
		r, err := call[api.FoundMeters](ctx, c, api.Admin_FindMeters_FullMethodName, &api.FindMetersRequest{ExternalIds: part})
		if err != nil {
			return nil, err
		}
		found = append(found, r.Meters...)
	}
	return found, nil
}

// Labels returns each meter's external id and tags. Meters with the same tags share them.
func (c *Client) Labels(ctx context.Context, euis ...uint64) (labels []*api.Labels, _ error) {
	const perCall = 4096 // whose answer fits a message, however long the labels are
	for part := range slices.Chunk(euis, perCall) {
		r, err := call[api.MeterLabels](ctx, c, api.Admin_GetLabels_FullMethodName, &api.GetLabelsRequest{DevEuis: part})
		if err != nil && status.Code(err) != codes.Unimplemented { // as by a node of release 0.7
			return nil, err
		}
		found := make([]api.Labels, len(part))
		for i := range found {
			if r != nil {
				found[i].ExternalId, found[i].Tags = r.ExternalIds[i], r.TagSets[r.TagSetOf[i]].Tags
			}
			labels = append(labels, &found[i])
		}
	}
	return labels, nil
}

// ConfigureMeters changes the settings, external ids and tags of known meters, and needs no keys. It is safe to repeat.
// Name each meter once. The sequence may reuse its Meter. With an error come the totals of the calls that succeeded.
func (c *Client) ConfigureMeters(ctx context.Context, meters iter.Seq[*api.Meter]) (*api.ConfigureMetersResponse, error) {
	const inFlight = 6
	var (
		turns sync.RWMutex
		mu    sync.Mutex
		total = &api.ConfigureMetersResponse{}
	)
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(inFlight)
	send := func(request encoded) {
		calls.Go(func() error {
			r, _, err := callInOrder[api.ConfigureMetersResponse](ctx, c, &turns, api.Admin_ConfigureMeters_FullMethodName, func(ticket []byte) api.Message {
				return request.with(&api.PutMetersRequest{Ticket: ticket})
			})
			mu.Lock()
			defer mu.Unlock()
			total.Configured, total.UnknownDevEuis = total.Configured+r.GetConfigured(), append(total.UnknownDevEuis, r.GetUnknownDevEuis()...)
			return err
		})
	}
	var request encoded
	count, checkTags := 0, c.tagsCheck(ctx)
	for m := range meters {
		if err := checkTags(m); err != nil {
			return total, cmp.Or(calls.Wait(), err)
		}
		if count == metersPerCall {
			if ctx.Err() != nil {
				break
			}
			send(request)
			request, count = nil, 0
		}
		request, count = request.withElement(m), count+1
	}
	if count > 0 {
		send(request)
	}
	return total, calls.Wait()
}

// tagsCheck refuses tags while a node of release 0.7 may take the call, which would drop them and succeed.
func (c *Client) tagsCheck(ctx context.Context) func(*api.Meter) error {
	check := sync.OnceValue(func() error {
		const patience = 2 * time.Second // for a node to hear that the upgrade has just been made final
		for began := time.Now(); ; sleep(ctx, 200*time.Millisecond) {
			if t, err := c.Topology(ctx); err != nil || levels.Level(t.Level).Has(levels.MeterTags) {
				return err
			} else if time.Since(began) > patience {
				return refusal{status.New(codes.FailedPrecondition, "tags need the upgrade to be final; see `reweave status`")}
			}
		}
	})
	return func(m *api.Meter) error {
		if len(m.Tags) == 0 {
			return nil
		}
		return check()
	}
}
