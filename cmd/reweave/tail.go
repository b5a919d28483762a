package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/tail"
)

type tailCmd struct {
	connection
	Audit        bool          `xor:"feed" help:"Print every report with its verdict, in place of readings."`
	Relayed      bool          `help:"Also print the frames on port 226, in which LoRaWAN relays pass on other devices' uplinks."`
	From         string        `enum:"oldest,newest," default:"" placeholder:"oldest|newest" help:"Where to begin. The default is newest, or oldest with --cursors or --no-follow."`
	Follow       bool          `default:"true" negatable:"" help:"Wait for more at the end of the feed."`
	Cursors      string        `xor:"place" type:"path" placeholder:"FILE" help:"Keep the place in this file, and resume from it."`
	AllowRepeats bool          `help:"With --cursors, go on after a run that was killed while it printed to a pipe, or to a file that is gone. Up to a second of its lines come again."`
	Subscription string        `xor:"place,feed,filter" placeholder:"NAME" help:"Take this named subscription, and confirm what is printed."`
	Station      []frame.EUI64 `xor:"filter" placeholder:"EUI" help:"Print only what these stations reported."`
	Share        client.Share  `placeholder:"I/N" help:"Read only the Ith of N equal parts of the shards."`
}

func (c *tailCmd) Run(ctx context.Context) error {
	if c.From != "" && c.Subscription != "" {
		return errors.New("a subscription goes on from its own place, so --from does not apply")
	}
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
		OnWait: func() { fmt.Fprintf(os.Stderr, "waiting for the other run that uses %s to end\n", c.Cursors) },
		OnDoubt: func(span *api.Span) {
			fmt.Fprintf(os.Stderr, "in doubt: %s (see 'reweave consumers replay %s')\n", tail.FormatSpan(span), c.Subscription)
		},
	}
	for _, eui := range c.Station {
		options.Stations = append(options.Stations, uint64(eui))
	}
	if c.From == "newest" || c.From == "" && c.Follow && c.Cursors == "" {
		options.Start = client.Newest
	}
	return c.with(func(cluster *client.Client) error { return tail.Run(ctx, cluster, os.Stdout, options) })
}
