package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/lookup"
	"fernmoor.example/reweave/internal/ops/report"
)

type metersHistoryCmd struct {
	reporting
	Meter lookup.Name `arg:"" help:"An EUI or an external id."`
	Since since       `placeholder:"WHEN" help:"A span such as 24h or 7d, a day such as 2026-11-30 in UTC, or an RFC 3339 time. The default is all that is kept."`
	Until until       `placeholder:"WHEN" help:"The end of the history, in the same forms. A day is included."`
}

func (c *metersHistoryCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		eui, err := lookup.Meter(ctx, admin, c.Meter)
		if err != nil {
			return err
		}
		request, err := report.HistoryRequest(eui, report.Period{Since: c.Since.time, Until: c.Until.time})
		if err != nil {
			return err
		}
		found, err := admin.GetMeterHistory(ctx, request)
		if err != nil {
			return err
		}
		return c.print(report.NewHistory(request, found))
	})
}

type metersExportCmd struct {
	listing
	Silent bool `help:"Only the silent meters: those that have missed their last two readings, or that have no interval and had none yesterday or today."`
}

func (c *metersExportCmd) Run(ctx context.Context) error {
	request := &api.ListMetersRequest{NowUnixMs: time.Now().UnixMilli()}
	if c.Silent {
		request = report.Silent(time.Now())
	}
	return c.with(func(admin *client.Client) error {
		debug.SetGCPercent(300) // it keeps only a few pages, and would collect after each
		var from report.Registry = admin
		if !term.IsTerminal(int(os.Stdout.Fd())) { // where the rows show the progress
			top, err := admin.Topology(ctx)
			if err != nil {
				return err
			}
			bar := progressBar("exporting", int64(len(topology.LiveShards(top)))*hashesInShard)
			defer bar.Close()
			from = listingWithProgress{admin, bar}
		}
		sessions, err := report.Export(ctx, from, request, c.rows(report.Exported...))
		if err != nil {
			return fmt.Errorf("the list is cut short, after %d sessions: %w", sessions, err)
		}
		return nil
	})
}

const hashesInShard = 1 << 32

// listingWithProgress counts the hashes that each page has covered.
type listingWithProgress struct {
	*client.Client
	bar *progressbar.ProgressBar
}

func (l listingWithProgress) ListMeters(ctx context.Context, r *api.ListMetersRequest) (*api.MeterPage, error) {
	page, err := l.Client.ListMeters(ctx, r)
	if err == nil {
		_ = l.bar.Add64(cmp.Or(int64(page.Next), hashesInShard) - int64(r.From)) // a split takes it past its end
	}
	return page, err
}

type metersWorstCmd struct {
	tabulating
	Limit uint32 `default:"100" help:"How many to list. With 0, all that had a reading lost or rescued."`
}

func (c *metersWorstCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		worst, err := report.FindWorst(ctx, admin, int(c.Limit))
		if err != nil {
			return err
		}
		return c.print(worst)
	})
}

type stationsCmd struct {
	List stationsListCmd `cmd:"" help:"List the stations, with the longest silent first."`
}

type stationsListCmd struct{ tabulating }

func (c *stationsListCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		status, err := health.Ask(ctx, admin, &api.StatusRequest{Detail: true})
		if err != nil {
			return err
		}
		accounts, err := admin.GetAccounts(ctx, &api.AccountsRequest{})
		if err != nil {
			fmt.Fprintln(os.Stderr, "These are only the stations that the running nodes remember, without their readings:", err)
		}
		return c.print(report.NewStations(status, accounts))
	})
}
