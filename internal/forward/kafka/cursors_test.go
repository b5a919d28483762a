package kafka

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/forward"
)

// The broker answers as one whose log has been cut back to its start.
func TestACommitNoticesThatEarlierOnesWereLost(t *testing.T) {
	broker := kfake.MustCluster(kfake.NumBrokers(1))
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
	broker.ControlKey(int16(kmsg.ListOffsets), func(r kmsg.Request) (kmsg.Response, error, bool) {
		ends := r.ResponseKind().(*kmsg.ListOffsetsResponse)
		ends.Topics = []kmsg.ListOffsetsResponseTopic{{Topic: topic.cursors, Partitions: []kmsg.ListOffsetsResponseTopicPartition{{}}}}
		return ends, nil, true
	})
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
