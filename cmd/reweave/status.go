package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/ops/dashboard"
	"fernmoor.example/reweave/internal/ops/explain"
	"fernmoor.example/reweave/internal/ops/health"
)

// reporting holds what status and explain share.
type reporting struct {
	connection
	JSON bool `help:"Print one JSON object."`
}

func (r *reporting) print(report fmt.Stringer) error {
	if r.JSON {
		return json.NewEncoder(os.Stdout).Encode(report)
	}
	_, err := fmt.Print(report)
	return err
}

type statusCmd struct {
	reporting
	NodesOnly bool `help:"Leave out the problems of meters, stations and consumers, and an upgrade that is not final. Use it between restarts of nodes."`
}

func (statusCmd) Help() string {
	return "Exits with 0 if the cluster is healthy, 2 if it is degraded, 3 if a group has no leader or no disk space, and 1 if no node could be asked."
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
	EUI     frame.EUI64       `arg:"" name:"eui" help:"The meter's DevEUI."`
	FCnt    explain.Counter   `arg:"" name:"fcnt" help:"The frame counter, all 32 bits of it."`
	Session explain.SessionID `placeholder:"ID" help:"An earlier session, as 'meters show' lists it."`
}

func (c *explainCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		request := &api.ExplainRequest{DevEui: uint64(c.EUI), Fcnt: uint32(c.FCnt), Session: uint64(c.Session)}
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
		fmt.Fprintln(os.Stderr, "Open this link. It shows readings to whoever has it on this machine, until you press Ctrl-C.")
		fmt.Println(viewer.Link())
		return viewer.Serve(ctx)
	})
}
