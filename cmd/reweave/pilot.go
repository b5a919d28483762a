package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/pilot"
	"fernmoor.example/reweave/internal/ops/report"
)

type pilotCmd struct {
	connection
	Since      since         `default:"7d" placeholder:"WHEN" help:"A span such as 24h, or a day such as 2026-11-30. The default is 7d, if the feeds go that far."`
	Reports    int           `default:"20000000" help:"About how many reports to read at most. Beyond that, windows of time are sampled."`
	JSON       bool          `help:"Print one JSON object, with every type and station."`
	FleetRate  float64       `placeholder:"RATE" help:"Readings a second of the whole fleet, if the cluster has only a part of it so far. A larger fleet repairs fewer plain frames."`
	Log        string        `type:"path" placeholder:"FILE" help:"Also write the damage to this new file, as a reception log with no keys or readings."`
	LogProfile frame.Profile `default:"spread" placeholder:"PROFILE" help:"Fit the log's masks to this profile. Strong and full differ from the rest."`
	ReadWithin int           `default:"3" placeholder:"DAYS" help:"Also give the share of meters that were read within so many local days, up to today. The default is 3, and 0 leaves that out."`
	timeZoneFlag
}

func (c *pilotCmd) Run(ctx context.Context) error {
	const leastReports = 10_000
	switch {
	case time.Since(c.Since.time) <= pilot.Settling:
		return fmt.Errorf("--since must be over %v, since the newest reports may yet get more copies", pilot.Settling)
	case !(c.FleetRate >= 0 && c.FleetRate <= mostFleetRate):
		return fmt.Errorf("--fleet-rate must be from 0 to %.0f", mostFleetRate)
	case c.Reports < leastReports || c.Reports > pilot.MostReports:
		return fmt.Errorf("--reports must be from %d to %d", leastReports, pilot.MostReports)
	}
	if _, err := c.window(cmp.Or(c.ReadWithin, 1), ""); err != nil {
		return err
	}
	return intoNewFile(c.Log, func(log *os.File) error { return c.run(ctx, log) })
}

func (c *pilotCmd) run(ctx context.Context, log *os.File) error {
	return c.with(func(cluster *client.Client) error {
		now := time.Now()
		logf := func(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }
		sample, err := pilot.Take(ctx, cluster, pilot.Options{From: c.Since.time, To: now.Add(-pilot.Settling), Reports: c.Reports, FleetRate: c.FleetRate, Seed: 1, Logf: logf})
		if err != nil {
			return err
		}
		if log != nil {
			if err := sample.WriteLog(log, c.LogProfile); err != nil {
				return err
			}
		}
		result, err := sample.Report(ctx)
		if err != nil {
			return err
		}
		if err := c.addReadRate(ctx, cluster, result); err != nil {
			return err
		}
		if c.JSON {
			return json.NewEncoder(os.Stdout).Encode(result)
		}
		return result.WriteText(os.Stdout)
	})
}

// addReadRate says why, if the feeds do not allow that. The rest of the pilot stands without it.
func (c *pilotCmd) addReadRate(ctx context.Context, cluster *client.Client, result *pilot.Report) error {
	if c.ReadWithin == 0 {
		return nil
	}
	window, err := c.window(c.ReadWithin, "")
	if err != nil {
		return err
	}
	rate, err := report.AskReadRate(ctx, cluster, report.Feeds{Cluster: cluster, Most: uint64(c.Reports)}, window)
	switch {
	case err == nil:
		result.ReadRate = &rate
	case errors.As(err, new(report.NotHeldError)):
		result.NoReadRate = fmt.Sprintf("%v. %s", err, adviceOnHistory(window))
	case errors.Is(err, report.ErrTooMany):
		result.NoReadRate = fmt.Sprintf("the nodes hold more readings than --reports allows. `reweave report --read-within %d` reads them all", window.Days)
	default:
		result.NoReadRate = err.Error()
	}
	return ctx.Err()
}
