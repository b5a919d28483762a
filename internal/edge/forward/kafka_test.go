//go:build integration

package forward_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
)

// committed follows a topic as a careful consumer does, and counts each reading.
type committed struct {
	mu     sync.Mutex
	seen   map[[2]uint32]int
	values [][]byte
}

func follow(t testing.TB, brokers []string) *committed {
	c := &committed{seen: map[[2]uint32]int{}}
	consumer := must(kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.ConsumeTopics("reweave.readings"), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.SASL(scram.Auth{User: "ops", Pass: "secret-word"}.AsSha512Mechanism())))
	var reading sync.WaitGroup
	t.Cleanup(func() { reading.Wait(); consumer.Close() })
	reading.Go(func() {
		for t.Context().Err() == nil {
			for record := range consumer.PollFetches(t.Context()).RecordsAll() {
				var r struct {
					DevEUI  frame.EUI64 `json:"dev_eui"`
					FCnt    uint32
					Payload []byte
					Type    *string
					Profile string
				}
				check(json.Unmarshal(record.Value, &r))
				meter, _ := fleet.Meter(r.DevEUI)
				c.mu.Lock()
				c.seen[[2]uint32{meter, r.FCnt}]++
				c.values = append(c.values, record.Value)
				if c.seen[[2]uint32{meter, r.FCnt}] > 1 || !bytes.Equal(r.Payload, fleet.AppendReading(nil, meter, r.FCnt)) || string(record.Key) != r.DevEUI.String() {
					t.Errorf("repeated or wrong: %s", record.Value)
				}
				if r.Profile != "lean" || !reflect.DeepEqual(r.Type, meterType(meter)) {
					t.Errorf("the wrong type or profile: %s", record.Value)
				}
				c.mu.Unlock()
			}
		}
	})
	return c
}

func (c *committed) count() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.seen)
}

// startKafka starts franz-go's in-process broker.
func startKafka(t testing.TB) *kfake.Cluster {
	broker := must(kfake.NewCluster(kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-512", "ops", "secret-word")))
	t.Cleanup(broker.Close)
	return broker
}

func TestKafkaHasEachReadingExactlyOnce(t *testing.T) {
	t.Parallel()
	broker, c := startKafka(t), startCluster(t)
	args := []string{"kafka", broker.ListenAddrs()[0], "--user", "ops"}
	first := c.forward(args...)
	topic, stop := follow(t, broker.ListenAddrs()), c.load(20_000, faultRate)
	inTurn(t, topic.count,
		func() { restart(first) },
		func() { // the readings are written, and their transaction is not ended
			broker.ControlKey(int16(kmsg.EndTxn), func(kmsg.Request) (kmsg.Response, error, bool) {
				first.Kill()
				return nil, errors.New("cut"), true
			})
			await.Until(t, "a commit", func() bool { return !first.Running() })
			check(first.Start())
		},
		func() { refuseNextCommit(broker) },
		func() { // a second takes over from a frozen one, which then wakes
			check(first.Pause())
			second := c.forward(args...)
			time.Sleep(time.Second)
			check(first.Resume())
			time.Sleep(2 * time.Second)
			second.Kill()
		},
		func() { c.nodes[0].Kill() },
		func() { check(c.nodes[0].Start()) })
	sent := stop()
	await.Until(t, "every reading to be committed and confirmed", func() bool { return topic.count() >= sent && c.unconfirmed("kafka") == 0 })
	if topic.count() != sent || strings.Contains(logOf(first), "secret-word") {
		t.Errorf("%d of %d readings are committed, and the log is:\n%s", topic.count(), sent, logOf(first))
	}

	admin := kadm.NewClient(must(kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.SASL(scram.Auth{User: "ops", Pass: "secret-word"}.AsSha512Mechanism()))))
	defer admin.Close()
	for _, settings := range must(admin.DescribeTopicConfigs(t.Context(), "reweave.readings", "reweave.readings.cursors")) {
		if !slices.ContainsFunc(settings.Configs, func(c kadm.Config) bool { return c.Key == "min.insync.replicas" && c.MaybeValue() == "2" }) {
			t.Errorf("%s takes a write that only one broker has", settings.Name)
		}
	}

	other := start(t, startCluster(t).forwardArgs(args...)...)
	awaitLogged(t, other, "another cluster's readings")
}

func TestKafkaGoesOnAfterItsFirstCommitFails(t *testing.T) {
	t.Parallel()
	broker, c := startKafka(t), startCluster(t)
	forwarder := c.forward("kafka", broker.ListenAddrs()[0], "--user", "ops")
	refuseNextCommit(broker)
	topic := follow(t, broker.ListenAddrs())
	c.fiveMeters()(0)
	awaitLogged(t, forwarder, "INVALID_TXN_STATE")
	await.Until(t, "the readings", func() bool { return topic.count() == 5 })
}

func refuseNextCommit(broker *kfake.Cluster) {
	broker.ControlKey(int16(kmsg.EndTxn), func(r kmsg.Request) (kmsg.Response, error, bool) {
		refusal := r.ResponseKind().(*kmsg.EndTxnResponse)
		refusal.ErrorCode = kerr.InvalidTxnState.Code
		return refusal, nil, true
	})
}

func TestANewTableIsPartitionedByDayAndAnOldOneIsNot(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	check(db.with(func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, `CREATE TABLE old (shard integer, feed_offset bigint, time timestamptz, dev_eui text, dev_addr text, session text,
			fcnt bigint, fport smallint, confirmed boolean, recovered boolean, payload bytea, stations text[], PRIMARY KEY (shard, feed_offset));
			CREATE TABLE old_cursors (shard integer PRIMARY KEY, next_offset bigint NOT NULL, cluster text NOT NULL);
			COMMENT ON TABLE old_cursors IS 'Reweave feed cursors, version 1'`)
		return err
	}))
	c.forward("postgres", db.url)
	c.forward("postgres", db.url, "--table", "old", "--name", consumerName+"/old")
	stop := c.load(1000, faultRate)
	inTurn(t, db.stored, func() { // as an operator drops an old day, whose readings may still come
		check(db.with(func(ctx context.Context, conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, "DROP TABLE reweave_readings_"+time.Now().UTC().Format("060102"))
			return err
		}))
	})
	sent := stop()
	await.Until(t, "the old table to fill", func() bool { return db.count("SELECT count(*) FROM old") == sent })
	if db.count("SELECT count(*) FROM pg_inherits WHERE inhparent = 'reweave_readings'::regclass") == 0 ||
		db.count("SELECT count(*) FROM pg_indexes WHERE tablename LIKE 'reweave_readings_2%' AND indexdef LIKE '%(dev_eui, \"time\")'") == 0 {
		t.Error("the new table has no partition with an index by meter")
	}
}
