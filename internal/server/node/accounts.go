package node

import (
	"context"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
)

func (c selfClient) GetShardAccounts(ctx context.Context, r *control.ShardAccountsRequest, _ ...grpc.CallOption) (*api.Accounts, error) {
	return c.service.GetShardAccounts(ctx, r)
}

func (c selfClient) ListSessions(ctx context.Context, r *api.ListMetersRequest, _ ...grpc.CallOption) (*api.MeterPage, error) {
	return c.service.ListSessions(ctx, r)
}

func (c selfClient) SearchHistory(ctx context.Context, r *control.HistoryRequest, _ ...grpc.CallOption) (*api.MeterHistory, error) {
	return c.service.SearchHistory(ctx, r)
}
