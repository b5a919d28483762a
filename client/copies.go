package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

// AnyShard makes FindCopies search all shards, for readings of any.
const AnyShard = math.MaxUint32

// FindCopies says which stations heard some readings of one shard, as far as the cluster still has the
// verdicts. It looks in that shard and its descendants. A copy whose address was damaged may lie elsewhere, and needs AnyShard.
// With an error, it returns what it did find.
func (c *Client) FindCopies(ctx context.Context, shard uint32, readings []*api.Reading) (verdicts []*api.Verdict, failed error) {
	topology, err := c.Topology(ctx) // afresh, to learn of any split
	if err != nil {
		return nil, err
	}
	shards := shardmap.Of(topology)
	if shard != AnyShard && !shards.Has(int(shard)) {
		return nil, fmt.Errorf("the cluster has no shard %d", shard)
	}
	for _, number := range shards.All() {
		if shard != AnyShard && !slices.Contains(shards.Lineage(number), int(shard)) {
			continue
		}
		for some := range slices.Chunk(readings, api.MaxReadingsFound) {
			found, err := c.findCopies(ctx, copiesRequest(uint32(number), some))
			if err != nil {
				failed = cmp.Or(failed, fmt.Errorf("shard %d: %w", number, err))
				break
			}
			verdicts = append(verdicts, found.GetVerdicts()...)
		}
	}
	return verdicts, failed
}

func copiesRequest(shard uint32, readings []*api.Reading) *api.FindCopiesRequest {
	const margin = 10 * time.Minute // a copy may be of an earlier attempt, and nodes' clocks may differ
	request := &api.FindCopiesRequest{Shard: shard, SinceUnixMs: math.MaxInt64}
	for _, r := range readings {
		request.Readings = append(request.Readings, &api.ReadingName{Session: r.Session, Fcnt: r.Fcnt})
		if request.SinceUnixMs = min(request.SinceUnixMs, r.TimeUnixMs-margin.Milliseconds()); r.TimeUncertain {
			request.SinceUnixMs = 0
		}
	}
	return request
}

// findCopies asks one holder of the shard after another.
func (c *Client) findCopies(ctx context.Context, request *api.FindCopiesRequest) (found *api.FindCopiesResponse, _ error) {
	for round, giveUp := 0, time.Now().Add(c.options.Patience); ; round++ {
		var failed error // the likeliest holder's
		for _, server := range c.holders(request.Shard) {
			err := c.on(ctx, server, func(ctx context.Context, ch *channel) (err error) {
				found, err = api.NewFeedClient(ch).FindCopies(ctx, request)
				return err
			})
			if !c.retries(err) {
				return found, err
			}
			failed = cmp.Or(failed, err)
		}
		if time.Now().After(giveUp) {
			return nil, failed
		}
		sleep(ctx, backoff(round, 500*time.Millisecond))
	}
}
