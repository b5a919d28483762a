package main

import (
	"context"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/ops/crew"
)

type worklistCmd struct {
	tabulating
	Limit uint32 `default:"25" help:"The most meters to list for each kind of trouble. 0 lists them all."`
}

func (c *worklistCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		list, err := crew.Ask(ctx, admin, int(c.Limit), time.Now())
		if err != nil {
			return err
		}
		return c.print(list)
	})
}
