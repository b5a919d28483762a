package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/dashboard"
	"fernmoor.example/reweave/internal/ops/explain"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/lookup"
)

type statusCmd struct {
	reporting
	NodesOnly bool `help:"Leave out the problems of meters, stations and consumers, an upgrade that is not final, backup_stale and recovering. Use it between restarts of nodes."`
}

func (statusCmd) Help() string {
	return "Exits with 0 if the cluster is healthy, 2 if it is degraded, 3 if a group is unavailable, and 1 if no node could be asked."
}

func (c *statusCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		status, err := health.Ask(ctx, admin, &api.StatusRequest{Detail: !c.NodesOnly})
		if err != nil {
			return err
		}
		report := health.Assess(status, time.Now())
		if c.NodesOnly {
			report = report.OfNodes()
		}
		if err := c.print(report); err != nil || report.State == health.Healthy {
			return err
		}
		return unhealthy(report.State)
	})
}

// unhealthy is an error with an exit code of its own.
type unhealthy health.State

func (u unhealthy) Error() string { return "the cluster is " + string(u) }

func (u unhealthy) ExitCode() int {
	if health.State(u) == health.Degraded {
		return 2
	}
	return 3
}

type explainCmd struct {
	reporting
	Meter   lookup.Name       `arg:"" help:"An EUI or an external id."`
	FCnt    explain.Counter   `arg:"" name:"fcnt" help:"The frame counter, all 32 bits of it."`
	Session explain.SessionID `placeholder:"ID" help:"An earlier session, as 'meters show' lists it."`
	storedFlags
}

func (c *explainCmd) Run(ctx context.Context) error {
	eui, err := c.meter(ctx, c.Meter)
	if err != nil {
		return err
	}
	if c.Postgres != "" {
		return c.tellStored(ctx, eui)
	}
	return c.with(func(admin *client.Client) error {
		request := &api.ExplainRequest{DevEui: uint64(eui), Fcnt: uint32(c.FCnt), Session: uint64(c.Session)}
		explanation, err := admin.Explain(ctx, request)
		if err != nil {
			return err
		}
		top, err := admin.Topology(ctx)
		if err != nil {
			return err
		}
		return c.print(explain.Tell(topology.Lengths(top), request, explanation))
	})
}

type dashboardCmd struct {
	connection
	Listen string `default:"127.0.0.1:0" placeholder:"HOST:PORT" help:"A loopback address. The default is a free port."`
}

func (dashboardCmd) Help() string {
	return "To put it behind a login proxy, set REWEAVE_DASHBOARD_TOKEN to a secret that the proxy adds to each request."
}

func (c *dashboardCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		// A wrong credential is better told here than in the browser.
		if _, err := admin.GetStatus(ctx, &api.StatusRequest{}); err != nil {
			return err
		}
		viewer, err := dashboard.Listen(c.Listen, admin)
		if err != nil {
			return err
		}
		advice := "Open this link. It shows readings to whoever has it on this machine, until you press Ctrl-C."
		if token, set := os.LookupEnv("REWEAVE_DASHBOARD_TOKEN"); set {
			if err := viewer.TrustProxy(token); err != nil {
				return fmt.Errorf("REWEAVE_DASHBOARD_TOKEN: %w", err)
			}
			advice = "Have the proxy pass requests to this address, with the header `Authorization: Bearer` and the token."
		}
		fmt.Fprintln(os.Stderr, advice)
		fmt.Println(viewer.Link())
		return viewer.Serve(ctx)
	})
}
