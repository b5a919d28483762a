package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/node/roster"
	"fernmoor.example/reweave/internal/ops/health"
)

type credentialListCmd struct{ tabulating }

func (credentialListCmd) Help() string {
	return "A credential that has not connected in that time is not listed, though it may be valid. Nodes are listed by status."
}

func (c *credentialListCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		status, err := health.Ask(ctx, admin, &api.StatusRequest{Detail: true, WholeRoster: true})
		if err != nil {
			return err
		}
		if err := roster.CheckWhole(status.Topology, time.Now()); err != nil {
			fmt.Fprintf(os.Stderr, "Some may be missing: %v.\n", err)
		}
		return c.print(health.ListCredentials(status, time.Now()))
	})
}
