package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"fernmoor.example/reweave/internal/forward"
)

// segmentSizes are tried in turn for the cursors' topic, and then the broker's default. Small
// segments let the broker compact soon, which keeps a start quick. But a managed broker may set
// a least size, as Confluent Cloud does at 50 MiB, or refuse the setting.
var segmentSizes = []int{4 << 20, 64 << 20}

// makeTopics makes those that are missing. A stock broker's default is one replica,
// whose loss would take readings that the cluster has been told it may delete.
func (c *connection) makeTopics(ctx context.Context) error {
	const brokersDefault = -1
	admin := kadm.NewClient(c.producer)
	cluster, err := admin.Metadata(ctx, c.readings, c.cursors)
	if err != nil {
		return err
	}
	if len(cluster.Topics[c.cursors].Partitions) > 1 {
		return fmt.Errorf("%w: %s must have one partition", forward.ErrWrongStore, c.cursors)
	}
	if cluster.Topics.Has(c.readings) && cluster.Topics.Has(c.cursors) {
		return nil
	}
	replicas, err := chooseReplicas(ctx, admin)
	if err != nil {
		return err
	}
	settings := map[string]*string{"min.insync.replicas": new(fmt.Sprint(max(replicas-1, 1)))}
	create := func(topic string, partitions int32) error {
		if cluster.Topics.Has(topic) {
			return nil
		}
		response, err := admin.CreateTopic(ctx, partitions, replicas, settings, topic)
		refusal, refused := errors.AsType[*kerr.Error](err)
		switch {
		case err == nil || errors.Is(err, kerr.TopicAlreadyExists):
			return nil
		case refused:
			return fmt.Errorf("the broker refuses to make the topic %s: %s: %s", topic, refusal.Message, cmp.Or(response.ErrMessage, refusal.Description))
		}
		return fmt.Errorf("making the topic %s: %w", topic, err)
	}
	if err := create(c.readings, brokersDefault); err != nil {
		return err
	}
	settings["cleanup.policy"] = new("compact")
	for _, size := range segmentSizes {
		settings["segment.bytes"] = new(fmt.Sprint(size))
		if create(c.cursors, 1) == nil {
			return nil
		}
	}
	delete(settings, "segment.bytes")
	return create(c.cursors, 1)
}

// chooseReplicas counts the brokers that are down too. Kafka names those only among the replicas of its topics.
func chooseReplicas(ctx context.Context, admin *kadm.Client) (int16, error) {
	const mostReplicas = 3
	cluster, err := admin.Metadata(ctx)
	if err != nil {
		return 0, err
	}
	brokers := cluster.Brokers.NodeIDs()
	cluster.Topics.EachPartition(func(p kadm.PartitionDetail) { brokers = append(brokers, p.Replicas...) })
	slices.Sort(brokers)
	replicas := min(len(slices.Compact(brokers)), mostReplicas)
	if up := len(cluster.Brokers); up < replicas {
		return 0, fmt.Errorf("a new topic needs %d brokers for its replicas, but Kafka has only %d up: start the others, or make the topics yourself", replicas, up)
	}
	return int16(replicas), nil
}
