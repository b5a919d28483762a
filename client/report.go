package client

import (
	"context"

	"fernmoor.example/reweave/api"
)

// GetAccounts returns delivered, rescued and lost readings by day, device type and station.
func (c *Client) GetAccounts(ctx context.Context, request *api.AccountsRequest) (*api.Accounts, error) {
	return call[api.Accounts](ctx, c, api.Admin_GetAccounts_FullMethodName, request)
}

// GetMeterHistory returns a meter's sessions, and the readings and failed copies that the feeds still hold.
func (c *Client) GetMeterHistory(ctx context.Context, request *api.MeterHistoryRequest) (*api.MeterHistory, error) {
	return call[api.MeterHistory](ctx, c, api.Admin_GetMeterHistory_FullMethodName, request)
}

// ListMeters returns a page of one shard's live sessions, without their keys.
func (c *Client) ListMeters(ctx context.Context, request *api.ListMetersRequest) (*api.MeterPage, error) {
	return call[api.MeterPage](ctx, c, api.Admin_ListMeters_FullMethodName, request)
}
