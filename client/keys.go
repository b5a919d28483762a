package client

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
)

// CorrectReadings decrypts some readings of one shard again, with their sessions' present
// AppSKeys, and returns those whose payloads come out otherwise. It changes nothing in the cluster.
func (c *Client) CorrectReadings(ctx context.Context, shard uint32, readings []*api.Reading) (*api.Corrections, error) {
	all := &api.Corrections{}
	for part := range slices.Chunk(readings, api.MaxCorrected) {
		found, err := call[api.Corrections](ctx, c, api.Admin_CorrectReadings_FullMethodName, &api.CorrectReadingsRequest{Shard: shard, Readings: part})
		if err != nil {
			return nil, err
		}
		all.Readings, all.Keyless = append(all.Readings, found.Readings...), all.Keyless+found.Keyless
	}
	return all, nil
}
