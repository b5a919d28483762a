package kafka

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
)

// A decoy waits for the topic's partitions behind the first reading. The partitioner dwells on it and then
// fails it, which holds the library between sending the reading and storing the partitions.
func TestEveryTransactionNamesThePartitionOfItsReadings(t *testing.T) {
	broker := kfake.MustCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "meters"), kfake.MaxVersions(kversion.V3_5_0()))
	defer broker.Close()
	var named atomic.Int32
	committed, noteCommit := context.WithCancel(t.Context())
	defer noteCommit()
	decoy := &kgo.Record{Topic: "meters"}
	topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
	topic.Replicas = 1
	topic.options = append(topic.options, kgo.RecordPartitioner(kgo.BasicConsistentPartitioner(func(string) func(*kgo.Record, int) int {
		return func(r *kgo.Record, _ int) int {
			if r != decoy {
				return 0
			}
			select {
			case <-committed.Done():
			case <-time.After(300 * time.Millisecond): // a sound commit waits for this
			}
			return -1
		}
	})))
	conn, cursors, err := topic.Open(t.Context(), forward.Source{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	sendDecoy := sync.OnceFunc(func() { conn.(*connection).producer.Produce(t.Context(), decoy, nil) })
	broker.ControlKey(int16(kmsg.Metadata), func(r kmsg.Request) (kmsg.Response, error, bool) {
		if slices.ContainsFunc(r.(*kmsg.MetadataRequest).Topics, func(asked kmsg.MetadataRequestTopic) bool { return asked.Topic != nil && *asked.Topic == "meters" }) {
			sendDecoy()
		}
		return nil, nil, false
	})
	broker.ControlKey(int16(kmsg.AddPartitionsToTxn), func(r kmsg.Request) (kmsg.Response, error, bool) {
		if slices.ContainsFunc(r.(*kmsg.AddPartitionsToTxnRequest).Topics, func(added kmsg.AddPartitionsToTxnRequestTopic) bool { return added.Topic == "meters" }) {
			named.Add(1)
		}
		return nil, nil, false
	})
	for offset := range uint64(2) {
		_, err := conn.Commit(t.Context(), cursors, []*api.ReadingBatch{{Readings: []*api.Reading{{Offset: offset}}}})
		if noteCommit(); err != nil || named.Swap(0) == 0 {
			t.Fatalf("transaction %d failed, or did not name the partition: %v", offset, err)
		}
	}
}

func TestALongPatienceFallsBackToATimeoutThatTheBrokersTake(t *testing.T) {
	for longest, taken := range map[string]bool{"60000": true, "45000": true, "1000": false} {
		broker := kfake.MustCluster(kfake.BrokerConfigs(map[string]string{"transaction.max.timeout.ms": longest}))
		defer broker.Close()
		topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
		defer cancel()
		conn, _, err := topic.Open(ctx, forward.Source{}, nil)
		if err == nil {
			conn.Close(ctx)
		}
		if (err == nil) != taken {
			t.Errorf("with a limit of %s ms: %v", longest, err)
		}
	}
}
