package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
	_ "time/tzdata" // the image has no files of time zones

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward/postgres"
	"fernmoor.example/reweave/internal/ops/report"
)

// timeZone is nil unless the flag is given.
type timeZone struct{ *time.Location }

// UnmarshalText is called by kong.
func (z *timeZone) UnmarshalText(text []byte) (err error) {
	if z.Location, err = time.LoadLocation(string(text)); err != nil {
		return fmt.Errorf("%q is no time zone: give a name such as Europe/Berlin or UTC", text)
	}
	return nil
}

type timeZoneFlag struct {
	TimeZone timeZone `placeholder:"ZONE" help:"The time zone of --read-within's days, such as Europe/Berlin. The default is this machine's."`
}

func (f timeZoneFlag) window(days int, until string) (report.Window, error) {
	window, err := report.NewWindow(days, until, cmp.Or(f.TimeZone.Location, time.Local), time.Now())
	if err != nil {
		return window, fmt.Errorf("--read-within: %w", err)
	}
	return window, nil
}

type readRateFlags struct {
	ReadWithin *int `placeholder:"DAYS" help:"Give instead the share of meters that were read within so many local days, with and without repair. The last is today, or that of --until."`
	timeZoneFlag
	Postgres string `placeholder:"URL" help:"With --read-within, take the readings from a forwarder's table, which may have more days than the nodes."`
	Table    string `default:"reweave_readings" help:"The table, for --postgres."`
}

func (c *reportCmd) runReadRate(ctx context.Context) error {
	if c.HTML || c.Daily || c.Battery != nil || !c.Since.time.IsZero() {
		return errors.New("--read-within goes with none of --since, --html, --daily and --battery. Choose its last day with --until")
	}
	window, err := c.window(*c.ReadWithin, c.Until.text)
	if err != nil {
		return err
	}
	return c.with(func(cluster *client.Client) error {
		var readings report.Readings = report.Feeds{Cluster: cluster}
		if c.Postgres != "" {
			stored, err := c.openTable(ctx)
			if err != nil {
				return err
			}
			defer stored.Close(ctx)
			readings = stored
		}
		rate, err := report.AskReadRate(ctx, cluster, readings, window)
		if errors.As(err, new(report.NotHeldError)) {
			return fmt.Errorf("%w. %s", err, adviceOnHistory(window))
		} else if status.Code(err) == codes.PermissionDenied && c.Postgres == "" {
			return fmt.Errorf("--read-within needs an admin's credential, or a viewer's with --postgres: %w", err)
		} else if err != nil {
			return err
		}
		return c.print(rate)
	})
}

func (c *reportCmd) openTable(ctx context.Context) (*postgres.Stored, error) {
	credential, err := c.credential()
	if err != nil {
		return nil, err
	}
	table, err := postgres.New(c.Postgres, c.Table)
	if err != nil {
		return nil, err
	}
	return table.OpenStored(ctx, credential.Cluster())
}

func adviceOnHistory(window report.Window) string {
	const day = 24 * time.Hour
	return fmt.Sprintf("Take the readings from your table with `reweave report --read-within %d --postgres URL`, ask for fewer days, or start the nodes with --history %.0fh",
		window.Days, (time.Since(window.From).Truncate(day) + day + time.Hour).Hours())
}
