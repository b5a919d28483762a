package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/lookup"
	"fernmoor.example/reweave/internal/ops/tail"
)

type tailCmd struct {
	connection
	Audit        bool          `xor:"feed" help:"Print every report with its verdict, in place of readings."`
	Relayed      bool          `help:"Also print the frames on port 226, in which LoRaWAN relays pass on other devices' uplinks."`
	From         string        `enum:"oldest,newest," default:"" placeholder:"oldest|newest" help:"Where to begin. The default is newest, or oldest with --cursors, --no-follow or --since."`
	Follow       bool          `default:"true" negatable:"" help:"Wait for more at the end of the feed."`
	Cursors      string        `xor:"place,since,until" type:"path" placeholder:"FILE" help:"Keep the place in this file, and resume from it."`
	AllowRepeats bool          `help:"With --cursors, go on after a run that was killed while it printed to a pipe, or to a file that is gone. Up to a second of its lines come again."`
	Replay       bool          `help:"With --cursors, print the readings that a restore has left in doubt, and exit."`
	Subscription string        `xor:"place,feed,filter,meter,since,until" placeholder:"NAME" help:"Take this named subscription, and confirm what is printed."`
	Station      []frame.EUI64 `xor:"filter" placeholder:"EUI" help:"Print only what these stations reported."`
	Meter        []lookup.Name `xor:"meter" sep:"none" placeholder:"METER" help:"Print only this meter's, by its EUI or external id. Repeat it for more."`
	Since        since         `xor:"since" placeholder:"WHEN" help:"Print only what was heard since then: a span such as 2h, a day such as 2026-11-30 in UTC, or an RFC 3339 time."`
	Until        until         `xor:"until" placeholder:"WHEN" help:"And only until then, in the same forms. If that is past, it exits at the end of the feed."`
	alwaysJSON
	Share client.Share `placeholder:"I/N" help:"Read only the Ith of N equal parts of the shards."`
}

func (c *tailCmd) Run(ctx context.Context) error {
	if c.From != "" && c.Subscription != "" {
		return errors.New("a subscription goes on from its own place, so --from does not apply")
	}
	if c.Replay && c.Cursors == "" {
		return errors.New("--replay needs the --cursors file that lists the readings in doubt. For a subscription, use 'reweave consumers replay'")
	}
	if !c.Until.time.IsZero() && c.Until.time.Before(c.Since.time) {
		return errors.New("--until is before --since")
	}
	c.Follow = c.Follow && (c.Until.time.IsZero() || c.Until.time.After(time.Now()))
	credential, err := c.credential()
	if err != nil {
		return err
	}
	// By default either signal would end the process before it has saved its place.
	signal.Ignore(syscall.SIGPIPE)
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	options := tail.Options{
		Audit: c.Audit, Relayed: c.Relayed, Share: c.Share, Follow: c.Follow, Subscription: c.Subscription,
		CursorsFile: c.Cursors, Cluster: credential.Cluster(), AllowRepeats: c.AllowRepeats,
		Replay: c.Replay, OnWithheld: c.sayWithheld,
		OnLoss: func() {
			fmt.Fprintln(os.Stderr, "the cluster has had a restore or an accepted loss: readings from just before it may be missing, if this reader had yet to get them")
		},
		OnWait: func() { fmt.Fprintf(os.Stderr, "waiting for the other run that uses %s to end\n", c.Cursors) },
		OnDoubt: func(span *api.Span) {
			fmt.Fprintf(os.Stderr, "in doubt: %s (see 'reweave consumers replay %s')\n", tail.FormatSpan(span), c.Subscription)
		},
	}
	for _, eui := range c.Station {
		options.Stations = append(options.Stations, uint64(eui))
	}
	if c.From == "newest" || c.From == "" && c.Follow && c.Cursors == "" && c.Since.time.IsZero() {
		options.Start = client.Newest
	}
	c.withLabels = true
	return c.with(func(cluster *client.Client) error {
		if options.Selection, err = c.selection(ctx, cluster); err != nil {
			return err
		}
		return tail.Run(ctx, cluster, os.Stdout, options)
	})
}

func (c *tailCmd) selection(ctx context.Context, cluster *client.Client) (*api.Selection, error) {
	if len(c.Meter) == 0 && c.Since.time.IsZero() && c.Until.time.IsZero() {
		return nil, nil
	}
	euis, err := lookup.Meters(ctx, cluster, c.Meter...)
	slices.Sort(euis)
	s := &api.Selection{DevEuis: numbersOf(euis), SinceUnixMs: max(c.Since.time.UnixMilli(), 0)}
	if !c.Until.time.IsZero() {
		s.UntilUnixMs = max(c.Until.time.UnixMilli(), 1)
	}
	return s, err
}

func (c *tailCmd) sayWithheld() {
	how := "a new 'reweave tail --no-follow' prints them, with in_doubt set"
	if c.Subscription != "" {
		how = fmt.Sprintf("'reweave consumers replay %s' prints them", c.Subscription)
	} else if c.Cursors != "" {
		how = "this command prints them if you add --replay"
	}
	fmt.Fprintf(os.Stderr, "in doubt: readings from before a restore are left out, since they may have been printed already: %s\n", how)
}
