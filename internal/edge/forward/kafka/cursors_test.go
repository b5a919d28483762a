package kafka

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
)

// The broker answers as one whose logs have all been cut back to their starts.
func TestACommitNoticesThatEarlierOnesWereLost(t *testing.T) {
	broker := kfake.MustCluster()
	defer broker.Close()
	topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
	conn, cursors, err := topic.Open(t.Context(), forward.Source{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	groups := [][]*api.ReadingBatch{nil, {{Readings: []*api.Reading{{}}}}, nil}
	for _, group := range groups {
		if _, err := conn.Commit(t.Context(), cursors, group); err != nil {
			t.Fatal(err)
		}
	}
	listAsEmpty(broker)
	broker.ControlKey(int16(kmsg.Produce), func(r kmsg.Request) (kmsg.Response, error, bool) {
		broker.KeepControl()
		written := r.ResponseKind().(*kmsg.ProduceResponse)
		for _, to := range r.(*kmsg.ProduceRequest).Topics {
			written.Topics = append(written.Topics, kmsg.ProduceResponseTopic{
				Topic: to.Topic, TopicID: to.TopicID, Partitions: []kmsg.ProduceResponseTopicPartition{{Partition: to.Partitions[0].Partition}},
			})
		}
		return written, nil, true
	})
	for _, group := range groups[:2] {
		if _, err := conn.Commit(t.Context(), cursors, group); !strings.Contains(fmt.Sprint(err), "gone back") {
			t.Errorf("a commit of %d batches gave %v", len(group), err)
		}
	}
}

// Opening anew would write the readings twice. The connection is made to remember more than the cursors' topic has.
func TestCursorsThatWereLostWithoutTheirReadingsAreWrittenAgain(t *testing.T) {
	broker := kfake.MustCluster()
	defer broker.Close()
	topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
	conn, cursors, err := topic.Open(t.Context(), forward.Source{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	one := []*api.ReadingBatch{{Readings: []*api.Reading{{}}}}
	for _, group := range [][]*api.ReadingBatch{one, nil, one} {
		c := conn.(*connection)
		c.cursorsEnd = 100
		if _, err := c.Commit(t.Context(), cursors, group); err != nil || c.cursorsEnd >= 100 {
			t.Fatalf("a commit of %d batches left the cursors' end at %d: %v", len(group), c.cursorsEnd, err)
		}
	}
}

func TestANewConnectionNoticesThatAnEarlierOnesReadingsWereLost(t *testing.T) {
	broker := kfake.MustCluster()
	defer broker.Close()
	topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
	var conn forward.StoreConn
	for _, group := range [][]*api.ReadingBatch{{{Readings: []*api.Reading{{}}}}, nil} {
		opened, cursors, err := topic.Open(t.Context(), forward.Source{}, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer opened.Close(t.Context())
		if _, err := opened.Commit(t.Context(), cursors, group); err != nil {
			t.Fatal(err)
		}
		conn = opened
	}
	listAsEmpty(broker)
	if _, err := conn.Commit(t.Context(), nil, nil); !errors.Is(err, errReadingsLost) {
		t.Errorf("it gave %v", err)
	}
}

func listAsEmpty(broker *kfake.Cluster) {
	broker.ControlKey(int16(kmsg.ListOffsets), func(r kmsg.Request) (kmsg.Response, error, bool) {
		ends := r.ResponseKind().(*kmsg.ListOffsetsResponse)
		broker.KeepControl()
		for _, asked := range r.(*kmsg.ListOffsetsRequest).Topics {
			empty := kmsg.ListOffsetsResponseTopic{Topic: asked.Topic}
			for _, p := range asked.Partitions {
				empty.Partitions = append(empty.Partitions, kmsg.ListOffsetsResponseTopicPartition{Partition: p.Partition})
			}
			ends.Topics = append(ends.Topics, empty)
		}
		return ends, nil, true
	})
}

// The second connection finds the topic as it was before its first reading, though 600 have been confirmed since.
func TestATopicThatHasLostAllItsReadingsBeginsWhereItFirstDid(t *testing.T) {
	broker := kfake.MustCluster()
	defer broker.Close()
	topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
	for _, confirmed := range []uint64{7, 607} {
		conn, cursors, err := topic.Open(t.Context(), forward.Source{Named: true, Log: slog.New(slog.DiscardHandler)}, forward.Initial{0: {0: confirmed}})
		if err != nil {
			t.Fatal(err)
		}
		conn.Close(t.Context())
		if cursors[0] != 7 {
			t.Errorf("it begins at %d", cursors[0])
		}
	}
}

func TestOpenOutlastsASilentAbortOfItsFirstTransaction(t *testing.T) {
	broker := kfake.MustCluster()
	defer broker.Close()
	broker.ControlKey(int16(kmsg.EndTxn), func(r kmsg.Request) (kmsg.Response, error, bool) {
		broker.DropControl()
		r.(*kmsg.EndTxnRequest).Commit = false
		return nil, nil, false
	})
	topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
	ctx, cancel := context.WithTimeout(t.Context(), forward.StorePatience)
	defer cancel()
	conn, _, err := topic.Open(ctx, forward.Source{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close(ctx)
}

type fetchCounter struct{ atomic.Int32 }

func (f *fetchCounter) OnFetchRecordBuffered(*kgo.Record) { f.Add(1) }

func TestAStartReadsOnlyAsFarBackAsTheLastPosition(t *testing.T) {
	const commits = 150
	broker := kfake.MustCluster()
	defer broker.Close()
	var fetched fetchCounter
	topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
	topic.options = append(topic.options, kgo.WithHooks(&fetched))
	open := func(want uint64) *connection {
		conn, cursors, err := topic.Open(t.Context(), forward.Source{}, nil)
		if err != nil || cursors[0] != want {
			t.Fatalf("it begins at %d, want %d: %v", cursors[0], want, err)
		}
		t.Cleanup(func() { conn.Close(t.Context()) })
		return conn.(*connection)
	}
	c := open(0)
	for to := range uint64(commits) {
		if err := c.Skip(t.Context(), &api.Span{To: to + 1}); err != nil {
			t.Fatal(err)
		}
	}
	if c = open(commits); fetched.Load() > commits/2 {
		t.Errorf("it fetched %d records", fetched.Load())
	}
	// The next start aborts these, and begins to read in their midst.
	c.position.Cursors[0]++
	var uncommitted []*kgo.Record
	for range 1000 {
		uncommitted = append(uncommitted, c.positionRecord())
	}
	if err := errors.Join(c.producer.BeginTransaction(), c.producer.ProduceSync(t.Context(), uncommitted...).FirstErr()); err != nil {
		t.Fatal(err)
	}
	var deleted kadm.Offsets
	deleted.AddOffset(c.cursors, 0, commits, -1)
	if _, err := kadm.NewClient(c.producer).DeleteRecords(t.Context(), deleted); err != nil {
		t.Fatal(err)
	}
	open(commits)
}
