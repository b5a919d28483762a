package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/tail"
)

type consumersCmd struct {
	List     consumersListCmd     `cmd:"" help:"Show what consumers have yet to confirm, and what is in doubt."`
	Register consumersRegisterCmd `cmd:"" help:"Make retention wait for a consumer."`
	Remove   consumersRemoveCmd   `cmd:"" help:"Forget a consumer, so that retention no longer waits for it."`
	Replay   consumersReplayCmd   `cmd:"" help:"Print a subscription's readings that are in doubt."`
	Settle   consumersSettleCmd   `cmd:"" help:"Take readings off a subscription's in-doubt list."`
	Skip     consumersSkipCmd     `cmd:"" help:"Move a stopped consumer past readings that every replica has lost."`
}

func readingsIn(spans []*api.Span) (n uint64) {
	for _, span := range spans {
		n += span.To - span.From - span.Gap
	}
	return n
}

func readings(n uint64) string { return english.Plural(int(n), "reading", "") }

type consumersListCmd struct {
	connection
	Names []string `arg:"" optional:"" name:"name" help:"The default, for admins, is all."`
}

func (c *consumersListCmd) Run(ctx context.Context) error {
	return c.with(func(cluster *client.Client) (err error) {
		if len(c.Names) == 0 {
			c.Names, err = cluster.ConsumerNames(ctx)
			if err != nil {
				return err
			}
		}
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tUNCONFIRMED\tIN DOUBT\tSPANS IN DOUBT")
		for _, name := range c.Names {
			consumer, err := cluster.GetConsumer(ctx, name)
			if err != nil {
				return err
			}
			if consumer.Incomplete {
				fmt.Fprintf(os.Stderr, "%s is only partly registered, and some shards may keep nothing for it: register it again, or remove it.\n", name)
			}
			for _, period := range consumer.Forgotten {
				fmt.Fprintf(os.Stderr, "%s %s.\n", name, health.Missed(period))
			}
			var spans []string
			for _, span := range consumer.InDoubt {
				spans = append(spans, tail.FormatSpan(span))
			}
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", name, readingsIn(consumer.Unconfirmed), readingsIn(consumer.InDoubt), strings.Join(spans, " "))
		}
		return table.Flush()
	})
}

type namedConsumer struct {
	connection
	Name string `arg:"" help:"The consumer's name."`
}

type consumersRegisterCmd struct{ namedConsumer }

func (c *consumersRegisterCmd) Run(ctx context.Context) error {
	return c.with(func(cluster *client.Client) error {
		consumer, err := cluster.RegisterAnyway(ctx, c.Name)
		if consumer.GetMissed() > 0 {
			fmt.Printf("It will not get the %s that the other consumers have confirmed since a restore or an accepted loss. `reweave tail` prints those that are still kept.\n", readings(consumer.Missed))
		}
		if err == nil {
			fmt.Printf("%s is registered, with %s to confirm.\n", c.Name, readings(readingsIn(consumer.Unconfirmed)))
		}
		return err
	})
}

type consumersRemoveCmd struct {
	namedConsumer
	Yes bool `help:"Go ahead even if it has readings unconfirmed or in doubt."`
}

func (c *consumersRemoveCmd) Run(ctx context.Context) error {
	return c.with(func(cluster *client.Client) error {
		if !c.Yes {
			consumer, err := cluster.GetConsumer(ctx, c.Name)
			if err != nil {
				return err
			}
			if owed := readingsIn(slices.Concat(consumer.Unconfirmed, consumer.InDoubt)); owed > 0 {
				return fmt.Errorf("%s has %s unconfirmed or in doubt, which may be deleted once it is removed: to go ahead, add --yes", c.Name, readings(owed))
			}
		}
		_, err := cluster.Unregister(ctx, c.Name)
		if err == nil {
			fmt.Printf("%s is removed.\n", c.Name)
		}
		return err
	})
}

// doubts holds what replay and settle share.
type doubts struct {
	namedConsumer
	Spans []string `arg:"" optional:"" name:"span" help:"SHARD:FROM-TO, as 'consumers list' shows them."`
}

func parseSpans(texts []string) (spans []*api.Span, err error) {
	for _, text := range texts {
		span, problem := tail.ParseSpan(text)
		spans, err = append(spans, span), errors.Join(err, problem)
	}
	return spans, err
}

type consumersReplayCmd struct {
	doubts
	Settle bool `help:"Settle each span once it is printed."`
}

func (c *consumersReplayCmd) Run(ctx context.Context) error {
	return c.with(func(cluster *client.Client) error {
		spans, err := parseSpans(c.Spans)
		if len(c.Spans) == 0 {
			spans, err = cluster.Doubts(ctx, c.Name, client.Share{})
		}
		if err != nil && !errors.Is(err, client.ErrUnlisted) {
			return err
		}
		var settle func(*api.Span) error
		if c.Settle {
			settle = func(span *api.Span) error { return cluster.Settle(ctx, c.Name, span) }
		}
		return errors.Join(tail.Replay(ctx, cluster, os.Stdout, spans, settle), err)
	})
}

type consumersSettleCmd struct {
	doubts
	All bool `help:"Settle all that is in doubt now."`
}

func (c *consumersSettleCmd) Run(ctx context.Context) error {
	if c.All == (len(c.Spans) > 0) {
		return errors.New("give either spans or --all")
	}
	return c.with(func(cluster *client.Client) error {
		spans, err := parseSpans(c.Spans)
		if c.All {
			var consumer *api.Consumer
			consumer, err = cluster.GetConsumer(ctx, c.Name)
			spans = consumer.GetInDoubt()
		}
		if err != nil {
			return err
		}
		err = cluster.Settle(ctx, c.Name, spans...)
		if err == nil {
			fmt.Printf("Settled %s.\n", readings(readingsIn(spans)))
		}
		return err
	})
}

type consumersSkipCmd struct {
	namedConsumer
	Span string `arg:"" help:"SHARD:FROM-TO, as 'status' shows it."`
}

func (c *consumersSkipCmd) Run(ctx context.Context) error {
	lost, err := tail.ParseSpan(c.Span)
	if err != nil {
		return err
	}
	return c.with(func(cluster *client.Client) error {
		consumer, err := cluster.GetConsumer(ctx, c.Name)
		if err != nil {
			return err
		}
		for _, owed := range consumer.Unconfirmed {
			if owed.Shard == lost.Shard && owed.From < lost.From {
				return fmt.Errorf("%s has confirmed shard %d only up to %d: let it come to %d first", c.Name, owed.Shard, owed.From, lost.From)
			}
		}
		top, err := cluster.Topology(ctx)
		if err != nil {
			return err
		}
		past := client.Place{Cursors: client.Cursors{lost.Shard: lost.To}}
		past.Adopt(top)
		err = cluster.ConfirmPlace(ctx, c.Name, past)
		if err == nil {
			err = cluster.Settle(ctx, c.Name, lost)
		}
		if err == nil {
			fmt.Printf("%s is past %s. If it is 'forward postgres' or 'forward kafka', start it with --skip %[2]s.\n", c.Name, c.Span)
		}
		return err
	})
}
