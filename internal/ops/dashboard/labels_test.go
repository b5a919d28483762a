package dashboard

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
)

func (c *fakeCluster) Labels(_ context.Context, euis ...uint64) ([]*api.Labels, error) {
	return slices.Repeat([]*api.Labels{{ExternalId: "W-" + markup, Tags: []*api.Tag{{Name: "district", Value: markup}}}}, len(euis)), nil
}
