package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// metersPerCall keeps a call near 1 MB, so that it holds up no shard's log for long.
const metersPerCall = 20_000

// callsPerNode are in flight at once. Each waits for all shards four times, and the others keep the cores busy meanwhile.
const callsPerNode = 4

// bytesPerCall keeps meters with long types and ids within the size that a node takes.
const bytesPerCall = 3 << 20

// callInOrder makes a call that changes meters under a ticket, so that a try
// which it has given up on cannot undo a later call. A change of leader voids the
// tickets in flight, so a call that fails again and again runs alone among those that share turns: it
// is then quick, and the load that moved the leader eases. It also returns what each failed try says that it did, or nil for one whose answer was lost.
func callInOrder[Response any](ctx context.Context, c *Client, turns *sync.RWMutex, method string, request func(ticket []byte) api.Message) (
	response *Response, aborted []*Response, err error,
) {
	try := func(turn sync.Locker) (*Response, error) {
		turn.Lock()
		defer turn.Unlock()
		ticket, err := call[api.Ticket](ctx, c, api.Admin_GetTicket_FullMethodName, &api.GetTicketRequest{})
		if err != nil {
			return nil, err
		}
		return callNoting[Response](ctx, c, method, request(ticket.GetTicket()), func(err error) { aborted = append(aborted, detailOf[Response](err)) })
	}
	const leastRounds = 10 // on a busy cluster, one may take all the patience
	// One change of leader voids every call in flight, and for each to run alone would leave the nodes half idle for seconds.
	const sharedRounds = 3
	response, err = try(turns.RLocker())
	giveUp, shards := time.Now().Add(c.options.Patience), c.liveShards()
	for round := 0; status.Code(err) == codes.Aborted && (round < leastRounds || time.Now().Before(giveUp)); round++ {
		aborted = append(aborted, cmp.Or(detailOf[Response](err), new(Response)))
		sleep(ctx, backoff(round, 500*time.Millisecond))
		if round < sharedRounds {
			response, err = try(turns.RLocker())
		} else {
			response, err = try(turns)
		}
		if now := c.liveShards(); now > shards { // each split voids tickets too, and a run of them ends by itself
			round, giveUp, shards = 0, time.Now().Add(c.options.Patience), now
		}
	}
	return response, aborted, err
}

// liveShards counts those of the newest topology seen.
func (c *Client) liveShards() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(topology.LiveShards(cmp.Or(c.topology, &api.Topology{})))
}

// PutMeters adds or re-keys meters. It is safe to repeat. After a try whose answer was lost,
// the meters that turn out to be stored are counted as PerhapsNew, and not as Known.
func (c *Client) PutMeters(ctx context.Context, meters ...*api.Meter) (*api.PutMetersResponse, error) {
	return c.LoadMeters(ctx, slices.Values(meters), nil)
}

// LoadMeters is PutMeters for any number of meters, in bounded memory, with
// calls in flight to every node at once. Calls may overtake each other, so name
// each meter once, with any pending session next. The sequence may reuse its Meter. Progress, if set, is given
// the count stored so far. With an error come the totals of what was stored.
// A meter with another's address and network key is left out, and listed in the
// totals' Conflicts. The rest are stored, and the error's code is AlreadyExists.
// One at a full address is left out too, and the code is then ResourceExhausted: see StoredTheRest.
// So is one in the totals' SharedFlagDevEuis, with the code InvalidArgument.
func (c *Client) LoadMeters(ctx context.Context, meters iter.Seq[*api.Meter], progress func(stored int)) (*api.PutMetersResponse, error) {
	var (
		turns  sync.RWMutex
		mu     sync.Mutex
		total  = &api.PutMetersResponse{}
		stored int
		// The first refusals of each kind, which do not stop the other calls.
		conflict, sharedFlag, crowded error
	)
	calls, callCtx := errgroup.WithContext(ctx)
	put := func(request encoded, count int) {
		calls.Go(func() error {
			r, aborted, err := callInOrder[api.PutMetersResponse](callCtx, c, &turns, api.Admin_PutMeters_FullMethodName, func(ticket []byte) api.Message {
				return request.with(&api.PutMetersRequest{Ticket: ticket})
			})
			if StoredTheRest(err) {
				r = detailOf[api.PutMetersResponse](err)
			}
			if r == nil {
				return err
			}
			recount(r, aborted)
			mu.Lock()
			defer mu.Unlock()
			switch status.Code(err) {
			case codes.AlreadyExists:
				conflict = cmp.Or(conflict, err)
			case codes.InvalidArgument:
				sharedFlag = cmp.Or(sharedFlag, err)
			default:
				crowded = cmp.Or(crowded, err)
			}
			total.Add(r)
			stored += count
			if progress != nil {
				progress(stored)
			}
			return nil
		})
	}

	var request encoded
	count, sized, checkTags := 0, false, c.tagsCheck(ctx)
	for m := range meters {
		if err := checkTags(m); err != nil {
			return total, cmp.Or(calls.Wait(), err)
		}
		// A pending session travels with the current one before it.
		if count < metersPerCall && len(request) < bytesPerCall || m.Pending && count <= metersPerCall && len(request) < bytesPerCall+1024 {
			request, count = request.withElement(m), count+1
			continue
		}
		if !sized { // only now, so that a small put is one call
			t, err := c.Topology(ctx)
			if err != nil {
				return total, err
			}
			calls.SetLimit(callsPerNode * len(topology.Addresses(t)))
			sized = true
		}
		if callCtx.Err() != nil {
			break
		}
		put(request, count)
		request, count = make(encoded, 0, cap(request)).withElement(m), 1
	}
	if count > 0 {
		put(request, count)
	}
	if err := calls.Wait(); err != nil {
		return total, err
	}
	return total, cmp.Or(crowded, sharedFlag, conflict) // the totals show the others, but only the error shows a full address
}

// StoredTheRest reports whether PutMeters or LoadMeters failed only for some meters that it left out, and stored all the others.
func StoredTheRest(err error) bool {
	code, stored := status.Code(err), detailOf[api.PutMetersResponse](err)
	return code == codes.AlreadyExists || code == codes.ResourceExhausted && stored != nil ||
		code == codes.InvalidArgument && len(stored.GetSharedFlagDevEuis()) > 0
}

// recount corrects a response that has counted as known what earlier tries of its call changed.
func recount(r *api.PutMetersResponse, aborted []*api.PutMetersResponse) {
	move := func(to *uint32, count uint32) {
		count = min(count, r.Known)
		*to, r.Known = *to+count, r.Known-count
	}
	for _, earlier := range aborted {
		move(&r.Added, earlier.GetAdded())
		move(&r.Rekeyed, earlier.GetRekeyed())
		move(&r.Pending, earlier.GetPending())
		move(&r.AppKeysChanged, earlier.GetAppKeysChanged())
	}
	if slices.Contains(aborted, nil) {
		move(&r.PerhapsNew, r.Known)
	}
}

// detailOf returns the response that came with an error, or nil.
func detailOf[Response any](err error) *Response {
	for _, detail := range status.Convert(err).Details() {
		if r, ok := detail.(*Response); ok {
			return r
		}
	}
	return nil
}

// RemoveMeters ends every session of some meters, and returns how many had one.
func (c *Client) RemoveMeters(ctx context.Context, devEUIs ...uint64) (removed int, err error) {
	return c.remove(ctx, api.Admin_RemoveMeters_FullMethodName, devEUIs, nil)
}

// DisableMeters is RemoveMeters for meters that may come back. A later put with InUse finds their settings.
func (c *Client) DisableMeters(ctx context.Context, devEUIs ...uint64) (removed int, err error) {
	return c.DisableDevices(ctx, devEUIs, nil)
}

// DisableDevices is DisableMeters for a caller that has their network server's sessions, by EUI. Repeat it
// while they are disabled, so that the cluster learns of an AppSKey that changes, and does not go on with the old one.
func (c *Client) DisableDevices(ctx context.Context, devEUIs []uint64, sessions map[uint64][]*api.Meter) (removed int, err error) {
	return c.remove(ctx, api.Admin_RemoveMeters_FullMethodName, devEUIs, func(r *api.RemoveMetersRequest) {
		r.KeepSettings = true
		for _, eui := range r.DevEuis {
			r.Sessions = append(r.Sessions, sessions[eui]...)
		}
	})
}

// EraseMeters is RemoveMeters, and once it returns the cluster gives nobody those meters' readings or reports so far.
// That is so after ErrErasureIncomplete too.
func (c *Client) EraseMeters(ctx context.Context, devEUIs ...uint64) (removed int, err error) {
	return c.remove(ctx, api.Admin_EraseMeters_FullMethodName, devEUIs, nil)
}

// RemoveMetersAt repeats a removal that a restore has undone. What was heard before its time is still delivered. The zero time is for a usual removal.
func (c *Client) RemoveMetersAt(ctx context.Context, at time.Time, devEUIs ...uint64) (removed int, err error) {
	return c.remove(ctx, api.Admin_RemoveMeters_FullMethodName, devEUIs, dated(at))
}

// EraseMetersAt does the same for an erasure. What was heard after its time is spared.
func (c *Client) EraseMetersAt(ctx context.Context, at time.Time, devEUIs ...uint64) (removed int, err error) {
	return c.remove(ctx, api.Admin_EraseMeters_FullMethodName, devEUIs, dated(at))
}

func dated(at time.Time) func(*api.RemoveMetersRequest) {
	if at.IsZero() {
		return nil
	}
	return func(r *api.RemoveMetersRequest) { r.AtUnixMs = at.UnixMilli() }
}

func (c *Client) remove(ctx context.Context, method string, devEUIs []uint64, amend func(*api.RemoveMetersRequest)) (removed int, err error) {
	var unreached []uint32
	for part := range slices.Chunk(devEUIs, metersPerCall) {
		r, aborted, err := callInOrder[api.RemoveMetersResponse](ctx, c, new(sync.RWMutex), method, func(ticket []byte) api.Message {
			request := &api.RemoveMetersRequest{DevEuis: part, Ticket: ticket}
			if amend != nil {
				amend(request)
			}
			return request
		})
		if err != nil {
			return removed, err
		}
		for _, try := range append(aborted, r) {
			removed += int(try.GetRemoved())
		}
		unreached = r.GetUnreachedNodes()
	}
	if len(unreached) > 0 {
		return removed, fmt.Errorf("%w: nodes %v may keep a copy", ErrErasureIncomplete, unreached)
	}
	return removed, nil
}

// GetMeter returns a meter's sessions, without their keys.
func (c *Client) GetMeter(ctx context.Context, devEUI uint64) (*api.MeterInfo, error) {
	return call[api.MeterInfo](ctx, c, api.Admin_GetMeter_FullMethodName, &api.GetMeterRequest{DevEui: devEUI})
}

// Explain returns what became of one transmission.
func (c *Client) Explain(ctx context.Context, request *api.ExplainRequest) (*api.Explanation, error) {
	return call[api.Explanation](ctx, c, api.Admin_Explain_FullMethodName, request)
}

// GetStatus returns the state of every node.
func (c *Client) GetStatus(ctx context.Context, request *api.StatusRequest) (*api.ClusterStatus, error) {
	return call[api.ClusterStatus](ctx, c, api.Admin_GetStatus_FullMethodName, request)
}

// ChangeTopology commits a change. Replicas move after it returns.
func (c *Client) ChangeTopology(ctx context.Context, change *api.TopologyChange) (*api.Topology, error) {
	t, err := call[api.Topology](ctx, c, api.Admin_ChangeTopology_FullMethodName, change)
	if err == nil {
		c.learn(t)
	}
	return t, err
}

// Vouch says that the nodes' disks were not restored, replaced or damaged since
// those were last ready. Waiting groups with a majority among them then go on.
func (c *Client) Vouch(ctx context.Context, nodes ...uint32) error {
	_, err := call[api.VouchResponse](ctx, c, api.Admin_Vouch_FullMethodName, &api.VouchRequest{Nodes: nodes})
	return err
}
