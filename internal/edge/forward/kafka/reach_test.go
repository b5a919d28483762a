package kafka

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
)

func TestATopicIsWithinReachOnlyIfEachBrokerThatATransactionNeedsIs(t *testing.T) {
	for _, versions := range []*kversion.Versions{kversion.V2_8_0(), kversion.Stable()} {
		brokers := kfake.MustCluster(kfake.NumBrokers(4), kfake.SeedTopics(1, "meters", "meters.cursors"), kfake.MaxVersions(versions))
		defer brokers.Close()
		coordinator := brokers.CoordinatorFor("reweave.meters")
		spare := (coordinator + 3) % 4
		if err := errors.Join(brokers.MoveTopicPartition("meters", 0, (coordinator+1)%4), brokers.MoveTopicPartition("meters.cursors", 0, (coordinator+2)%4)); err != nil {
			t.Fatal(err)
		}
		for node, lost := range brokers.ListenAddrs() {
			topic, _ := New(Config{Brokers: brokers.ListenAddrs(), Topic: "meters"})
			topic.options = append(topic.options, kgo.Dialer(func(ctx context.Context, kind, address string) (net.Conn, error) {
				if address == lost {
					return nil, errors.New("no route")
				}
				return new(net.Dialer).DialContext(ctx, kind, address)
			}))
			if err := topic.Reach(t.Context()); (err == nil) != (int32(node) == spare) {
				t.Errorf("without broker %d, where %d is spare: %v", node, spare, err)
			}
		}
	}
}
