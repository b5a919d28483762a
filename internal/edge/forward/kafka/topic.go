// Package kafka writes each reading to a Kafka topic exactly once, as consumers
// with isolation.level=read_committed see it.
//
// The feed's cursors go to a second topic, in the transaction that holds the
// readings. Every forwarder of a topic has the same transactional id, so each
// connection fences the one before, and only then reads the cursors.
package kafka

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
)

// Config says where the readings go.
type Config struct {
	Brokers []string
	Topic   string
	TLS     *tls.Config // nil for none
	// Mechanism is scram-sha-512, scram-sha-256 or plain. It is used if there is a User.
	Mechanism, User, Password string
}

// Topic implements forward.Store.
type Topic struct {
	Replicas int // that Open demands of both topics, at first 3

	readings, cursors string
	options           []kgo.Opt
	seeds             []string
}

// Kafka allows 249 characters, and the cursors' topic has 8 more.
var topicName = regexp.MustCompile(`^[A-Za-z0-9._-]{1,241}$`)

// New checks the settings, and does not yet connect.
func New(c Config) (*Topic, error) {
	if !topicName.MatchString(c.Topic) {
		return nil, fmt.Errorf("the topic %q must be up to 241 letters, digits and . _ -", c.Topic)
	}
	t := &Topic{readings: c.Topic, cursors: c.Topic + ".cursors", Replicas: 3, seeds: c.Brokers, options: []kgo.Opt{kgo.SeedBrokers(c.Brokers...), kgo.ClientID("reweave")}}
	if c.TLS != nil {
		t.options = append(t.options, kgo.DialTLSConfig(c.TLS))
	}
	if c.User != "" {
		auth := scram.Auth{User: c.User, Pass: c.Password}
		mechanism := map[string]sasl.Mechanism{
			"scram-sha-512": auth.AsSha512Mechanism(), "scram-sha-256": auth.AsSha256Mechanism(),
			"plain": plain.Auth{User: c.User, Pass: c.Password}.AsMechanism(),
		}[c.Mechanism]
		if mechanism == nil || c.Mechanism == "plain" && c.TLS == nil {
			return nil, errors.New("the SASL mechanism must be scram-sha-512, scram-sha-256 or, with TLS, plain")
		}
		t.options = append(t.options, kgo.SASL(mechanism))
	}
	return t, kgo.ValidateOpts(t.options...)
}

func (t *Topic) String() string { return t.readings }

func (t *Topic) transactionalID() string { return "reweave." + t.readings }

func (t *Topic) dial(options ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(append(options, t.options...)...)
}

// connection implements forward.StoreConn.
type connection struct {
	*Topic
	producer *kgo.Client
	position position
	// cursorsEnd follows the last record that this connection wrote to the cursors' topic.
	cursorsEnd   int64
	survivors    survivors
	passedErased bool            // since the last position
	settings     settings        // of the topic of readings
	written      map[string]bool // by topic
}

// prepare returns the topics' settings, once they exist and are fit for readings.
func (t *Topic) prepare(ctx context.Context) (map[string]settings, error) {
	brokers, err := t.dial(kgo.MetadataMinAge(10 * time.Millisecond)) // or the answer that a topic is missing would be cached
	if err != nil {
		return nil, err
	}
	defer brokers.Close()
	admin := kadm.NewClient(brokers)
	if err := t.makeTopics(ctx, admin); err != nil {
		return nil, err
	}
	return untilSettled(ctx, func() (map[string]settings, error) { return t.checkTopics(ctx, admin) })
}

// Open implements forward.Store.
func (t *Topic) Open(ctx context.Context, from forward.Source, initial forward.Initial) (forward.StoreConn, client.Cursors, error) {
	patience := forward.PatienceOf(ctx)
	settings, err := t.prepare(ctx)
	if err != nil {
		return nil, nil, err
	}
	// The caller's patience grows in an outage, perhaps past the brokers' transaction.max.timeout.ms.
	for ; ; patience = max(patience/2, forward.StorePatience) {
		conn, cursors, err := t.connect(ctx, from, initial, settings, patience)
		if !errors.Is(err, kerr.InvalidTransactionTimeout) || patience == forward.StorePatience {
			return conn, cursors, err
		}
	}
}

func (t *Topic) connect(ctx context.Context, from forward.Source, initial forward.Initial, settings map[string]settings, patience time.Duration) (forward.StoreConn, client.Cursors, error) {
	const usualBatchBytes = 1_000_000
	producer, err := t.dial(kgo.TransactionalID(t.transactionalID()), kgo.ProducerLinger(0),
		kgo.TransactionTimeout(patience), kgo.ProduceRequestTimeout(patience/3), kgo.RequestTimeoutOverhead(patience/3),
		kgo.ProducerBatchMaxBytesFn(func(topic string) int32 {
			return int32(min(usualBatchBytes, settings[topic].number("max.message.bytes", usualBatchBytes)))
		}))
	if err != nil {
		return nil, nil, err
	}
	c := &connection{Topic: t, producer: producer, settings: settings[t.readings], written: map[string]bool{}}
	err = c.resume(ctx, from, initial)
	if err != nil {
		c.Close(ctx)
		return nil, nil, err
	}
	return c, maps.Clone(c.position.Cursors), nil
}

// Close leaves any open transaction for the next connection to abort.
func (c *connection) Close(context.Context) { c.producer.Close() }

// Reopened implements forward.StoreConn. A topic with no cursors counts as new.
func (*connection) Reopened() bool { return false }

// transact commits all that write produces, or none.
func (c *connection) transact(ctx context.Context, write func() error) error {
	// A record that is in flight ignores its context, and would wait for a lost broker without end.
	defer context.AfterFunc(ctx, c.producer.Close)()
	if err := c.producer.BeginTransaction(); err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	return c.producer.EndTransaction(ctx, kgo.TryCommit)
}

// produce writes records of one topic, and gives each its partition and offset.
func (c *connection) produce(ctx context.Context, records ...*kgo.Record) error {
	if err := c.producer.ProduceSync(ctx, records...).FirstErr(); err != nil || len(records) == 0 {
		return err
	}
	if topic := records[0].Topic; !c.written[topic] {
		c.written[topic] = true
		c.awaitPartitions()
	}
	return nil
}

// store commits readings, and then the position that notes their end.
func (c *connection) store(ctx context.Context, readings ...*kgo.Record) error {
	return c.transact(ctx, func() error {
		if err := c.produce(ctx, readings...); err != nil {
			return err
		}
		for _, r := range readings {
			if r.Offset < c.position.Tips[r.Partition].Next {
				return errReadingsLost // and no position passes over them
			}
			c.position.Tips[r.Partition] = tipAfter(r)
		}
		if err := c.producePosition(ctx); err != nil {
			return err
		}
		return forward.MayCommit(ctx)
	})
}

// awaitPartitions follows a topic's first records, which franz-go sends before it stores the topic's partitions. A transaction
// that ended in between would overlook those, and the next would not name them. A purge waits for that store, even a purge of no topic.
func (c *connection) awaitPartitions() { c.producer.PurgeTopicsFromProducing("") }

// Commit implements forward.StoreConn. No other connection can commit while this
// one does, so the topic has just what was read before.
func (c *connection) Commit(ctx context.Context, read client.Cursors, batches []*api.ReadingBatch) (int, error) {
	if len(batches) == 0 {
		return 0, c.checkNotRewound(ctx)
	}
	encoded := make([][]*kgo.Record, len(batches))
	var encoding sync.WaitGroup // on every core, since a topic has only one forwarder
	for i, batch := range batches {
		encoding.Go(func() {
			for n, r := range batch.Readings {
				if !r.Erased && !c.survivors.has(batch.Shard, r.Offset) {
					encoded[i] = append(encoded[i], c.record(batch.Shard, r, batch.TypeOf(n)))
				}
			}
		})
		if n := len(batch.Readings); n > 0 {
			next := batch.Readings[n-1].Offset + 1
			read[batch.Shard] = next
			c.passedErased = c.passedErased || slices.ContainsFunc(batch.Readings, (*api.Reading).GetErased)
			c.position.Move(batch.Shard, next, batch.History)
		}
	}
	encoding.Wait()
	records := slices.Concat(encoded...)
	if !slices.ContainsFunc(batches, func(b *api.ReadingBatch) bool { return len(b.Readings) > 0 }) {
		return 0, nil
	}
	return len(records), c.store(ctx, records...)
}
