package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize/english"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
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

// readingsWithin counts those of some spans, which must not overlap, that others have too.
func readingsWithin(spans, others []*api.Span) (n uint64) {
	others = slices.SortedFunc(slices.Values(others), func(a, b *api.Span) int { return cmp.Compare(a.From, b.From) })
	for _, span := range spans {
		shared, counted := uint64(0), span.From
		for _, other := range others {
			if from, to := max(counted, other.From), min(span.To, other.To); other.Shard == span.Shard && from < to {
				shared, counted = shared+to-from, to
			}
		}
		n += min(shared, span.To-span.From-span.Gap)
	}
	return n
}

func readings(n uint64) string { return english.Plural(int(n), "reading", "") }

type consumersListCmd struct {
	reporting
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
		list := consumerList{[]consumerRow{}}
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
			row := consumerRow{name, readingsIn(consumer.Unconfirmed), readingsIn(consumer.InDoubt), []string{}, consumer.Incomplete}
			for _, span := range consumer.InDoubt {
				row.Spans = append(row.Spans, tail.FormatSpan(span))
			}
			list.Consumers = append(list.Consumers, row)
		}
		return c.print(list)
	})
}

type consumerList struct {
	Consumers []consumerRow `json:"consumers"`
}

type consumerRow struct {
	Name        string   `json:"name"`
	Unconfirmed uint64   `json:"unconfirmed"`
	InDoubt     uint64   `json:"in_doubt"`
	Spans       []string `json:"spans_in_doubt"`
	Incomplete  bool     `json:"partly_registered"`
}

func (l consumerList) String() string {
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tUNCONFIRMED\tIN DOUBT\tSPANS IN DOUBT")
	for _, row := range l.Consumers {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", row.Name, row.Unconfirmed, row.InDoubt, strings.Join(row.Spans, " "))
	}
	_ = table.Flush() // a Builder takes all
	return b.String()
}

type namedConsumer struct {
	connection
	Name string `arg:"" help:"The consumer's name."`
}

type consumersRegisterCmd struct {
	namedConsumer
	printing
}

func (c *consumersRegisterCmd) Run(ctx context.Context) error {
	return c.with(func(cluster *client.Client) error {
		consumer, err := cluster.RegisterAnyway(ctx, c.Name)
		if consumer.GetMissed() > 0 {
			c.say("It will not get the %s that the other consumers have confirmed since a restore or an accepted loss. `reweave tail` prints those that are still kept.", readings(consumer.Missed))
		}
		if err != nil {
			return err
		}
		c.say("%s is registered, with %s to confirm.", c.Name, readings(readingsIn(consumer.Unconfirmed)))
		return c.conclude(object{"name": c.Name, "unconfirmed": readingsIn(consumer.Unconfirmed), "missed": consumer.Missed})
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
		// Unregister is safe to repeat, so it takes any name. It goes ahead in any case, since a shard that gives no answer now may have this one.
		_, asked := cluster.GetConsumerPartly(ctx, c.Name)
		if _, err := cluster.Unregister(ctx, c.Name); err != nil {
			return err
		}
		if status.Code(asked) == codes.NotFound {
			return fmt.Errorf("there is no consumer %s, so nothing was removed: 'reweave consumers list' has the names", c.Name)
		}
		fmt.Printf("%s is removed.\n", c.Name)
		return nil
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
	alwaysJSON
	Settle bool `help:"Settle each span once it is printed."`
}

func (c *consumersReplayCmd) Run(ctx context.Context) error {
	c.withLabels = true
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
	printing
	All bool `help:"Settle all that is in doubt now."`
}

func (c *consumersSettleCmd) Run(ctx context.Context) error {
	if c.All == (len(c.Spans) > 0) {
		return errors.New("give either spans or --all")
	}
	return c.with(func(cluster *client.Client) error {
		spans, err := parseSpans(c.Spans)
		if err != nil {
			return err
		}
		consumer, err := cluster.GetConsumer(ctx, c.Name)
		if err != nil {
			return err
		}
		if c.All {
			spans = consumer.InDoubt
		}
		if err := cluster.Settle(ctx, c.Name, spans...); err != nil {
			return err
		}
		settled := readingsWithin(consumer.InDoubt, spans)
		c.say("Settled %s.", readings(settled))
		return c.conclude(object{"settled": settled})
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
			if owed.Shard == lost.Shard && owed.From < lost.To { // what it has passed may have been mended
				lost.From = owed.From
			}
		}
		lost, err = forward.Source{Client: cluster}.UnreadablePart(ctx, lost)
		if err != nil {
			return fmt.Errorf("nothing was skipped, since the shard does not answer for what follows %s: %w", c.Span, err)
		} else if lost.From == lost.To {
			return fmt.Errorf("nothing was skipped, since reading %d of shard %d is not lost", lost.From, lost.Shard)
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
			fmt.Printf("%s is past %s. If it is 'forward postgres' or 'forward kafka', start it with --skip %[2]s.\n", c.Name, tail.FormatSpan(lost))
		}
		return err
	})
}
