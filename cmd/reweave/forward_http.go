package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/webhook"
)

type forwardHTTPCmd struct {
	subscriptionFlags
	URL         string `arg:"" help:"https://host/path, or http://. The secret that signs each batch goes in REWEAVE_HTTP_SECRET."`
	Application string `default:"reweave" help:"Application id in the events."`
	tlsFlags

	DiscardsRepeats bool `help:"The receiver discards a reading whose deduplicationId it already has, so send again whatever is in doubt."`
}

func (c *forwardHTTPCmd) Run(ctx context.Context, line *kong.Context) error {
	flag := firstGiven(line, func(f *kong.Flag) bool { return slices.Contains([]string{"ca", "cert", "key"}, f.Name) })
	if flag != "" && strings.HasPrefix(c.URL, "http://") {
		return fmt.Errorf("%s needs an https:// URL", flag)
	}
	secure, err := c.tls()
	if err != nil {
		return err
	}
	receiver, err := webhook.New(webhook.Config{URL: c.URL, TLS: secure, Application: c.Application, DiscardsRepeats: c.DiscardsRepeats,
		Secret: os.Getenv("REWEAVE_HTTP_SECRET"), Authorization: os.Getenv("REWEAVE_HTTP_AUTHORIZATION")})
	if err != nil {
		return err
	}
	job := forward.Job{Reach: receiver.Reach, Run: func(ctx context.Context, from forward.Source) error {
		return (&forward.Subscriber{Source: from, Target: receiver, Repeats: c.DiscardsRepeats}).Run(ctx)
	}}
	return c.run(ctx, "http", func(ctx context.Context, from forward.Source) error {
		if c.Replay {
			return (&forward.Subscriber{Source: from, Target: receiver}).Replay(ctx)
		}
		return forward.TakeTurns(ctx, from, func() (forward.Job, error) { return job, nil })
	})
}
