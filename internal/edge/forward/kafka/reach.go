package kafka

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/internal/edge/forward"
)

// Reach sees whether each broker that a transaction needs answers. It fences nobody.
func (t *Topic) Reach(ctx context.Context) error {
	needed, err := t.neededBrokers(ctx)
	if err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	for address := range needed {
		all.Go(func() error {
			return t.visit(ctx, address, func(ctx context.Context, broker *kgo.Broker) error {
				_, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{}}).RequestWith(ctx, broker)
				return err
			})
		})
	}
	return all.Wait()
}

// neededBrokers takes the word of the first seed that answers.
func (t *Topic) neededBrokers(ctx context.Context) (_ map[string]bool, failure error) {
	type answer struct {
		needed map[string]bool
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, len(t.seeds))
	for _, seed := range t.seeds {
		go func() {
			needed := map[string]bool{}
			answers <- answer{needed, t.visit(ctx, seed, func(ctx context.Context, broker *kgo.Broker) error { return t.askNeeded(ctx, broker, needed) })}
		}()
	}
	for range t.seeds {
		a := <-answers
		if a.err == nil {
			return a.needed, nil
		}
		failure = cmp.Or(failure, a.err)
	}
	return nil, failure
}

// askNeeded adds the addresses of the partitions' leaders, and of the transactions' coordinator. A role that no broker has is lacking for a standby too.
func (t *Topic) askNeeded(ctx context.Context, broker *kgo.Broker, needed map[string]bool) error {
	const ofTransactions = 1
	need := func(host string, port int32) { needed[net.JoinHostPort(host, fmt.Sprint(port))] = true }
	cluster, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &t.readings}, {Topic: &t.cursors}}}).RequestWith(ctx, broker)
	if err != nil {
		return err
	}
	for _, b := range cluster.Brokers {
		for _, topic := range cluster.Topics {
			if slices.ContainsFunc(topic.Partitions, func(p kmsg.MetadataResponseTopicPartition) bool { return p.Leader == b.NodeID }) {
				need(b.Host, b.Port)
			}
		}
	}
	id := t.transactionalID()
	found, err := (&kmsg.FindCoordinatorRequest{CoordinatorType: ofTransactions, CoordinatorKey: id, CoordinatorKeys: []string{id}}).RequestWith(ctx, broker)
	if err != nil {
		return err
	}
	// Kafka has answered with a list since 3.0.
	for _, c := range append(found.Coordinators, kmsg.FindCoordinatorResponseCoordinator{ErrorCode: found.ErrorCode, Host: found.Host, Port: found.Port}) {
		if c.ErrorCode == 0 && c.Host != "" {
			need(c.Host, c.Port)
		}
	}
	return nil
}

// visit talks to just one broker, over a new connection.
func (t *Topic) visit(ctx context.Context, address string, talk func(context.Context, *kgo.Broker) error) error {
	ctx, cancel := context.WithTimeout(ctx, forward.ReachWithin*time.Duration(len(t.seeds)))
	defer cancel()
	one, err := kgo.NewClient(slices.Concat([]kgo.Opt{kgo.DialTimeout(forward.ReachWithin)}, t.options, []kgo.Opt{kgo.SeedBrokers(address)})...)
	if err != nil {
		return err
	}
	defer one.Close()
	defer context.AfterFunc(ctx, one.Close)()
	if err := talk(ctx, one.SeedBrokers()[0]); err != nil {
		return fmt.Errorf("the broker at %s: %w", address, err)
	}
	return nil
}
