package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
)

// segmentSizes are tried in turn for the cursors' topic, and then the broker's default. Small
// segments let the broker compact soon, which keeps a start quick. But a managed broker may set
// a least size, as Confluent Cloud does at 50 MiB, or refuse the setting.
var segmentSizes = []int{4 << 20, 64 << 20}

// makeTopics makes those that are missing. A stock broker's default is one replica,
// whose loss would take readings that the cluster has been told it may delete.
func (t *Topic) makeTopics(ctx context.Context, admin *kadm.Client) error {
	const brokersDefault = -1
	cluster, err := admin.Metadata(ctx, t.readings, t.cursors)
	if err != nil {
		return err
	}
	settings := map[string]*string{"min.insync.replicas": new(fmt.Sprint(inSync(t.Replicas)))}
	create := func(topic string, partitions int32) error {
		if cluster.Topics.Has(topic) {
			return nil
		}
		return t.makeTopic(ctx, admin, topic, partitions, settings)
	}
	if err := create(t.readings, brokersDefault); err != nil {
		return err
	}
	settings["cleanup.policy"] = new("compact")
	for _, size := range segmentSizes {
		settings["segment.bytes"] = new(fmt.Sprint(size))
		if create(t.cursors, 1) == nil {
			return nil
		}
	}
	delete(settings, "segment.bytes")
	return create(t.cursors, 1)
}

// makeTopic never asks for fewer replicas. A cluster whose other brokers are down can give the same answers as a smaller one.
func (t *Topic) makeTopic(ctx context.Context, admin *kadm.Client, topic string, partitions int32, settings map[string]*string) error {
	response, err := admin.CreateTopic(ctx, partitions, int16(t.Replicas), settings, topic)
	refusal, refused := errors.AsType[*kerr.Error](err)
	switch {
	case err == nil || errors.Is(err, kerr.TopicAlreadyExists):
		return nil
	case !refused:
		return fmt.Errorf("making the topic %s: %w", topic, err)
	case errors.Is(err, kerr.InvalidReplicationFactor):
		return fmt.Errorf("the topic %s needs %d brokers for its replicas: start them all, or give another number with --replicas: %s", topic, t.Replicas, cmp.Or(response.ErrMessage, refusal.Description))
	}
	return fmt.Errorf("the broker refuses to make the topic %s: %s: %s", topic, refusal.Message, cmp.Or(response.ErrMessage, refusal.Description))
}
