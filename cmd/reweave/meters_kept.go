package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/kept"
)

type metersExpiringCmd struct {
	listing
	Within time.Duration `default:"24h" help:"List the frames that expire within this time. With 72h, all that wait."`
}

func (c *metersExpiringCmd) Run(ctx context.Context) error {
	if c.Within <= 0 {
		return fmt.Errorf("--within must be more than 0, and is %v", c.Within)
	}
	return c.with(func(admin *client.Client) error {
		out := c.rows("dev_addr", "frames", "expires", "last_heard", "station")
		stamp := func(t time.Time) string { return t.UTC().Format(time.RFC3339) }
		err := admin.ListKept(ctx, max(kept.For-c.Within, 0), func(a *api.KeptAddress) error {
			out.Add(frame.DevAddr(a.DevAddr).String(), a.Frames, stamp(time.Now().Add(time.Duration(a.ExpiresInS)*time.Second)),
				stamp(time.UnixMilli(a.LastHeardUnixMs)), frame.EUI64(a.Station).String())
			return nil
		})
		if err != nil {
			err = fmt.Errorf("the list is cut short: %w", err)
		}
		return cmp.Or(err, out.Flush())
	})
}
