package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/ops/report"
)

// since is a flag that gives a time in the past.
type since struct{ time time.Time }

// UnmarshalText is called by kong.
func (s *since) UnmarshalText(text []byte) (err error) {
	s.time, err = report.ParseSince(string(text), time.Now())
	return err
}

// until is a flag that gives the end of a period.
type until struct {
	time time.Time
	text string // for a command that counts local days
}

// UnmarshalText is called by kong.
func (u *until) UnmarshalText(text []byte) (err error) {
	u.text = string(text)
	u.time, err = report.ParseUntil(u.text, time.Now())
	return err
}

// tabulating holds the flags of the commands that print a table.
type tabulating struct {
	connection
	JSON bool `xor:"format" help:"Print one JSON object."`
	CSV  bool `xor:"format" help:"Print CSV."`
}

type table interface {
	fmt.Stringer
	WriteCSV(io.Writer) error
}

func (t *tabulating) print(content table) error {
	if t.CSV {
		return content.WriteCSV(os.Stdout)
	}
	return (&printing{t.JSON}).print(content)
}

type reportCmd struct {
	tabulating
	HTML  bool  `xor:"format" help:"Print a web page with plots."`
	Since since `placeholder:"WHEN" help:"A span such as 30d, or a day such as 2026-11-30. The report starts with that whole day, in UTC."`
	Until until `placeholder:"WHEN" help:"The report ends with this whole day. --since 1d --until 1d gives yesterday."`
	Daily bool  `help:"With --csv or --json, give each type and each station a row for each day."`

	Battery []report.Battery `sep:"none" placeholder:"TYPE=0.1J,19Wh,12y,1h" help:"Give the battery life that a type gains, from the energy of one attempt, the capacity, the life without Reweave and the time between readings."`

	readRateFlags
}

func (c *reportCmd) Run(ctx context.Context) error {
	if c.ReadWithin != nil {
		return c.runReadRate(ctx)
	} else if c.TimeZone.Location != nil || c.Postgres != "" {
		return errors.New("--time-zone and --postgres need --read-within")
	}
	ask := report.Ask
	if c.Daily {
		if !c.CSV && !c.JSON {
			return errors.New("--daily needs --csv or --json")
		}
		ask = report.AskDaily
	}
	return c.with(func(admin *client.Client) error {
		r, err := ask(ctx, admin, report.Period{Since: c.Since.time, Until: c.Until.time}, time.Now())
		if err != nil {
			return err
		}
		if err := r.AddBatteries(c.Battery); err != nil {
			return fmt.Errorf("--battery: %w", err)
		}
		if c.HTML {
			return r.WritePage(os.Stdout)
		}
		return c.print(r)
	})
}
