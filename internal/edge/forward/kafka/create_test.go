package kafka

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"fernmoor.example/reweave/internal/edge/forward"
)

func TestOnlyASettingThatMattersStopsAStart(t *testing.T) {
	for _, c := range []struct {
		setting string
		least   int    // any lower value is refused, and so is one that is no number
		want    string // the cursor topic's settings, or the error
	}{
		{"segment.bytes", 0, "cleanup.policy=compact segment.bytes=4194304"},
		{"segment.bytes", 50 << 20, "cleanup.policy=compact segment.bytes=67108864"},
		{"segment.bytes", 1 << 40, "cleanup.policy=compact"},
		{"cleanup.policy", 1, "the topic meters.cursors: POLICY_VIOLATION: no such cleanup.policy"},
		{"min.insync.replicas", 3, "the topic meters: POLICY_VIOLATION: no such min.insync.replicas"},
	} {
		broker := kfake.MustCluster()
		defer broker.Close()
		broker.ControlKey(int16(kmsg.CreateTopics), func(r kmsg.Request) (kmsg.Response, error, bool) {
			broker.KeepControl()
			topic, refusal := r.(*kmsg.CreateTopicsRequest).Topics[0], r.ResponseKind().(*kmsg.CreateTopicsResponse)
			for _, setting := range topic.Configs {
				if n, _ := strconv.Atoi(*setting.Value); setting.Name == c.setting && n < c.least {
					refusal.Topics = []kmsg.CreateTopicsResponseTopic{{Topic: topic.Topic, ErrorCode: kerr.PolicyViolation.Code, ErrorMessage: new("no such " + c.setting)}}
					return refusal, nil, true
				}
			}
			return nil, nil, false
		})
		topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
		conn, _, err := topic.Open(t.Context(), forward.Source{}, nil)
		got := fmt.Sprint(err)
		if err == nil {
			defer conn.Close(t.Context())
			got = ownSettings(t, conn.(*connection))
		}
		if !strings.HasSuffix(got, c.want) {
			t.Errorf("with a least %s of %d: %s", c.setting, c.least, got)
		}
	}
}

func ownSettings(t *testing.T, c *connection) string {
	topics, err := kadm.NewClient(c.producer).DescribeTopicConfigs(t.Context(), c.cursors)
	if err != nil {
		t.Fatal(err)
	}
	own := map[string]string{}
	for _, setting := range topics[0].Configs {
		if setting.Source == kmsg.ConfigSourceDynamicTopicConfig {
			own[setting.Key] = " " + setting.Key + "=" + setting.MaybeValue()
		}
	}
	return own["cleanup.policy"] + own["segment.bytes"]
}

// ZooKeeper forgets a broker that is down, so a cluster of one stands for one of three with two down.
func TestBrokersThatAreDownAndHoldNoTopicCostANewTopicNoReplica(t *testing.T) {
	broker := kfake.MustCluster(kfake.NumBrokers(1))
	defer broker.Close()
	for _, step := range []struct {
		replicas int
		want     string
	}{{3, "needs 3 brokers"}, {3, "needs 3 brokers"}, {1, "<nil>"}, {3, "has a replication factor of 1"}} {
		topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
		topic.Replicas = step.replicas
		if _, err := topic.prepare(t.Context()); !strings.Contains(fmt.Sprint(err), step.want) {
			t.Fatalf("with %d replicas: %v", step.replicas, err)
		}
	}
}

// madeByOwner returns a topic, one of whose two exists already with some settings.
func madeByOwner(t *testing.T, name, settings string) *Topic {
	broker := kfake.MustCluster()
	t.Cleanup(broker.Close)
	topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
	owner, _ := topic.dial()
	defer owner.Close()
	values := map[string]*string{"min.insync.replicas": new("2")}
	for setting := range strings.FieldsSeq(settings) {
		key, value, _ := strings.Cut(setting, "=")
		values[key] = &value
	}
	if _, err := kadm.NewClient(owner).CreateTopic(t.Context(), 1, 3, values, name); err != nil {
		t.Fatal(err)
	}
	return topic
}

func TestAnOwnersSettingsThatWouldLoseReadingsAreRefused(t *testing.T) {
	for _, c := range []struct{ topic, settings, want string }{
		{"meters", "min.insync.replicas=1", "min.insync.replicas to 2"},
		{"meters.cursors", "cleanup.policy=compact min.insync.replicas=1", "min.insync.replicas to 2"},
		{"meters", "unclean.leader.election.enable=true", "enable to false"},
		{"meters", "cleanup.policy=compact", "latest reading"},
		{"meters", "cleanup.policy=compact min.compaction.lag.ms=604800000", "<nil>"},
		{"meters.cursors", "", "cleanup.policy to compact"},
		{"meters.cursors", "cleanup.policy=compact,delete", "cleanup.policy to compact"},
		{"meters.cursors", "retention.ms=-1", "<nil>"},
		{"meters.cursors", "retention.ms=-1 retention.bytes=1048576", "cleanup.policy to compact"},
		{"meters.cursors", "cleanup.policy=compact retention.bytes=1048576", "<nil>"},
	} {
		conn, _, err := madeByOwner(t, c.topic, c.settings).Open(t.Context(), forward.Source{}, nil)
		if err == nil {
			conn.Close(t.Context())
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s with %q: %v", c.topic, c.settings, err)
		}
	}
}

func TestBatchesFitAnOwnersLimitOnTheirSize(t *testing.T) {
	conn, cursors, err := madeByOwner(t, "meters", "max.message.bytes=2000").Open(t.Context(), forward.Source{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	if _, err := conn.Commit(t.Context(), cursors, readingsOf(0, 1000)); err != nil {
		t.Error(err)
	}
}
